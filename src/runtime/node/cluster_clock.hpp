#pragma once

#include <map>

#include "base/identity.hpp"
#include "node/stations_time.hpp"

namespace meridian::node {

// The cluster's time: this machine's clock, unless three of the five estimators' clocks are provably all
// ahead of it or all behind it; then it goes as far as three do. Other clocks are remembered against the
// steady clock, so a step of this machine's own is seen through at once.
//
// Most estimators' clocks can step together, and what is decided or skipped in a false future can't be taken
// back. So while the stations bear the cluster's time out, an estimator doesn't believe a machine clock that
// is far from it, and counts on by its steady clock. It believes it again once the stations say that the time
// may lie on that side, as after a start with wrong clocks, or a suspension that the steady clock missed.
class ClusterClock {
 public:
  // An estimator read `its_clock` between two readings of our steady clock.
  void observe(NodeId estimator, Duration asked, Instant its_clock, Duration answered);
  // For an estimator, a few times a second: the same for its own machine's clock.
  void observe_own(NodeId self, Duration before, Instant machine_clock, Duration after);
  void note(StationsTime stations);

  // The machine's clock, if that can be believed.
  [[nodiscard]] Instant own(Instant machine_clock, Duration steady) const;
  [[nodiscard]] Instant now(Instant machine_clock, Duration steady) const;

 private:
  // Where (its clock - our steady clock) must lie.
  struct Range {
    Duration low{}, high{};
    Duration as_of{};

    [[nodiscard]] Range aged(Duration steady) const;
  };

  void forget_the_silent();

  std::map<NodeId, Range> ranges_;
  Instant zero_;  // The cluster's time at which the steady clock read zero, as of the last observe_own.
  StationsTime stations_;
  bool refuses_earlier_ = false,
       refuses_later_ = false;  // A machine clock, by more than the stations' doubt.
};

}  // namespace meridian::node
