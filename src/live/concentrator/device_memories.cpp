#include "concentrator/device_memories.hpp"

#include "base/log.hpp"

namespace meridian::concentrator {
namespace {

// A store may share the disk, and a concentrator have hundreds of such streams.
constexpr Duration memory_sync_interval = 10s;
// For all streams together, while the disk stands still.
constexpr std::size_t unwritten_bytes_max = 16 << 20;
constexpr std::size_t bytes_a_write = 300;  // Beside its frame.

std::string prefix_of(const std::string& stream) {
  return fmt::format("device-{:016x}-", Reader(sha256(as_bytes(stream))).read<std::uint64_t>());
}

}  // namespace

DeviceMemories::DeviceMemories(node::Host& host)
    : host_(host),
      writing_(*host.loop(), wall_clock, "devices", 1, Precedence::ordinary),
      syncing_(*host.loop(), wall_clock, "devices-sync", 1, Precedence::ordinary) {
  try {
    for (std::string& name : host.disk().list()) left_.insert(std::move(name));
  } catch (const DiskError& error) {
    log::warn("what it knew of its devices can't be read: {}", error.what());
  }
}

void DeviceMemories::restore(const std::string& stream, devices::DeviceReader& reader, bool pushes) {
  const std::string prefix = prefix_of(stream);
  const auto file = std::make_shared<agent::SessionFile>(
      host_.disk(), stream,
      [this](std::function<void()> job) {
        ++writes_waiting_;
        writing_.submit_with_epilogue(std::move(job), {}, [this] { --writes_waiting_; });
      },
      prefix);
  if (left_.erase(prefix + "session") > 0) file->restore(reader, true);
  // Saved again at once, so that a later process doesn't take this one to have ended in good order.
  memories_[stream] = {&reader, file, pushes, true};
}

void DeviceMemories::forget(const std::string& stream) {
  if (is_closed_) return;
  auto forgotten = memories_.extract(stream);
  if (!forgotten) return;
  writing_.submit([file = std::move(forgotten.mapped().file)] { file->remove(); }, {});
}

void DeviceMemories::note_frame(const std::string& stream, ByteView frame, const devices::Arrival& arrival) {
  if (is_closed_ || writes_waiting_ * (frame.size() + bytes_a_write) > unwritten_bytes_max) return;
  if (const auto found = memories_.find(stream); found != memories_.end())
    found->second.file->note_frame(*found->second.reader, frame, arrival);
}

void DeviceMemories::note_configuration(const std::string& stream) {
  if (const auto found = memories_.find(stream); found != memories_.end()) found->second.is_outdated = true;
}

// One file a job, as an orderly stop waits for the one that is running.
void DeviceMemories::run(std::function<void()> job) {
  ++jobs_running_;
  syncing_.submit(std::move(job), [this](Instant) { --jobs_running_; });
}

void DeviceMemories::tick() {
  if (jobs_running_ > 0) return;
  const bool syncs = host_.steady_time() - synced_at_ >= memory_sync_interval;
  if (syncs) synced_at_ = host_.steady_time();
  for (auto& [stream, memory] : memories_) {
    // A dialled device's frames are confirmed sooner than they would be synced.
    if (syncs)
      run([file = memory.file, pushes = memory.pushes] { pushes ? file->sync_frames() : file->skip_sync(); });
    const bool holds = memory.reader->frames_held() > 0;
    memory.is_being_saved =
        std::exchange(memory.is_outdated, false) || (holds ? syncs : memory.has_held_frames);
    if (!memory.is_being_saved) continue;
    memory.has_held_frames = holds;
    run(memory.file->take_save(*memory.reader, false));
  }
}

void DeviceMemories::close() {
  is_closed_ = true;
  for (const auto& [stream, memory] : memories_) {
    const bool is_saved = !memory.is_being_saved && !memory.is_outdated && !memory.has_held_frames &&
                          memory.reader->frames_held() == 0;
    if (memory.pushes) last_saves_.emplace_back([file = memory.file] { file->sync_frames(); });
    if (memory.pushes || !is_saved) last_saves_.push_back(memory.file->take_save(*memory.reader, true));
  }
}

void DeviceMemories::finish(std::span<const std::string> confirmed) {
  const auto step = [this](const std::function<void()>& work) {
    work();
    host_.note_stop_progress();
  };
  step([this] { writing_.stop(); });
  step([this] { syncing_.stop(); });
  for (const std::string& stream : confirmed) step([&] { memories_.at(stream).file->remove_frames(); });
  for (const auto& save : last_saves_) step(save);
}

}  // namespace meridian::concentrator
