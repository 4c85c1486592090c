#pragma once

#include "agent/spool_writer.hpp"
#include "devices/session.hpp"

namespace meridian::agent {

// In place of a time on the steady clock of another boot.
inline const devices::Arrival arrival_before_boot{.live = false, .doubt = std::chrono::days{30}};

// The frames that have gone on since the device's last configuration. The next may show that they were
// misread, perhaps to the successor of an agent that was killed, and the spool lets go of them far sooner.
// They are appended to two files in turn.
class UnconfirmedLog {
 public:
  // `prefix` begins its files' names.
  UnconfirmedLog(Disk& disk, SpoolWriter::Run run, const std::string& prefix = "")
      : disk_(disk),
        writer_(disk, std::move(run)),
        file_names_{prefix + "unconfirmed-0", prefix + "unconfirmed-1"} {}

  // Oldest first. Before the first `append`. Throws DiskError.
  std::vector<devices::Session::Kept> recover(std::uint32_t boot);
  // `earlier` of the frames just before it are unconfirmed too.
  void append(std::uint32_t boot, devices::Session::Kept kept, std::size_t earlier);
  void sync() { writer_.sync(); }
  void skip_sync() { writer_.skip_sync(); }
  [[nodiscard]] const std::array<std::string, 2>& file_names() const { return file_names_; }

 private:
  Disk& disk_;
  SpoolWriter writer_;
  std::array<std::string, 2> file_names_;
  std::uint64_t next_ = 0;
  std::size_t file_ = 0;
  std::size_t frames_in_file_ = 0;
  std::vector<Bytes> carried_;  // Recovered records, which go first into the file that is begun next.
};

}  // namespace meridian::agent
