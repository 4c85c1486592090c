#include "agent/session_file.hpp"

#include "agent/boot_clock.hpp"
#include "base/log.hpp"

namespace meridian::agent {
namespace {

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

void SessionFile::restore(devices::DeviceReader& reader, bool may_go_on) {
  try {
    const station::ClockReading clock = read_boot_clock();
    std::vector<devices::Session::Kept> unconfirmed = log_.recover(clock.boot);
    const std::optional<Bytes> content = disk_.read_whole(file_name_);
    if (!content) return;
    auto saved = decode<Saved>(*content);
    if (saved.format != format || saved.stream_name != stream_name_) return;
    if (saved.at.boot != clock.boot) {
      for (devices::Session::Kept& kept : saved.memory.held) kept.arrival = arrival_before_boot;
    }
    saved.memory.unconfirmed = std::move(unconfirmed);
    // It may have, since. A reader that goes on with a port of its own has missed frames too.
    saved.memory.passed_a_step |= !saved.is_last || (may_go_on && !reader.has_inherited_a_port());
    reader.recall(saved.memory, may_go_on && saved.is_last && saved.at.boot == clock.boot &&
                                    clock.time - saved.at.time < recent_within);
  } catch (const Error& error) {
    log::warn("the file '{}' is of no use: {}", file_name_, error.what());
  }
}

void SessionFile::note_frame(const devices::DeviceReader& reader, ByteView frame,
                             const devices::Arrival& arrival) {
  if (arrival.fit == devices::Fit::first && !arrival.may_be_misread)
    log_.append(read_boot_clock().boot, {{frame.begin(), frame.end()}, arrival}, reader.frames_unconfirmed());
}

std::function<void()> SessionFile::take_save(const devices::DeviceReader& reader, bool is_last) const {
  const auto complain = [name = file_name_](const Error& error) {
    log::warn("the file '{}' can't be saved: {}", name, error.what());
  };
  Saved saved{format, read_boot_clock(), is_last, stream_name_};
  try {
    saved.memory = reader.memory();
  } catch (const Error& error) {
    complain(error);
  }
  saved.memory.unconfirmed.clear();  // The log has them.
  return [&disk = disk_, name = file_name_, content = encode(saved), complain] {
    try {
      disk.replace_whole(name, content);
    } catch (const DiskError& error) {
      complain(error);
    }
  };
}

void SessionFile::remove() const {
  remove_file(file_name_);
  remove_frames();
}

void SessionFile::remove_frames() const {
  for (const std::string& name : log_.file_names()) remove_file(name);
}

void SessionFile::remove_file(const std::string& name) const {
  try {
    if (disk_.open(name)) disk_.remove(name);
  } catch (const DiskError& error) {
    log::warn("a device's file can't be removed: {}", error.what());
  }
}

}  // namespace meridian::agent
