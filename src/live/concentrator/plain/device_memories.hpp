#pragma once

#include <map>

#include "concentrator/plain/left_frames.hpp"
#include "concentrator/surroundings.hpp"
#include "node/thread_worker.hpp"

namespace meridian::concentrator {

// What the devices' readers leave to this concentrator's next process, in files like an agent's. No frame
// depends on them. Without them a restart would hold a pushing device's frames until it describes itself,
// which may be only once a minute, and frames that were held would stay in the archive as guesses.
class DeviceMemories {
 public:
  DeviceMemories(node::Host& host, const Surroundings& surroundings);

  // What an earlier process left, once its frames are in the spool.
  void inherit(Leavings leavings);
  // For a new reader, which must last until `forget`.
  void restore(const std::string& stream, devices::DeviceReader& reader, bool pushes);
  // These two pass over a stream that wasn't restored.
  void forget(const std::string& stream);
  void note_configuration(const std::string& stream);
  void tick();
  // Nothing more is noted, and `finish` will save what the readers know now. They may go meanwhile.
  void close();
  void finish();                        // It blocks.
  void run(std::function<void()> job);  // On the thread that writes these files.

 private:
  struct Memory {
    const devices::DeviceReader* reader = nullptr;
    std::shared_ptr<agent::SessionFile> file;  // Jobs share it.
    bool pushes = false;
    bool is_outdated = false;
    bool is_being_saved = false;
    bool has_held_frames = false;  // As saved.
    Duration saved_at{};
  };

  node::Host& host_;
  const Surroundings& surroundings_;
  std::map<std::string, agent::SavedSession> inherited_;
  std::map<std::string, Memory> memories_;
  int jobs_running_ = 0;
  bool is_closed_ = false;
  std::vector<std::function<void()>> last_saves_;
  // A process's host would wait for a hung disk before the devices are let go. Last, so that it stops first.
  std::unique_ptr<node::ThreadWorker> own_worker_;
  node::Worker& saving_;
};

}  // namespace meridian::concentrator
