#pragma once

#include "base/disk.hpp"
#include "logbook/entry.hpp"
#include "node/thread_worker.hpp"

namespace meridian::alarms {

// Keeps the events that wait for the stores on a gateway's disk, where releases 0.4 and 0.5 kept theirs too.
class OutboxFile {
 public:
  using Entries = std::vector<logbook::Entry>;

  // What an earlier life left. Nothing if it can't be read. It blocks.
  static std::optional<Entries> read(Disk& disk);

  // A file that hasn't been read is never replaced. It is tried again, and `on_read` then gets what it had.
  OutboxFile(net::Loop& loop, Disk& disk, bool is_read, std::function<void(Entries)> on_read);
  OutboxFile(const OutboxFile&) = delete;
  OutboxFile& operator=(const OutboxFile&) = delete;
  ~OutboxFile();

  void keep(Entries entries);  // In place of all others.

 private:
  void begin_job();
  [[nodiscard]] bool write(const Entries& entries) const;

  Disk& disk_;
  bool is_read_;
  std::function<void(Entries)> on_read_;
  std::shared_ptr<const Entries> unwritten_;
  bool is_busy_ = false;
  net::Timer timer_;
  node::ThreadWorker worker_;
};

}  // namespace meridian::alarms
