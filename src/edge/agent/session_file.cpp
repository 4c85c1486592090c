#include "agent/session_file.hpp"

#include "base/log.hpp"

namespace meridian::agent {
namespace {

constexpr std::uint32_t format = 1;
constexpr Duration recent_within = 10s;
constexpr std::size_t held_bytes_max = 4 << 20;  // While it runs, as each save copies them all.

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

void date_before_boot(std::span<devices::KeptFrame> frames) {
  for (devices::KeptFrame& kept : frames) kept.arrival = {.live = false, .doubt = std::chrono::days{30}};
}

void SavedSession::restore(devices::DeviceReader& reader, bool may_go_on) const {
  try {
    reader.recall(memory, may_go_on && has_just_ended);
  } catch (const Error& error) {
    log::warn("what was kept of device {} is of no use: {}", stream_name, error.what());
  }
}

std::optional<SavedSession> read_session_file(Disk& disk, const std::string& name,
                                              station::ClockReading now) {
  try {
    const std::optional<Bytes> content = disk.read_whole(name);
    if (!content) return std::nullopt;
    auto saved = decode<Saved>(*content);
    if (saved.format != format) throw Malformed("it is of format {}", saved.format);
    if (saved.at.boot != now.boot) date_before_boot(saved.memory.held);
    return SavedSession{
        std::move(saved.stream_name), std::move(saved.memory),
        saved.is_last && saved.at.boot == now.boot && now.time - saved.at.time < recent_within};
  } catch (const Error& error) {
    log::warn("the file '{}' is of no use: {}", name, error.what());
    return std::nullopt;
  }
}

std::optional<SavedSession> SessionFile::read(station::ClockReading now) const {
  std::optional<SavedSession> saved = read_session_file(disk_, file_name_, now);
  return saved && saved->stream_name == stream_name_ ? std::move(saved) : std::nullopt;
}

std::function<void()> SessionFile::take_save(const devices::DeviceReader& reader, station::ClockReading now,
                                             bool is_last) const {
  const auto complain = [name = file_name_](const Error& error) {
    log::warn("the file '{}' can't be saved: {}", name, error.what());
  };
  Saved saved{format, now, is_last, stream_name_};
  try {
    saved.memory = reader.memory(is_last ? SIZE_MAX : held_bytes_max);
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

void SessionFile::remove() const {
  try {
    if (disk_.open(file_name_)) disk_.remove(file_name_);
  } catch (const DiskError& error) {
    log::warn("a device's file can't be removed: {}", error.what());
  }
}

}  // namespace meridian::agent
