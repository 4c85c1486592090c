#pragma once

#include "agent/unconfirmed_log.hpp"
#include "devices/reader.hpp"

namespace meridian::agent {

// Keeps the device's configuration, and the frames that await the next, from one process to its successor.
// A failure of the disk is logged, and no more.
class SessionFile {
 public:
  // `prefix` begins its files' names.
  SessionFile(Disk& disk, std::string stream_name, SpoolWriter::Run run, const std::string& prefix = "")
      : disk_(disk),
        file_name_(prefix + "session"),
        stream_name_(std::move(stream_name)),
        log_(disk, std::move(run), prefix) {}

  // With `may_go_on`, a device that can't be asked is still read by its last configuration, if the process
  // before has only just ended, and in good order.
  void restore(devices::DeviceReader& reader, bool may_go_on);
  // For each frame that the reader is handing on.
  void note_frame(const devices::DeviceReader& reader, ByteView frame, const devices::Arrival& arrival);
  void sync_frames() { log_.sync(); }     // It blocks, and may be on any thread.
  void skip_sync() { log_.skip_sync(); }  // As in SpoolWriter.
  // Saves the reader's present memory, when it is run. That blocks, and may be on any thread.
  // `is_last` if the reader reads no more.
  [[nodiscard]] std::function<void()> take_save(const devices::DeviceReader& reader, bool is_last) const;
  // Its files, or only those of its frames. These block, and go where its writes are run, as the last of
  // them.
  void remove() const;
  void remove_frames() const;

 private:
  void remove_file(const std::string& name) const;

  Disk& disk_;
  std::string file_name_, stream_name_;
  UnconfirmedLog log_;
};

}  // namespace meridian::agent
