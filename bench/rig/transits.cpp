#include "rig/transits.hpp"

#include <algorithm>

#include "base/codec.hpp"
#include "base/disk.hpp"

namespace meridian::bench {

void Transits::read(const site::Site& site, const std::string& machine, const std::filesystem::path& file) {
  constexpr std::size_t entry_bytes = 16;
  const std::string bytes = read_file(file);
  const auto way = std::make_shared<Way>();
  for (Reader entries(as_bytes(bytes)); entries.rest().size() >= entry_bytes;) {
    const Instant left{Duration{entries.read<std::int64_t>()}};
    way->probes.push_back({left, Instant{Duration{entries.read<std::int64_t>()}}});
  }
  if (way->probes.empty()) return;
  std::ranges::sort(way->probes, {}, &Probe::left);
  const auto transit = [](const Probe& probe) { return probe.arrived - probe.left; };
  way->least = std::max<Duration>(transit(std::ranges::min(way->probes, {}, transit)), 0ms);
  const std::size_t before = ways_.size();
  for (const NodeId id : site.nodes_with(Role::concentrator)) {
    if (site.find_node(id)->machine == machine) ways_[id] = way;
  }
  if (ways_.size() == before) throw Error("{} is given twice, or is no machine with a concentrator", machine);
}

Instant Transits::arrival(NodeId concentrator, Instant left) const {
  const auto found = ways_.find(concentrator);
  if (found == ways_.end()) return left;
  const Way& way = *found->second;
  const auto behind = std::ranges::lower_bound(way.probes, left, {}, &Probe::left);
  if (bound_ == Bound::latest && behind != way.probes.end())
    return std::max(left + way.least, behind->arrived);
  return std::max(left + way.least, behind == way.probes.begin() ? left : std::prev(behind)->arrived);
}

}  // namespace meridian::bench
