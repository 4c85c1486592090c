#pragma once

#include "base/disk.hpp"
#include "devices/reader.hpp"
#include "station/spool.hpp"

namespace meridian::agent {

// For frames whose arrivals go by the steady clock of another boot.
void date_before_boot(std::span<devices::KeptFrame> frames);

// What an earlier process knew of one stream.
struct SavedSession {
  std::string stream_name;
  devices::Session::Memory memory;
  bool has_just_ended = false;  // In good order.

  // With `may_go_on`, a device that can't be asked is still read by its last configuration, if that process
  // has only just ended.
  void restore(devices::DeviceReader& reader, bool may_go_on) const;
};

// Nothing if there is no such file, or it is of no use. That is logged.
std::optional<SavedSession> read_session_file(Disk& disk, const std::string& name, station::ClockReading now);

// Keeps the device's configuration from one process to its successor. So it does the frames that await the
// next, which the archive may have only as a guess. A failure of the disk is logged, and no more.
class SessionFile {
 public:
  SessionFile(Disk& disk, std::string stream_name, std::string file_name = "session")
      : disk_(disk), file_name_(std::move(file_name)), stream_name_(std::move(stream_name)) {}

  [[nodiscard]] std::optional<SavedSession> read(station::ClockReading now) const;
  // Saves the reader's present memory, when it is run. That blocks, and may be on any thread.
  // `is_last` if the reader reads no more.
  [[nodiscard]] std::function<void()> take_save(const devices::DeviceReader& reader,
                                                station::ClockReading now, bool is_last) const;
  void remove() const;  // It blocks.

 private:
  Disk& disk_;
  std::string file_name_, stream_name_;
};

}  // namespace meridian::agent
