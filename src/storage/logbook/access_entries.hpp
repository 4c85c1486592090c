#pragma once

// The record of access as a volume of the logbook: one entry for each line of each node.

#include "logbook/book.hpp"
#include "node/access.hpp"

namespace meridian::logbook {

constexpr std::chrono::days access_kept_for{90};

struct RecordedAccess {
  std::string node;
  node::AccessLine line;
  MERIDIAN_FIELDS(node, line)
};

// Its name stands for all that can't change in a line, and a higher revision supersedes a lower one.
Entry entry_of(const RecordedAccess& recorded);
RecordedAccess access_in(const Entry& entry);  // Throws Malformed.

// Which entries a store takes, and for how long it keeps them.
class AccessRules {
 public:
  // A concentrator may be compromised. This is several times what it would write in 90 days.
  static constexpr std::size_t concentrators_lines_max = 50'000;

  // Throws Malformed unless it is the writer's own. No mark of lost lines reaches past `now`.
  void take(Instant now, const Entry& entry, const Identity& writer, Book& book);
  // A line goes once it is past its time, and the book has as many later days. So no wrong clock can take it
  // early, and no writer's false dates can.
  void expire(Instant now, Book& book);

 private:
  std::map<std::string, std::size_t> lines_;  // By node, as of the last expiry and what has been put since.
};

}  // namespace meridian::logbook
