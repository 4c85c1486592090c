#pragma once

#include "base/disk.hpp"
#include "devices/reader.hpp"

namespace meridian::agent {

// For frames whose arrivals go by the steady clock of another boot.
void date_before_boot(std::span<devices::KeptFrame> frames);

// Keeps the device's configuration, and the frames that await the next, from one process to its successor.
// A failure of the disk is logged, and no more.
class SessionFile {
 public:
  // `prefix` begins its files' names.
  SessionFile(Disk& disk, std::string stream_name, std::string prefix = "")
      : disk_(disk),
        prefix_(std::move(prefix)),
        file_name_(prefix_ + "session"),
        stream_name_(std::move(stream_name)) {}

  // With `may_go_on`, a device that can't be asked is still read by its last configuration, if the process
  // before has only just ended, and in good order. `logged` has held frames that were kept elsewhere.
  void restore(devices::DeviceReader& reader, bool may_go_on, devices::Session::Memory logged = {});
  // Saves the reader's present memory, when it is run. That blocks, and may be on any thread.
  // `is_last` if the reader reads no more.
  [[nodiscard]] std::function<void()> take_save(const devices::DeviceReader& reader, bool is_last) const;
  void remove() const { remove_file(file_name_); }  // It blocks.

 private:
  void remove_file(const std::string& name) const;

  Disk& disk_;
  std::string prefix_, file_name_, stream_name_;
};

}  // namespace meridian::agent
