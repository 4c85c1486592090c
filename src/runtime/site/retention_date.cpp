#include "site/retention_date.hpp"

#include "base/disk.hpp"
#include "base/log.hpp"
#include "site/config_file.hpp"
#include "site/folder.hpp"

namespace meridian::site {
namespace {

struct DatedRetention {
  static constexpr std::uint8_t current_format = 1;

  std::uint8_t format = current_format;
  Duration retention{};
  Instant set{};
  MERIDIAN_FIELDS(format, retention, set)
};

// One that is damaged counts as none, and so as the oldest.
std::optional<DatedRetention> read_dated(const std::filesystem::path& folder) {
  try {
    const auto dated = decode<DatedRetention>(as_bytes(read_file(folder / retention_date_name)));
    return dated.format == DatedRetention::current_format ? std::optional(dated) : std::nullopt;
  } catch (const Error&) {
    return std::nullopt;
  }
}

void write_dated(const std::filesystem::path& folder, Duration retention, Instant set) {
  open_disk(folder)->replace_whole(retention_date_name,
                                   encode(DatedRetention{.retention = retention, .set = set}));
}

// A bundle that is damaged is about to be mended.
std::optional<Duration> bundled_retention(const std::filesystem::path& bundle) {
  try {
    return parse_config(read_file(bundle / config_name), config_name).settings.retention;
  } catch (const Error&) {
    return std::nullopt;
  }
}

Duration longer_of(Duration one, Duration other) {
  return one == Duration{0} || other == Duration{0} ? Duration{0} : std::max(one, other);
}

}  // namespace

void date_retention(const Site& site, const std::filesystem::path& bundle, Instant now) {
  const Duration wanted = site.settings.retention;
  if (const auto before = read_dated(site.folder)) {
    if (before->retention != wanted) write_dated(site.folder, wanted, std::max(now, before->set + 1us));
    return;
  }
  write_dated(site.folder, wanted, bundled_retention(bundle).value_or(wanted) != wanted ? now : Instant{});
}

Duration retention_for(const Site& site, const NodeSpec& store) {
  const Duration wanted = site.settings.retention;
  const DatedRetention offered = read_dated(site.folder).value_or(DatedRetention{.retention = wanted});
  const DatedRetention kept = read_dated(site.data_folder(store)).value_or(DatedRetention{});
  const bool is_edited = offered.retention != wanted;
  if (!is_edited && offered.set < kept.set) return longer_of(wanted, kept.retention);
  const Instant set = std::max(offered.set + (is_edited ? 1us : 0us), kept.set);
  if (set == kept.set && (set == Instant{} || wanted == kept.retention)) return wanted;
  try {
    write_dated(site.data_folder(store), wanted, set);
  } catch (const DiskError& error) {
    // A store starts on a full or read-only disk, and a shorter time may be the cure.
    log::warn("can't record the retention time: {}", error.what());
  }
  return wanted;
}

}  // namespace meridian::site
