#include "rig/transits.hpp"

#include <algorithm>

#include "base/codec.hpp"
#include "base/disk.hpp"
#include "simulation/stations/fleet.hpp"

namespace meridian::bench {

Transits::Transits(const grid::Model& model, int parts) : parts_(parts), part_of_(model.stations.size()) {
  for (int part = 0; part < parts; ++part) {
    for (const grid::StationIndex station : simulation::stations_of_part(model, part + 1, parts))
      part_of_[station] = part;
  }
}

void Transits::read(const site::Site& site, const std::string& machine, const std::filesystem::path& file) {
  constexpr std::size_t entry_bytes = 20;
  const std::string bytes = read_file(file);
  const auto ways = std::make_shared<std::vector<Way>>(parts_);
  for (Reader entries(as_bytes(bytes)); entries.rest().size() >= entry_bytes;) {
    const Instant left{Duration{entries.read<std::int64_t>()}};
    const Instant arrived{Duration{entries.read<std::int64_t>()}};
    const auto part = entries.read<std::int32_t>();
    if (part < 1 || part > parts_)
      throw Error("{}: it has probes of part {}, of {}", file.string(), part, parts_);
    (*ways)[part - 1].probes.push_back({left, arrived});
  }
  for (Way& way : *ways) {
    if (way.probes.empty()) throw Error("{}: one part's probes are missing", file.string());
    std::ranges::sort(way.probes, {}, &Probe::left);
    const auto transit = [](const Probe& probe) { return probe.arrived - probe.left; };
    way.least = std::max<Duration>(transit(std::ranges::min(way.probes, {}, transit)), 0ms);
  }
  const std::size_t before = ways_.size();
  for (const NodeId id : site.nodes_with(Role::concentrator)) {
    if (site.find_node(id)->machine == machine) ways_[id] = ways;
  }
  if (ways_.size() == before) throw Error("{} is given twice, or is no machine with a concentrator", machine);
}

Instant Transits::arrival(grid::StationIndex station, NodeId concentrator, Instant left) const {
  const auto found = ways_.find(concentrator);
  if (found == ways_.end()) return left;
  const Way& way = (*found->second)[part_of_[station]];
  const auto behind = std::ranges::lower_bound(way.probes, left, {}, &Probe::left);
  return std::max(left + way.least, behind == way.probes.begin() ? left : std::prev(behind)->arrived);
}

}  // namespace meridian::bench
