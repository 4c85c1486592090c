#pragma once

#include "agreement/past_votes.hpp"
#include "archive/cover.hpp"
#include "base/disk.hpp"

namespace meridian::estimator {

struct OrderlyStop {
  std::uint64_t boot = 0;
  Slot horizon = 0;                           // That life voted on no later slot.
  Slot claimed = 0;                           // The highest horizon that anyone can have heard from it.
  std::vector<agreement::LastVotes> votes{};  // Of the last few lives, back to one that had no such stop.
  MERIDIAN_FIELDS(boot, horizon, claimed, votes)
};

// The file `covers`: what a life leaves to the next. All of it stays true however old the file is, except
// that the stop may not be the last.
struct CoversFile {
  // A file of the spool that the cover rests on.
  struct Sheet {
    std::string name;
    std::uint32_t entries = 0;
    archive::SlotSpan slots;
    MERIDIAN_FIELDS(name, entries, slots)
  };

  archive::Cover::Spans cover;  // Whatever this seat has helped to decide there is saved, or in `sheets`.
  std::vector<Sheet> sheets{};
  std::optional<OrderlyStop> stop{};
  std::vector<Slot> horizons_heard{};  // The last from each seat.
  MERIDIAN_FIELDS(cover, sheets, stop, horizons_heard)
};

struct CoversFound {
  CoversFile file;
  bool is_missing = false;
  // Releases 0.3 to 0.5 noted only what a disk didn't cover, so the ledger must show where the cover ends.
  bool is_open_ended = false;
};

// Both block. A file that is damaged or can't be read covers nothing. Writing throws DiskError.
CoversFound read_covers(Disk& disk);
void write_covers(Disk& disk, const CoversFile& file);

}  // namespace meridian::estimator
