#pragma once

// New items are appended to a log and synced, many at a time, before they are acknowledged. Once all its
// items have been sealed, a log file is written over, or else removed: a sync of space that a file already
// has needs no fresh pages and no write of metadata.

#include "node/node.hpp"
#include "store/write/open_blocks.hpp"

namespace meridian::store {

struct LogFile {
  LogNumber number = 0;
  // Seeds its checksums. Frames are chosen by outsiders, who could otherwise hide a sound-looking group in
  // one, for recovery to find when it searches past damage. It also voids what a reused file held before.
  std::uint64_t salt = 0;
  std::uint64_t bytes = 0;
  bool reusable = false;

  [[nodiscard]] std::string name() const;
};

struct RecoveredLog {
  std::vector<LogFile> files;
  std::map<BlockKey, archive::Block> blocks;
  std::map<Window, LogNumber> last_log;  // That has anything of the window.
  std::string failure;                   // Why one of the files couldn't be read, if so.

  // The windows that were last written to before the file with this salt began. None if there is no such
  // file.
  [[nodiscard]] WindowSet windows_before(std::uint64_t salt) const;
};

// Blocks. It passes over whatever is torn, damaged or unusable: every start catches up from other stores
// anyway.
RecoveredLog recover_log(Disk& disk);

class WriteLog {
 public:
  // Called once for each `commit`, in order.
  using OnCommitted = std::function<void(Instant now, bool synced)>;

  explicit WriteLog(node::Host& host);

  void adopt(const std::vector<LogFile>& files);

  void append(Stream stream, const archive::Item& item);
  void append(BlockKey key, const archive::Configuration& configuration);
  // No later than the file that the next item goes to.
  [[nodiscard]] std::uint64_t salt() const { return current_.salt; }
  [[nodiscard]] LogNumber number() const { return current_.number; }
  [[nodiscard]] std::size_t uncommitted_bytes() const { return group_.size(); }

  // One at a time. After a failure that file is never written again.
  void commit(Instant now, OnCommitted done);
  [[nodiscard]] bool is_committing() const { return committing_.has_value(); }
  [[nodiscard]] bool is_hung(Instant now) const { return committing_ && commit_due_.passed(now); }
  void discard_uncommitted() { group_.clear(); }

  // Gives up the files before `oldest_needed`, and returns the names of those to remove.
  std::vector<std::string> release(Instant now, LogNumber oldest_needed, bool keep_spares);
  [[nodiscard]] std::uint64_t bytes() const;

 private:
  struct Appender;

  Writer begin_entry();
  void start_next_file();
  LogFile make_spare(const LogFile& file);

  node::Host& host_;
  node::Worker& worker_;
  std::shared_ptr<Appender> appender_;  // Used only on the worker.
  Bytes group_;
  std::deque<LogFile> finished_;
  std::deque<std::pair<LogFile, archive::Deadline>> spare_;
  LogFile current_;
  std::uint64_t current_end_ = 0;
  archive::Deadline current_until_;
  std::optional<LogNumber> committing_;
  archive::Deadline commit_due_;
};

}  // namespace meridian::store
