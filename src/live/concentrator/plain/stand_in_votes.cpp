#include "concentrator/plain/stand_in_votes.hpp"

#include <algorithm>

namespace meridian::concentrator {

void StandInVotes::set(NodeId estimator, CellId cell, wire::FeedStandIn stand_in) {
  std::ranges::sort(stand_in.stations);
  ballots_[estimator] = {cell, std::move(stand_in.stations)};
}

std::optional<bool> StandInVotes::asks_for(StationId station, std::span<const CellId> cells,
                                           bool evicts) const {
  bool heard = false;
  int lead_in_all = 0;
  for (const CellId cell : cells) {
    int lead = 0;
    for (const auto& [estimator, ballot] : ballots_) {
      if (ballot.cell != cell) continue;
      heard = true;
      lead += std::ranges::equal_range(ballot.stations, station).size() > (evicts ? 1U : 0U) ? 1 : -1;
    }
    if (lead > 0 && !evicts) return true;
    lead_in_all += lead;
  }
  return heard ? std::optional(lead_in_all > 0) : std::nullopt;
}

}  // namespace meridian::concentrator
