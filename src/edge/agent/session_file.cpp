#include "agent/session_file.hpp"

#include "agent/boot_clock.hpp"
#include "base/log.hpp"

namespace meridian::agent {
namespace {

constexpr const char* file_name = "session";
constexpr std::uint32_t format = 1;
constexpr Duration recent_within = 10s;

struct Saved {
  std::uint32_t format = 0;
  station::ClockReading at;
  bool is_last = false;
  std::string stream_name;
  devices::Session::Memory memory;
  MERIDIAN_FIELDS(format, at, is_last, stream_name, memory)
};

}  // namespace

void SessionFile::restore(devices::DeviceReader& reader) {
  try {
    const station::ClockReading clock = read_boot_clock();
    std::vector<devices::Session::Kept> unconfirmed = log_.recover(clock.boot);
    const std::optional<Bytes> content = disk_.read_whole(file_name);
    if (!content) return;
    auto saved = decode<Saved>(*content);
    if (saved.format != format || saved.stream_name != stream_name_) return;
    if (saved.at.boot != clock.boot) {
      for (devices::Session::Kept& kept : saved.memory.held) kept.arrival = arrival_before_boot;
    }
    saved.memory.unconfirmed = std::move(unconfirmed);
    saved.memory.passed_a_step |= !saved.is_last;  // It may have, since.
    reader.recall(saved.memory,
                  saved.is_last && saved.at.boot == clock.boot && clock.time - saved.at.time < recent_within);
  } catch (const Error& error) {
    log::warn("the spool's file '{}' is of no use: {}", file_name, error.what());
  }
}

void SessionFile::note_frame(const devices::DeviceReader& reader, ByteView frame, devices::Arrival arrival) {
  if (arrival.fit == devices::Fit::first && !arrival.may_be_misread)
    log_.append(read_boot_clock().boot, {{frame.begin(), frame.end()}, arrival}, reader.frames_unconfirmed());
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
  saved.memory.unconfirmed.clear();  // The log has them.
  return [&disk = disk_, content = encode(saved), complain] {
    try {
      disk.replace_whole(file_name, content);
    } catch (const DiskError& error) {
      complain(error);
    }
  };
}

}  // namespace meridian::agent
