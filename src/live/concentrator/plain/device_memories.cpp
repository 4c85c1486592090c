#include "concentrator/plain/device_memories.hpp"

namespace meridian::concentrator {
namespace {

constexpr Duration held_save_interval = 400ms;

}  // namespace

DeviceMemories::DeviceMemories(node::Host& host, const Surroundings& surroundings)
    : host_(host),
      surroundings_(surroundings),
      own_worker_(host.loop() == nullptr ? nullptr
                                         : std::make_unique<node::ThreadWorker>(
                                               *host.loop(), wall_clock, "devices", 1, Precedence::ordinary)),
      saving_(own_worker_ ? *own_worker_ : host.make_worker("devices", 1, node::Priority::normal)) {}

// A stream's frames may be in several files, and some of them in two.
void DeviceMemories::inherit(Leavings leavings) {
  std::map<std::string, std::set<Bytes>> known;
  for (agent::SavedSession& saved : leavings.sessions) {
    std::vector<devices::KeptFrame> frames = std::exchange(saved.memory.held, {});
    agent::SavedSession& all = inherited_.try_emplace(saved.stream_name, saved).first->second;
    for (devices::KeptFrame& kept : frames) {
      kept.arrival.is_again = true;
      if (known[saved.stream_name].insert(kept.frame).second) all.memory.held.push_back(std::move(kept));
    }
  }
}

void DeviceMemories::restore(const std::string& stream, devices::DeviceReader& reader, bool pushes) {
  if (const auto saved = inherited_.extract(stream)) saved.mapped().restore(reader, true);
  // Saved again at once, so that a later process doesn't take this one to have ended in good order.
  memories_[stream] = {&reader,
                       std::make_shared<agent::SessionFile>(host_.disk(), stream, session_file_of(stream)),
                       pushes, true};
}

void DeviceMemories::forget(const std::string& stream) {
  if (is_closed_) return;
  if (auto forgotten = memories_.extract(stream))
    run([file = std::move(forgotten.mapped().file)] { file->remove(); });
}

void DeviceMemories::note_configuration(const std::string& stream) {
  if (const auto found = memories_.find(stream); found != memories_.end()) found->second.is_outdated = true;
}

// One file a job, as an orderly stop waits for the one that is running.
void DeviceMemories::run(std::function<void()> job) {
  ++jobs_running_;
  saving_.submit(std::move(job), [this](Instant) { --jobs_running_; });
}

void DeviceMemories::tick() {
  if (jobs_running_ > 0) return;
  const Duration steady = host_.steady_time();
  for (auto& [stream, memory] : memories_) {
    const bool holds = memory.reader->frames_held() > 0;
    memory.is_being_saved = std::exchange(memory.is_outdated, false) ||
                            (holds ? steady - memory.saved_at >= held_save_interval : memory.has_held_frames);
    if (!holds) memory.saved_at = steady;  // So a short hold touches no disk.
    if (!memory.is_being_saved) continue;
    memory.has_held_frames = holds;
    memory.saved_at = steady;
    run(memory.file->take_save(*memory.reader, surroundings_.read_boot_clock(), false));
  }
}

void DeviceMemories::close() {
  is_closed_ = true;
  for (const auto& [stream, memory] : memories_) {
    const bool is_saved = !memory.is_being_saved && !memory.is_outdated && !memory.has_held_frames &&
                          memory.reader->frames_held() == 0;
    if (memory.pushes || !is_saved)
      last_saves_.push_back(memory.file->take_save(*memory.reader, surroundings_.read_boot_clock(), true));
  }
}

void DeviceMemories::finish() {
  if (own_worker_) own_worker_->stop();
  for (const auto& save : last_saves_) {
    host_.note_stop_progress();
    save();
  }
}

}  // namespace meridian::concentrator
