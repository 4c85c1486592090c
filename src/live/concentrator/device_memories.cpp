#include "concentrator/device_memories.hpp"

#include "base/log.hpp"

namespace meridian::concentrator {
namespace {

// A store may share the disk, and a concentrator have hundreds of such streams.
constexpr Duration sync_interval = 10s;

std::string prefix_of(const std::string& stream) {
  return fmt::format("device-{:016x}-", Reader(sha256(as_bytes(stream))).read<std::uint64_t>());
}

}  // namespace

DeviceMemories::DeviceMemories(node::Host& host)
    : host_(host),
      writing_(host.make_worker("devices", 1, node::Priority::normal)),
      syncing_(host.make_worker("devices-sync", 1, node::Priority::normal)) {
  try {
    for (std::string& name : host.disk().list()) left_.insert(std::move(name));
  } catch (const DiskError& error) {
    log::warn("what it knew of its devices can't be read: {}", error.what());
  }
}

void DeviceMemories::restore(const std::string& stream, devices::DeviceReader& reader, bool pushes) {
  const std::string prefix = prefix_of(stream);
  const auto file = std::make_shared<agent::SessionFile>(
      host_.disk(), stream, [this](std::function<void()> job) { writing_.submit(std::move(job), {}); },
      prefix);
  if (left_.erase(prefix + "session") > 0) file->restore(reader, true);
  // Saved again at once, so that a later process doesn't take this one to have ended in good order.
  memories_[stream] = {&reader, file, pushes, true};
}

void DeviceMemories::forget(const std::string& stream) {
  auto forgotten = memories_.extract(stream);
  if (!forgotten) return;
  writing_.submit([file = std::move(forgotten.mapped().file)] { file->remove(); }, {});
}

void DeviceMemories::note_frame(const std::string& stream, ByteView frame, devices::Arrival arrival) {
  if (const auto found = memories_.find(stream); found != memories_.end())
    found->second.file->note_frame(*found->second.reader, frame, arrival);
}

void DeviceMemories::note_configuration(const std::string& stream) {
  if (const auto found = memories_.find(stream); found != memories_.end()) found->second.is_outdated = true;
}

void DeviceMemories::tick() {
  if (is_saving_) return;
  const bool syncs = host_.steady_time() - synced_at_ >= sync_interval;
  if (syncs) synced_at_ = host_.steady_time();
  std::vector<std::function<void()>> jobs;
  for (auto& [stream, memory] : memories_) {
    if (syncs) jobs.emplace_back([file = memory.file] { file->sync_frames(); });
    const bool holds = memory.reader->frames_held() > 0;
    if (std::exchange(memory.is_outdated, false) || (holds ? syncs : memory.has_held_frames)) {
      memory.has_held_frames = holds;
      jobs.push_back(memory.file->take_save(*memory.reader, false));
    }
  }
  if (jobs.empty()) return;
  is_saving_ = true;
  syncing_.submit(
      [jobs = std::move(jobs)] {
        for (const auto& job : jobs) job();
      },
      [this](Instant) { is_saving_ = false; });
}

void DeviceMemories::save_last() {
  for (const auto& [stream, memory] : memories_) {
    // Hundreds of syncs would keep stand-ins from their devices. One that is dialled will be asked anyway.
    const bool is_saved = !is_saving_ && !memory.is_outdated && !memory.has_held_frames;
    if (!memory.pushes && is_saved && memory.reader->frames_held() == 0) continue;
    memory.file->sync_frames();
    memory.file->take_save(*memory.reader, true)();
  }
}

}  // namespace meridian::concentrator
