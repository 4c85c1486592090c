#pragma once

#include <map>
#include <set>

#include "agent/session_file.hpp"
#include "concentrator/plain/held_frames.hpp"

namespace meridian::concentrator {

// What the devices' readers leave to this concentrator's next process, in files like an agent's. Without them
// a restart would lose the frames that are held. It would also hold a pushing device's frames until it
// describes itself, which may be only once a minute.
class DeviceMemories {
 public:
  explicit DeviceMemories(node::Host& host);  // It blocks.

  // An earlier process held frames of these streams, which only `restore` brings back.
  [[nodiscard]] std::map<std::string, Instant> oldest_left_stamps() const {
    return held_.oldest_left_stamps();
  }
  // For a new reader, which must last until `forget`. It blocks if an earlier process left files.
  void restore(const std::string& stream, devices::DeviceReader& reader, bool pushes);
  // These two pass over a stream that wasn't restored.
  void forget(const std::string& stream);
  void note_configuration(const std::string& stream);
  void tick(bool is_releasing);  // As in HeldFrames.
  // Nothing more is noted, and `finish` will save what the readers know now. They may go meanwhile.
  void close();
  void finish();  // It blocks. All released frames must be in the spool.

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
  HeldFrames held_;
  std::set<std::string> left_;  // The files that were there at the start.
  std::map<std::string, Memory> memories_;
  int jobs_running_ = 0;
  bool is_closed_ = false;
  std::vector<std::function<void()>> last_saves_;
  // Not the host's, which would wait for a hung disk before the devices are let go. Last, so that it stops
  // first.
  node::ThreadWorker saving_;
};

}  // namespace meridian::concentrator
