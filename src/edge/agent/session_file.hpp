#pragma once

#include "agent/unconfirmed_log.hpp"
#include "devices/reader.hpp"

namespace meridian::agent {

// Keeps the device's configuration, and the frames that await the next, from one agent to its successor.
// A failure of the disk is logged, and no more.
class SessionFile {
 public:
  SessionFile(Disk& disk, std::string stream_name, SpoolWriter::Run run)
      : disk_(disk), stream_name_(std::move(stream_name)), log_(disk, std::move(run)) {}

  void restore(devices::DeviceReader& reader);
  // For each frame that the reader is handing on.
  void note_frame(const devices::DeviceReader& reader, ByteView frame, devices::Arrival arrival);
  void sync_frames() { log_.sync(); }  // It blocks, and may be on any thread.
  // Saves the reader's present memory, when it is run. That blocks, and may be on any thread.
  // `is_last` if the reader reads no more.
  [[nodiscard]] std::function<void()> take_save(const devices::DeviceReader& reader, bool is_last) const;

 private:
  Disk& disk_;
  std::string stream_name_;
  UnconfirmedLog log_;
};

}  // namespace meridian::agent
