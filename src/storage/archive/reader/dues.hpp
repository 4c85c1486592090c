#pragma once

#include "archive/reader/scan.hpp"
#include "archive/reader/schedule.hpp"
#include "archive/summaries/summary.hpp"

namespace meridian::archive {

// Goes through one station's time in order, and counts the frames that were due.
struct Dues {
  std::string name;
  Schedule schedule;                // By the latest frame's configuration; before the first, by stations.csv.
  std::vector<SlotRange> in_model;  // Nothing is due outside these.
  Slot counted_until = 0;           // At first, where the site began.
  std::int64_t due = 0;
  Slot longest_gap = 0;

  void begin_with(const Stretch& first, SlotRate rate);  // Before anything is passed.
  void pass(const Stretch& stretch, SlotRate rate);
  void pass_gap_until(Slot slot);
  void count_until(Slot slot);
};

// Where the site began, if that is within the range.
Slot first_slot_of_site(ArchiveReader& reader, SlotRange range);

// For each of the query's stations that a model of its span has.
std::map<StationId, Dues> dues_of(const site::Site& site, const Query& query, Slot site_began);

}  // namespace meridian::archive
