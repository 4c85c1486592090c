#pragma once

#include "concentrator/plain/device_memories.hpp"

namespace meridian::concentrator {

// The streams whose devices have been seen to serve only their newest client. To find that out costs frames,
// so a file keeps it for later processes.
class NewestOnlyDevices {
 public:
  NewestOnlyDevices(Disk& disk, DeviceMemories& memories);  // It blocks.

  // `gives_way_for` is as in Tenure.
  void note(const std::string& stream, Duration gives_way_for);
  [[nodiscard]] bool has(const std::string& stream) const { return streams_.contains(stream); }
  [[nodiscard]] Duration gives_way_for(const std::string& stream) const {
    return has(stream) ? streams_.at(stream) : 0s;
  }

 private:
  Disk& disk_;
  DeviceMemories& memories_;
  std::map<std::string, Duration> streams_;
};

}  // namespace meridian::concentrator
