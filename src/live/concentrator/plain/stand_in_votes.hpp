#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "wire/frame_feed.hpp"

namespace meridian::concentrator {

// What the estimators ask of this concentrator. Each speaks only of its own cell's devices, so only the cells
// that use a device have a vote on it.
class StandInVotes {
 public:
  void set(NodeId estimator, CellId cell, wire::FeedStandIn stand_in);
  void forget(NodeId estimator) { ballots_.erase(estimator); }

  // Whether to read the device. Nothing if no estimator of its `cells` is heard. One cell's majority is
  // enough, but not where reading it `evicts` a concentrator that other cells may be hearing: that takes most
  // of all their estimators.
  [[nodiscard]] std::optional<bool> asks_for(StationId station, std::span<const CellId> cells,
                                             bool evicts) const;

 private:
  struct Ballot {
    CellId cell = 0;
    std::vector<StationId> stations;  // Sorted.
  };

  std::map<NodeId, Ballot> ballots_;
};

}  // namespace meridian::concentrator
