#include "agent/session_file.hpp"

#include "agent/boot_clock.hpp"
#include "base/log.hpp"

namespace meridian::agent {
namespace {

constexpr std::uint32_t format = 1;
constexpr Duration recent_within = 10s;

// In place of a time on the steady clock of another boot.
constexpr devices::Arrival arrival_before_boot{.live = false, .doubt = std::chrono::days{30}};

struct Saved {
  std::uint32_t format = 0;
  station::ClockReading at;
  bool is_last = false;
  std::string stream_name;
  devices::Session::Memory memory;
  // Only release 0.3 used these two.
  std::vector<devices::KeptFrame> unconfirmed;
  bool passed_a_step = false;
  MERIDIAN_FIELDS(format, at, is_last, stream_name, memory.configuration, unconfirmed, memory.held,
                  passed_a_step, memory.needs_pmu_ids)
};

}  // namespace

void SessionFile::restore(devices::DeviceReader& reader, bool may_go_on) {
  for (const char* left_by_0_3 : {"unconfirmed-0", "unconfirmed-1"}) remove_file(prefix_ + left_by_0_3);
  try {
    const station::ClockReading clock = read_boot_clock();
    const std::optional<Bytes> content = disk_.read_whole(file_name_);
    if (!content) return;
    auto saved = decode<Saved>(*content);
    if (saved.format != format || saved.stream_name != stream_name_) return;
    if (saved.at.boot != clock.boot) {
      for (devices::KeptFrame& kept : saved.memory.held) kept.arrival = arrival_before_boot;
    }
    reader.recall(saved.memory, may_go_on && saved.is_last && saved.at.boot == clock.boot &&
                                    clock.time - saved.at.time < recent_within);
  } catch (const Error& error) {
    log::warn("the file '{}' is of no use: {}", file_name_, error.what());
  }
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
  return [&disk = disk_, name = file_name_, content = encode(saved), complain] {
    try {
      disk.replace_whole(name, content);
    } catch (const DiskError& error) {
      complain(error);
    }
  };
}

void SessionFile::remove_file(const std::string& name) const {
  try {
    if (disk_.open(name)) disk_.remove(name);
  } catch (const DiskError& error) {
    log::warn("a device's file can't be removed: {}", error.what());
  }
}

}  // namespace meridian::agent
