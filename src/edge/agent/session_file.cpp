#include "agent/session_file.hpp"

#include <set>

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
  // Only release 0.3 used these two.
  std::vector<devices::KeptFrame> unconfirmed;
  bool passed_a_step = false;
  MERIDIAN_FIELDS(format, at, is_last, stream_name, memory.configuration, unconfirmed, memory.held,
                  passed_a_step, memory.needs_pmu_ids)
};

// The file's frames are among the logged ones, or came after them.
void add_to(devices::Session::Memory& logged, devices::Session::Memory saved) {
  if (logged.held.empty()) return void(logged = std::move(saved));
  if (logged.configuration.empty()) logged.configuration = std::move(saved.configuration);
  logged.needs_pmu_ids |= saved.needs_pmu_ids;
  std::set<std::string_view> known;
  for (const devices::KeptFrame& kept : logged.held) known.insert(as_text(kept.frame));
  std::erase_if(saved.held,
                [&](const devices::KeptFrame& kept) { return known.contains(as_text(kept.frame)); });
  std::ranges::move(saved.held, std::back_inserter(logged.held));
}

}  // namespace

void date_before_boot(std::span<devices::KeptFrame> frames) {
  for (devices::KeptFrame& kept : frames) kept.arrival = {.live = false, .doubt = std::chrono::days{30}};
}

void SessionFile::restore(devices::DeviceReader& reader, bool may_go_on, devices::Session::Memory logged) {
  for (const char* left_by_0_3 : {"unconfirmed-0", "unconfirmed-1"}) remove_file(prefix_ + left_by_0_3);
  bool is_known = !logged.held.empty();
  bool has_just_ended = false;
  try {
    const station::ClockReading clock = read_boot_clock();
    const std::optional<Bytes> content = disk_.read_whole(file_name_);
    Saved saved = content ? decode<Saved>(*content) : Saved{};
    if (saved.format == format && saved.stream_name == stream_name_) {
      if (saved.at.boot != clock.boot) date_before_boot(saved.memory.held);
      has_just_ended =
          saved.is_last && saved.at.boot == clock.boot && clock.time - saved.at.time < recent_within;
      add_to(logged, std::move(saved.memory));
      is_known = true;
    }
  } catch (const Error& error) {
    log::warn("the file '{}' is of no use: {}", file_name_, error.what());
  }
  try {
    if (is_known) reader.recall(logged, may_go_on && has_just_ended);
  } catch (const Error& error) {
    log::warn("what was kept of device {} is of no use: {}", stream_name_, error.what());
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
