#include "site/retention.hpp"

#include "base/disk.hpp"
#include "base/log.hpp"
#include "site/folder.hpp"

namespace meridian::site {
namespace {

struct RetentionRecord {
  static constexpr std::uint8_t current_format = 1;

  std::uint8_t format = current_format;
  Duration retention{};
  Instant set{1us};  // Release 0.3 dated it, and left it 0 if the file had never been edited.
  MERIDIAN_FIELDS(format, retention, set)
};

// One that is damaged counts as none. A store still needs the others' leave.
std::optional<Duration> recorded_retention(const std::filesystem::path& folder) {
  try {
    const auto record = decode<RetentionRecord>(as_bytes(read_file(folder / retention_record_name)));
    const bool was_set = record.retention != 0s || record.set != Instant{};
    return record.format == RetentionRecord::current_format && was_set ? std::optional(record.retention)
                                                                       : std::nullopt;
  } catch (const Error&) {
    return std::nullopt;
  }
}

Duration longer_of(Duration one, Duration other) {
  return one == 0s || other == 0s ? 0s : std::max(one, other);
}

Duration record_retention_in(const std::filesystem::path& folder, const Site& site) {
  const Duration wanted = site.settings.retention;
  const std::optional<Duration> kept = recorded_retention(folder), bundled = recorded_retention(site.folder);
  const Duration longest = longer_of(wanted, longer_of(kept.value_or(wanted), bundled.value_or(wanted)));
  try {
    if (kept != longest && (kept || bundled || longest != 0s))
      open_disk(folder)->replace_whole(retention_record_name, encode(RetentionRecord{.retention = longest}));
  } catch (const DiskError& error) {
    log::warn("can't record the retention time: {}", error.what());  // A store starts on a full disk too.
  }
  return longest;
}

}  // namespace

void record_retention(const Site& site) { record_retention_in(site.folder, site); }

Duration record_retention(const Site& site, const NodeSpec& store) {
  return record_retention_in(site.data_folder(store), site);
}

Duration retention_after(const SetRetention& change, Duration in_file) {
  return in_file == change.in_file ? change.retention : longer_of(change.retention, in_file);
}

}  // namespace meridian::site
