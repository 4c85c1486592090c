#pragma once

// What the probes of bench/scale/transit.py show of the network between stations and concentrators.

#include <filesystem>
#include <map>

#include "site/site.hpp"

namespace meridian::bench {

class Transits {
 public:
  Transits(const grid::Model& model, int parts);  // So many simulators share its stations.

  // What that machine of concentrators received. Throws Error.
  void read(const site::Site& site, const std::string& machine, const std::filesystem::path& file);

  // The earliest that a frame can have arrived, if packets between two machines keep their order: no sooner
  // than the quickest probe would have, nor before the last probe that was ahead of it.
  [[nodiscard]] Instant arrival(grid::StationIndex station, NodeId concentrator, Instant left) const;

 private:
  struct Probe {
    Instant left, arrived;
  };
  struct Way {
    std::vector<Probe> probes;  // In order of leaving.
    Duration least{};
  };

  int parts_;
  std::vector<int> part_of_;                                        // By station, from 0.
  std::map<NodeId, std::shared_ptr<const std::vector<Way>>> ways_;  // By concentrator, then part.
};

}  // namespace meridian::bench
