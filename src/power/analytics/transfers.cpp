#include "analytics/transfers.hpp"

namespace meridian::analytics {

// A maximum flow, by shortest augmenting paths. It passes over thin ones, which bounds their number.
bool could_transfer(const Equipment& equipment, const Column& changes_pu, std::span<const BusIndex> buses,
                    std::map<BusIndex, float> wanted_pu, float power_pu) {
  constexpr float paths_max = 50;
  const float least_pu = power_pu / paths_max;
  Column sent_pu(changes_pu.size());  // Into each from end.
  const auto sign_of = [](const grid::BranchEnd& end) { return end.end == grid::End::from ? 1.0F : -1.0F; };
  const auto room_on = [&](const grid::BranchEnd& end) {
    return std::fmin(std::abs(changes_pu[end.branch]), INFINITY) - sign_of(end) * sent_pu[end.branch];
  };
  struct Hop {
    BusIndex bus = 0;
    float room_pu = INFINITY;  // Of the whole path so far.
    int previous = -1;
    grid::BranchEnd end;
  };
  while (power_pu > 0) {
    std::vector<Hop> hops;
    std::vector<bool> seen(equipment.bus_count());
    for (const BusIndex bus : buses) seen[hops.emplace_back(Hop{bus}).bus] = true;
    int last = 0;
    for (; last < std::ssize(hops); ++last) {
      const Hop hop = hops[last];
      if (wanted_pu.contains(hop.bus) && wanted_pu[hop.bus] > least_pu) break;
      for (const grid::BranchEnd& end : equipment.topology.ends_at(hop.bus)) {
        if (seen[end.far_bus] || room_on(end) <= least_pu) continue;
        seen[end.far_bus] = true;
        hops.push_back({end.far_bus, std::min(hop.room_pu, room_on(end)), last, end});
      }
    }
    if (last == std::ssize(hops)) return false;
    const float more_pu = std::min(hops[last].room_pu, wanted_pu[hops[last].bus]);
    wanted_pu[hops[last].bus] -= more_pu;
    power_pu -= more_pu;
    for (; hops[last].previous >= 0; last = hops[last].previous)
      sent_pu[hops[last].end.branch] += sign_of(hops[last].end) * more_pu;
  }
  return true;
}

}  // namespace meridian::analytics
