#include "site/retention.hpp"

#include <ranges>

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

// One that is damaged counts as none. A store still needs the others' leave. Throws DiskError.
std::optional<Duration> recorded_retention(const std::filesystem::path& folder) {
  std::error_code error;
  if (!std::filesystem::exists(folder / retention_record_name, error)) return std::nullopt;
  try {
    const auto record = decode<RetentionRecord>(as_bytes(read_file(folder / retention_record_name)));
    const bool was_set = record.retention != 0s || record.set != Instant{};
    return record.format == RetentionRecord::current_format && was_set ? std::optional(record.retention)
                                                                       : std::nullopt;
  } catch (const Malformed&) {
    return std::nullopt;
  }
}

constexpr const char* lengthening_name = "retention_lengthened";

struct Lengthening {
  static constexpr std::uint8_t current_format = 1;

  std::uint8_t format = current_format;
  Digest change{};
  Duration retention{};
  MERIDIAN_FIELDS(format, change, retention)
};

std::optional<Duration> recorded_lengthening(Disk& disk, const Digest& change) {
  try {
    const auto record = decode<Lengthening>(disk.read_whole(lengthening_name).value_or(Bytes{}));
    return record.format == Lengthening::current_format && record.change == change
               ? std::optional(record.retention)
               : std::nullopt;
  } catch (const Malformed&) {
    return std::nullopt;
  }
}

Duration longer_of(Duration one, Duration other) {
  return one == 0s || other == 0s ? 0s : std::max(one, other);
}

// The record may hold any time, so only "for ever" is safe.
Duration retention_if_unread(const DiskError& error) {
  log::warn("a store deletes nothing unless it can read this file when it starts: {}", error.what());
  return 0s;
}

Duration record_retention_in(const std::filesystem::path& folder, const Site& site) {
  const Duration wanted = site.settings.retention;
  std::optional<Duration> kept, bundled;
  try {
    kept = recorded_retention(folder);
    bundled = recorded_retention(site.folder);
  } catch (const DiskError& error) {
    return retention_if_unread(error);
  }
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

RetentionTimes::RetentionTimes(const Settings& settings)
    : frames(settings.retention),
      estimates(settings.estimate_retention.value_or(frames)),
      summaries(longer_of(longer_of(frames, estimates), settings.summary_retention.value_or(frames))) {}

void record_retention(const Site& site) { record_retention_in(site.folder, site); }

Duration record_retention(const Site& site, const NodeSpec& store) {
  return record_retention_in(site.data_folder(store), site);
}

Duration retention_after(const SetRetention& change, Duration in_file) {
  return in_file == change.in_file ? change.retention : longer_of(change.retention, in_file);
}

std::optional<Digest> retention_change(const History& history) {
  for (const ChangePtr& change : history.changes | std::views::reverse) {
    if (change->has_any<SetRetention>() && !history.void_changes.contains(change->id)) return change->id;
  }
  return std::nullopt;
}

SitePtr keep_lengthened_retention(SitePtr site, Disk& disk) {
  const std::optional<Digest> change = retention_change(*site->history);
  if (!change) return site;
  const auto lengthened = std::make_shared<Site>(*site);
  Duration& retention = lengthened->settings.retention;
  std::optional<Duration> kept;
  try {
    kept = recorded_lengthening(disk, *change);
  } catch (const DiskError& error) {
    kept = retention_if_unread(error);  // Which equals the result, so the file stays.
  }
  retention = longer_of(retention, kept.value_or(retention));
  try {
    if (kept != retention)
      disk.replace_whole(lengthening_name, encode(Lengthening{.change = *change, .retention = retention}));
  } catch (const DiskError& error) {
    log::warn("can't record the retention time: {}", error.what());
  }
  return lengthened;
}

}  // namespace meridian::site
