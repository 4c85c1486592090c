#pragma once

#include <map>

#include "base/identity.hpp"
#include "base/time.hpp"

namespace meridian::node {

// The cluster's time: this machine's clock, unless three of the five estimators' clocks are provably all
// ahead of it or all behind it; then it goes as far as three do. Other clocks are remembered against the
// steady clock, so a step of this machine's own is seen through at once.
class ClusterClock {
 public:
  // An estimator read `its_clock` between two readings of our steady clock.
  void observe(NodeId estimator, Duration asked, Instant its_clock, Duration answered);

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
};

}  // namespace meridian::node
