#pragma once

#include "concentrator/plain/held_log.hpp"
#include "devices/reader.hpp"
#include "node/thread_worker.hpp"

namespace meridian::concentrator {

// Keeps the frames that readers hold for a configuration on disk: from a quarter of a second after they came
// until they have been released, and are saved or in the spool.
class HeldFrames {
 public:
  explicit HeldFrames(node::Host& host);  // It blocks.

  // What an earlier process held of the stream, under the configuration that it had when the first came.
  devices::Session::Memory take_left(const std::string& stream);
  // For each stream that has such frames, rounded down to a second.
  [[nodiscard]] std::map<std::string, Instant> oldest_left_stamps() const;
  // The reader must last until the next call for its stream. It may be null.
  void follow(const std::string& stream, const devices::DeviceReader* reader);
  // `is_releasing` while some frames that were held are only in memory.
  void tick(bool is_releasing);
  // The readers may go after `close`. `finish` blocks, and is for when all released frames are in the spool.
  void close();
  void finish();

 private:
  struct Logged {
    std::uint64_t number = 0;
    std::uint64_t frames_end = 0;  // As the present reader counts those that it has ever held.
    Duration needed_at{};
    bool is_held = true;  // When it was last looked at.
  };
  struct Stream {
    const devices::DeviceReader* reader = nullptr;
    std::deque<Logged> logged;
    std::uint64_t frames_saved = 0, frames_being_saved = 0;
    devices::Session::Memory left;

    [[nodiscard]] bool holds() const { return reader != nullptr && reader->frames_held() > 0; }
    [[nodiscard]] bool holds(const Logged& chunk) const;
  };

  void add_left(HeldChunk chunk);
  void log_unread_frames();
  void save();
  [[nodiscard]] std::vector<HeldNeed> needs() const;

  node::Host& host_;
  HeldLog log_;  // The worker's.
  std::map<std::string, Stream> streams_;
  std::uint32_t boot_;
  std::uint64_t next_number_ = 0;
  Duration next_save_{};
  bool is_saving_ = false, has_failed_ = false;
  bool have_needs_changed_ = true;
  // Neither the host's, nor the one for configurations, hundreds of which may be in line. Last, so that it
  // stops first.
  node::ThreadWorker saving_;
};

}  // namespace meridian::concentrator
