#pragma once

#include <map>
#include <set>

#include "agent/session_file.hpp"
#include "node/node.hpp"

namespace meridian::concentrator {

// What the devices' readers leave to this concentrator's next process, in files like an agent's. Without them
// a restart would forget the frames that the next configuration may show to be misread. It would also hold a
// pushing device's frames until it describes itself, which may be only once a minute.
class DeviceMemories {
 public:
  explicit DeviceMemories(node::Host& host);  // It blocks.

  // For a new reader, which must last until `forget`. It blocks if an earlier process left files.
  void restore(const std::string& stream, devices::DeviceReader& reader, bool pushes);
  // These three pass over a stream that wasn't restored.
  void forget(const std::string& stream);
  void note_frame(const std::string& stream, ByteView frame, devices::Arrival arrival);
  void note_configuration(const std::string& stream);
  void tick();
  // These two are for when the workers have stopped. The first gives jobs that block, and need no reader.
  [[nodiscard]] std::vector<std::function<void()>> take_last_saves() const;
  void forget_frames(const std::string& stream) const;  // They have been confirmed. It blocks.

 private:
  void run(std::function<void()> job);

  struct Memory {
    const devices::DeviceReader* reader = nullptr;
    std::shared_ptr<agent::SessionFile> file;  // Jobs share it.
    bool pushes = false;
    bool is_outdated = false;
    bool is_being_saved = false;
    bool has_held_frames = false;  // As saved.
  };

  node::Host& host_;
  node::Worker &writing_, &syncing_;  // A write mustn't wait for a sync.
  std::set<std::string> left_;        // The files that were there at the start.
  std::map<std::string, Memory> memories_;
  Duration synced_at_{};
  int jobs_running_ = 0;
};

}  // namespace meridian::concentrator
