#pragma once

#include "estimation/readings.hpp"
#include "estimation/topology/branch_memory.hpp"
#include "site/site.hpp"
#include "wire/estimate_record.hpp"

namespace meridian::estimator {

// Both build models, which is too slow for a replica's own thread. `site` may be a cell's view.

struct ArchivedMemory {
  std::vector<estimation::BranchMemory::Name> branches;
  std::vector<estimation::ChannelName> disputes;
};

// What these estimates remembered: each names all that its solver did. Only the last second of each cell's
// counts, as older ones may remember what has ended since.
ArchivedMemory memory_in(const site::Site& site, std::vector<wire::EstimateRecord> records);

// The slots after `after` at which a model gives the cell branches that others had, each with those cells.
std::map<Slot, std::vector<CellId>> gains_of_cell(const site::Site& site, CellId cell, Slot after);

}  // namespace meridian::estimator
