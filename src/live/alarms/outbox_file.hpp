#pragma once

#include "base/disk.hpp"
#include "logbook/mirror.hpp"
#include "node/thread_worker.hpp"

namespace meridian::alarms {

// What an OutboxFile left on this disk. It blocks.
std::vector<logbook::Entry> read_outbox(Disk& disk);

// Keeps a mirror's unsaved entries on the gateway's disk, so that they outlast a restart while the stores are
// away. It writes nothing while the stores are prompt.
class OutboxFile {
 public:
  OutboxFile(net::Loop& loop, Disk& disk, logbook::Mirror& mirror, std::span<const logbook::Entry> left);
  OutboxFile(const OutboxFile&) = delete;
  OutboxFile& operator=(const OutboxFile&) = delete;
  ~OutboxFile();

 private:
  // A mirror's last put and its count of unsaved entries. Between puts, entries only leave.
  using Version = std::pair<std::uint64_t, std::size_t>;

  bool has_read_file();  // It tries again, if that is due.
  void poll();
  void write(std::span<const logbook::Entry> entries, Version version);

  Disk& disk_;
  logbook::Mirror& mirror_;
  std::optional<Duration> read_at_;  // By the steady clock, until the file is known to have been read.
  std::uint64_t put_at_last_poll_ = 0;
  bool is_writing_ = false;
  Version written_;  // These two are the worker's while it writes.
  bool has_failed_ = false;
  std::optional<node::ThreadWorker> worker_;
  net::Timer timer_;
};

}  // namespace meridian::alarms
