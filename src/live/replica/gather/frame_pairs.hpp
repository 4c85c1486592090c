#pragma once

#include <unordered_map>

#include "replica/gather/proof_checker.hpp"

namespace meridian::estimator {

// One slot's signed frames, each until both it and its predecessor are proved. Either may come first, and by
// either path. So a concentrator that withholds a predecessor does no more harm than by withholding the
// frame.
class FramePairs {
 public:
  // What a new frame has brought about.
  struct Progress {
    std::optional<std::pair<SignedFrame, SignedFrame>> pair;  // The slot's frame, and its predecessor.
    std::vector<SignedFrame> to_check;  // Predecessors that only their own signatures can prove.
  };

  // One whose proof has held.
  Progress add_proved(SignedFrame frame);
  // A predecessor from a station that chains. The signature of the slot's frame covers its hash.
  Progress add_chained(SignedFrame predecessor);

 private:
  struct Station {
    std::optional<SignedFrame> frame;
    std::vector<SignedFrame> proved, chained;  // Predecessors.
  };

  Progress match(grid::StationIndex station);

  std::unordered_map<grid::StationIndex, Station> stations_;
};

}  // namespace meridian::estimator
