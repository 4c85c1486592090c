#pragma once

// What the probes of bench/scale/transit.py show of the network from one stations' machine to the
// concentrators.

#include <filesystem>
#include <map>

#include "site/site.hpp"

namespace meridian::bench {

class Transits {
 public:
  // The probes that reached that machine of concentrators. Throws Error.
  void read(const site::Site& site, const std::string& machine, const std::filesystem::path& file);

  // The earliest that a frame can have arrived, if packets between two machines keep their order: no sooner
  // than the quickest probe would have, nor before the last probe that was ahead of it. Without probes it
  // arrives as it leaves, so a missing probe never excuses an estimate.
  [[nodiscard]] Instant arrival(NodeId concentrator, Instant left) const;

 private:
  struct Probe {
    Instant left, arrived;
  };
  struct Way {
    std::vector<Probe> probes;  // In order of leaving.
    Duration least{};
  };

  std::map<NodeId, std::shared_ptr<const Way>> ways_;  // By concentrator.
};

}  // namespace meridian::bench
