#include "concentrator/plain/device_memories.hpp"

#include "base/log.hpp"

namespace meridian::concentrator {
namespace {

std::string prefix_of(const std::string& stream) {
  return fmt::format("device-{:016x}-", Reader(sha256(as_bytes(stream))).read<std::uint64_t>());
}

}  // namespace

DeviceMemories::DeviceMemories(node::Host& host)
    : host_(host), held_(host), saving_(*host.loop(), wall_clock, "devices", 1, Precedence::ordinary) {
  try {
    for (std::string& name : host.disk().list()) left_.insert(std::move(name));
  } catch (const DiskError& error) {
    log::warn("what it knew of its devices can't be read: {}", error.what());
  }
}

void DeviceMemories::restore(const std::string& stream, devices::DeviceReader& reader, bool pushes) {
  const std::string prefix = prefix_of(stream);
  const auto file = std::make_shared<agent::SessionFile>(host_.disk(), stream, prefix);
  devices::Session::Memory logged = held_.take_left(stream);
  if (left_.erase(prefix + "session") > 0 || !logged.held.empty())
    file->restore(reader, true, std::move(logged));
  held_.follow(stream, &reader);
  // Saved again at once, so that a later process doesn't take this one to have ended in good order.
  memories_[stream] = {&reader, file, pushes, true};
}

void DeviceMemories::forget(const std::string& stream) {
  if (is_closed_) return;
  auto forgotten = memories_.extract(stream);
  if (!forgotten) return;
  held_.follow(stream, nullptr);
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

void DeviceMemories::tick(bool is_releasing) {
  held_.tick(is_releasing);
  if (jobs_running_ > 0) return;
  for (auto& [stream, memory] : memories_) {
    const bool holds = memory.reader->frames_held() > 0;
    memory.is_being_saved = std::exchange(memory.is_outdated, false) || (!holds && memory.has_held_frames);
    if (!memory.is_being_saved) continue;
    memory.has_held_frames = holds;
    run(memory.file->take_save(*memory.reader, false));
  }
}

void DeviceMemories::close() {
  is_closed_ = true;
  held_.close();
  for (const auto& [stream, memory] : memories_) {
    const bool is_saved = !memory.is_being_saved && !memory.is_outdated && !memory.has_held_frames &&
                          memory.reader->frames_held() == 0;
    if (memory.pushes || !is_saved) last_saves_.push_back(memory.file->take_save(*memory.reader, true));
  }
}

void DeviceMemories::finish() {
  const auto step = [this](const std::function<void()>& work) {
    work();
    host_.note_stop_progress();
  };
  step([this] { saving_.stop(); });
  for (const auto& save : last_saves_) step(save);
  step([this] { held_.finish(); });
}

}  // namespace meridian::concentrator
