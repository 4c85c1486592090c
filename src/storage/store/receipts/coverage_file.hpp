#pragma once

#include "base/disk.hpp"
#include "store/receipts/statement.hpp"

namespace meridian::store {

struct CoverageFile {
  Statement statement;
  std::vector<archive::WindowSpan> receipts;  // The windows that have one.
  std::uint64_t identity = 0;                 // Of the file itself.
  std::uint64_t log_salt = 0;  // The statement allows for every write in the log's files before that one.
  MERIDIAN_FIELDS(statement, receipts, identity, log_salt)
};

// Both block, and throw Error. What is loaded claims no more than the folder bears out, as it may be a
// backup. Unless it `must_read` the file, one that the disk fails to give counts as lost.
CoverageFile load_coverage(Disk& disk, const site::Site& site, NodeId self, bool must_read);
void save_coverage(Disk& disk, CoverageFile file);

// The store owes these windows' receipts again, in every shard.
void reopen(Statement& statement, const WindowSet& windows);

}  // namespace meridian::store
