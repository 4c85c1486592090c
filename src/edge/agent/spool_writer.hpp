#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "base/disk.hpp"
#include "wire/station_link.hpp"

namespace meridian::agent {

// Makes a spool's changes to its files, in order and away from the thread that reads the device, which a
// stalled disk would stop. A failure is logged, and no more.
class SpoolWriter {
 public:
  // Runs jobs one after another, on any thread, and none once the writer is gone.
  using Run = std::function<void(std::function<void()> job)>;

  SpoolWriter(Disk& disk, Run run) : disk_(disk), run_(std::move(run)) {}

  // A name other than the last begins that file afresh. `through` is one past the record's sequence number.
  void append(std::string name, Bytes record, wire::Sequence through);
  void empty(std::string name);
  void remove(std::string name);
  // Makes all that has been written durable. It blocks, and may be on any thread.
  void sync();

  // Whether a record before this sequence number still waits to be written.
  [[nodiscard]] bool is_behind(wire::Sequence end) const { return waiting_bytes_ > 0 && done_through_ < end; }
  [[nodiscard]] bool is_failing() const { return failing_; }

 private:
  void write(const std::string& name, ByteView record);

  Disk& disk_;
  Run run_;
  std::atomic<std::size_t> waiting_bytes_ = 0;
  std::atomic<wire::Sequence> done_through_ = 0;
  std::atomic<bool> failing_ = false;
  bool overflowing_ = false;

  // The jobs' own.
  std::string name_;
  std::shared_ptr<File> file_;
  std::uint64_t written_bytes_ = 0;
  Bytes unwritten_;  // Tried again with the file's next record, which may need a configuration in it.

  std::mutex unsynced_mutex_;
  std::vector<std::shared_ptr<File>> unsynced_;
  bool names_unsynced_ = false;
};

}  // namespace meridian::agent
