#include "concentrator/plain/newest_only_devices.hpp"

#include "archive/record_file.hpp"
#include "base/log.hpp"

namespace meridian::concentrator {
namespace {

constexpr const char* newest_only_file = "newest-only";
constexpr std::uint8_t newest_only_format = 1;

struct NewestOnlyEntry {
  std::string stream;
  Duration gives_way_for{};
  MERIDIAN_FIELDS(stream, gives_way_for)
};
using NewestOnlyEntries = std::vector<NewestOnlyEntry>;

}  // namespace

NewestOnlyDevices::NewestOnlyDevices(Disk& disk, DeviceMemories& memories)
    : disk_(disk), memories_(memories) {
  try {
    const auto stored =
        archive::read_record_file<NewestOnlyEntries>(disk, newest_only_file, newest_only_format);
    for (const auto& [stream, length] : stored.content.value_or(NewestOnlyEntries{}))
      streams_[stream] = std::clamp<Duration>(length, 0s, 24h);
  } catch (const Error& error) {
    log::warn("it must find out again which devices serve only their newest client: {}", error.what());
  }
}

void NewestOnlyDevices::note(const std::string& stream, Duration gives_way_for) {
  const auto [known, is_new] = streams_.try_emplace(stream, gives_way_for);
  if (std::exchange(known->second, gives_way_for) == gives_way_for && !is_new) return;
  NewestOnlyEntries entries;
  for (const auto& [name, length] : streams_) entries.push_back({name, length});
  memories_.run([&disk = disk_, entries = std::move(entries)] {
    try {
      archive::write_record_file(disk, newest_only_file, newest_only_format, entries);
    } catch (const DiskError& error) {
      log::warn("it can't note which devices serve only their newest client: {}", error.what());
    }
  });
}

}  // namespace meridian::concentrator
