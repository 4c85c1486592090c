#include "concentrator/plain/held_frames.hpp"

#include "agent/boot_clock.hpp"
#include "agent/session_file.hpp"
#include "base/log.hpp"
#include "concentrator/plain/unread_frames.hpp"
#include "concentrator/save/try_on_disk.hpp"

namespace meridian::concentrator {
namespace {

constexpr Duration held_save_interval = 200ms;
constexpr Duration held_retry_interval = 5s;  // Each try copies all that is unsaved.
// By then a released frame is saved or in the spool's files, or the spool is known to be behind.
constexpr Duration kept_after_release = 2s;

}  // namespace

HeldFrames::HeldFrames(node::Host& host)
    : host_(host),
      log_(host.disk()),
      boot_(agent::read_boot_clock().boot),
      saving_(*host.loop(), wall_clock, "held", 1, Precedence::ordinary) {
  try {
    for (HeldChunk& chunk : log_.read()) add_left(std::move(chunk));
  } catch (const DiskError& error) {
    log::warn("the frames that it held can't be looked for: {}", error.what());
  }
  next_number_ = log_.next_number();
  if (const std::string failure = try_on_disk([this] { log_unread_frames(); }); !failure.empty())
    log::warn("the frames that it left unread as it hung can't be saved: {}", failure);
}

void HeldFrames::add_left(HeldChunk chunk) {
  Stream& stream = streams_[chunk.stream];
  if (stream.logged.empty()) {
    stream.logged.push_back({chunk.number});
    stream.left.configuration = std::move(chunk.memory.configuration);
  }
  stream.left.needs_pmu_ids |= chunk.memory.needs_pmu_ids;
  if (chunk.boot != boot_) agent::date_before_boot(chunk.memory.held);
  std::ranges::move(chunk.memory.held, std::back_inserter(stream.left.held));
}

void HeldFrames::log_unread_frames() {
  const std::optional<Bytes> content = host_.disk().read_whole(unread_file);
  if (!content) return;
  std::vector<HeldChunk> chunks = read_unread_frames(*content);
  for (HeldChunk& chunk : chunks) {
    chunk.number = next_number_++;
    add_left(chunk);
  }
  log_.append(std::move(chunks), needs());
  host_.disk().remove(unread_file);
}

// Those of an earlier reader are needed until all that this one holds has been saved anew.
bool HeldFrames::Stream::holds(const Logged& chunk) const {
  if (!holds()) return !left.held.empty();
  return frames_saved == 0 || chunk.frames_end > reader->frames_ever_held() - reader->frames_held();
}

devices::Session::Memory HeldFrames::take_left(const std::string& stream) {
  return std::exchange(streams_[stream].left, {});
}

std::map<std::string, Instant> HeldFrames::oldest_left_stamps() const {
  std::map<std::string, Instant> stamps;
  for (const auto& [name, stream] : streams_) {
    if (stream.left.held.empty()) continue;
    std::uint32_t oldest = std::numeric_limits<std::uint32_t>::max();
    for (const devices::KeptFrame& kept : stream.left.held) {
      if (const auto header = c37118::read_header(kept.frame))
        oldest = std::min(oldest, header->stamp.second);
    }
    stamps[name] = Instant{std::chrono::seconds{oldest}};
  }
  return stamps;
}

void HeldFrames::follow(const std::string& stream, const devices::DeviceReader* reader) {
  Stream& followed = streams_[stream];
  followed.reader = reader;
  followed.frames_saved = followed.frames_being_saved = 0;
  for (Logged& chunk : followed.logged) chunk = {chunk.number, 0, host_.steady_time()};
}

void HeldFrames::tick(bool is_releasing) {
  const Duration steady = host_.steady_time();
  if (is_saving_ || steady < next_save_) return;
  next_save_ = steady + held_save_interval;
  for (auto& [name, stream] : streams_) {
    for (Logged& chunk : stream.logged) {
      // It may have been released only just now, and this call have been long in coming.
      const bool was_held = std::exchange(chunk.is_held, stream.holds(chunk));
      if (is_releasing || was_held || chunk.is_held) chunk.needed_at = steady;
    }
    for (; !stream.logged.empty() && steady - stream.logged.front().needed_at > kept_after_release;
         stream.logged.pop_front())
      have_needs_changed_ = true;
  }
  std::erase_if(streams_,
                [](const auto& entry) { return !entry.second.reader && entry.second.logged.empty(); });
  save();
}

void HeldFrames::save() {
  struct Job {
    std::vector<HeldChunk> chunks;
    std::string failure;
  };
  const auto job = std::make_shared<Job>();
  for (auto& [name, stream] : streams_) {
    if (!stream.holds() || stream.frames_saved == stream.reader->frames_ever_held()) continue;
    try {
      job->chunks.push_back({name, next_number_, boot_, stream.reader->memory(stream.frames_saved)});
    } catch (const Error& error) {
      log::warn("device {}: its held frames can't be saved: {}", name, error.what());
      continue;
    }
    stream.frames_being_saved = stream.reader->frames_ever_held();
    stream.logged.push_back({next_number_++, stream.frames_being_saved, host_.steady_time()});
  }
  if (!std::exchange(have_needs_changed_, false) && job->chunks.empty()) return;
  is_saving_ = true;
  saving_.submit(
      [this, job, needs = needs()] {
        job->failure = try_on_disk([&] { log_.append(std::move(job->chunks), needs); });
      },
      [this, job](Instant) {
        is_saving_ = false;
        const bool had_failed = std::exchange(has_failed_, !job->failure.empty());
        for (auto& [name, stream] : streams_) {
          if (!has_failed_) stream.frames_saved = stream.frames_being_saved;
          stream.frames_being_saved = stream.frames_saved;
        }
        if (!has_failed_) return;
        if (!had_failed)
          log::warn("held frames can't be saved, so a restart may lose them: {}", job->failure);
        have_needs_changed_ = true;
        next_save_ = host_.steady_time() + held_retry_interval;
      });
}

std::vector<HeldNeed> HeldFrames::needs() const {
  std::vector<HeldNeed> needs;
  for (const auto& [name, stream] : streams_) {
    if (!stream.logged.empty()) needs.push_back({name, stream.logged.front().number});
  }
  return needs;
}

void HeldFrames::close() {
  for (auto& [name, stream] : streams_) {
    while (!stream.logged.empty() && !stream.holds(stream.logged.front())) stream.logged.pop_front();
    stream.reader = nullptr;
  }
}

void HeldFrames::finish() {
  saving_.stop();
  if (const std::string failure = try_on_disk([&] { log_.append({}, needs()); }); !failure.empty())
    log::warn("the files of held frames can't be closed: {}", failure);
}

}  // namespace meridian::concentrator
