#pragma once

// What the probes of bench/scale/transit.py show of the network from one stations' machine to the
// concentrators.

#include <filesystem>
#include <map>

#include "site/site.hpp"

namespace meridian::bench {

class Transits {
 public:
  enum class Bound { earliest, latest };

  explicit Transits(Bound bound = Bound::earliest) : bound_(bound) {}

  // The probes that reached that machine of concentrators. Throws Error.
  void read(const site::Site& site, const std::string& machine, const std::filesystem::path& file);

  // If packets between two machines keep their order, a frame arrives between the probes ahead of it and
  // behind it, and no sooner than the quickest would have. Without probes it arrives as it leaves.
  [[nodiscard]] Instant arrival(NodeId concentrator, Instant left) const;

 private:
  struct Probe {
    Instant left, arrived;
  };
  struct Way {
    std::vector<Probe> probes;  // In order of leaving.
    Duration least{};
  };

  Bound bound_;
  std::map<NodeId, std::shared_ptr<const Way>> ways_;  // By concentrator.
};

}  // namespace meridian::bench
