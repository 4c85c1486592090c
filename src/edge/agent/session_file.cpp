#include "agent/session_file.hpp"

#include "agent/boot_clock.hpp"
#include "base/log.hpp"

namespace meridian::agent {
namespace {

constexpr const char* file_name = "session";
constexpr std::uint32_t format = 1;
constexpr Duration recent_within = 10s;
constexpr Duration unknown_age = std::chrono::days{30};

struct Saved {
  std::uint32_t format = 0;
  station::ClockReading at;
  bool is_last = false;
  std::string stream_name;
  devices::Session::Memory memory;
  MERIDIAN_FIELDS(format, at, is_last, stream_name, memory)
};

}  // namespace

void SessionFile::restore(devices::DeviceReader& reader) const {
  try {
    const std::optional<Bytes> content = disk_.read_whole(file_name);
    if (!content) return;
    auto saved = decode<Saved>(*content);
    if (saved.format != format || saved.stream_name != stream_name_) return;
    const station::ClockReading clock = read_boot_clock();
    if (saved.at.boot != clock.boot) {
      for (auto* frames : {&saved.memory.unconfirmed, &saved.memory.held}) {
        for (devices::Session::Kept& kept : *frames) kept.arrival = {false, 0us, unknown_age};
      }
    }
    reader.recall(saved.memory,
                  saved.is_last && saved.at.boot == clock.boot && clock.time - saved.at.time < recent_within);
  } catch (const Error& error) {
    log::warn("the spool's file '{}' is of no use: {}", file_name, error.what());
  }
}

std::function<void()> SessionFile::take_save(const devices::DeviceReader& reader, bool is_last) const {
  const auto complain = [](const Error& error) {
    log::warn("the spool's file '{}' can't be saved: {}", file_name, error.what());
  };
  Saved saved{format, read_boot_clock(), is_last, stream_name_};
  try {
    saved.memory = reader.memory();
  } catch (const Error& error) {
    complain(error);
  }
  // A configuration will confirm them long before the file is next written.
  if (!is_last && saved.memory.held.empty()) saved.memory.unconfirmed.clear();
  return [&disk = disk_, content = encode(saved), complain] {
    try {
      disk.replace_whole(file_name, content);
    } catch (const DiskError& error) {
      complain(error);
    }
  };
}

}  // namespace meridian::agent
