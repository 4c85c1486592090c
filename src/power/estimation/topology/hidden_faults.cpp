#include "estimation/topology/hidden_faults.hpp"

#include <algorithm>

#include "estimation/limits.hpp"

namespace meridian::estimation {
namespace {

// A machine that makes no power feeds a short circuit too, and so may whatever lies beyond a cell's rim.
Flags may_feed_faults(const Layout& layout) {
  Flags sources = layout.may_have_source;
  for (const grid::Generator& generator : layout.model->network.generators) sources[generator.bus] = 1;
  for (const grid::InjectionLimit& limit : layout.model->limits) {
    if (limit.p_max_mw > 0) sources[limit.bus] = 1;
  }
  return sources;
}

}  // namespace

// Tarjan's search for bridges, with all sources joined in one root.
std::vector<std::int32_t> spur_widths(const Layout& layout, solver::FlagsView joinable) {
  constexpr int root = 0;
  constexpr int unseen = -1;
  struct Visit {
    BusIndex bus, parent;
    int earliest;  // The first in `order` that it and the buses below it reach, other than by the parent.
    std::size_t next_end = 0;
  };
  Flags sources = may_feed_faults(layout);
  solver::for_each_flag(joinable, 1, [&](BusIndex bus) { sources[bus] = 1; });
  std::vector<int> order(layout.bus_count, unseen);
  std::vector<Visit> path;
  int seen = root;
  const auto enter = [&](BusIndex bus, BusIndex parent) {
    order[bus] = ++seen;
    path.push_back({bus, parent, sources[bus] != 0 ? root : seen});
  };

  std::vector<std::int32_t> widths(2 * layout.branches.size());
  const auto mark_spur = [&](BusIndex bus, BusIndex first) {
    const auto ends = layout.topology.ends_at(bus);
    const auto width = static_cast<std::int32_t>(std::ranges::count(ends, first, &grid::BranchEnd::far_bus));
    for (const grid::BranchEnd& end : ends) {
      if (end.far_bus == first) widths[2 * end.branch + static_cast<int>(end.end)] = width;
    }
  };
  for (BusIndex source = 0; source < layout.bus_count; ++source) {
    if (sources[source] != 0 && order[source] == unseen) enter(source, source);
    while (!path.empty()) {
      Visit& visit = path.back();
      if (const auto ends = layout.topology.ends_at(visit.bus); visit.next_end < ends.size()) {
        const BusIndex far_bus = ends[visit.next_end++].far_bus;
        if (order[far_bus] == unseen) {
          enter(far_bus, visit.bus);
        } else if (far_bus != visit.parent) {
          visit.earliest = std::min(visit.earliest, order[far_bus]);
        }
        continue;
      }
      const Visit done = visit;
      path.pop_back();
      if (path.empty()) break;
      if (done.earliest == order[done.bus]) mark_spur(done.parent, done.bus);
      path.back().earliest = std::min(path.back().earliest, done.earliest);
    }
  }
  return widths;
}

// What stands behind the near end may have been switched off, however far away, and no reading need show it.
// The far side then feeds a short circuit alone, and the near end reads as it would without one. Only a spur
// can't do that. There the near end has to send all that the fault draws, which is at least the voltage over
// the greatest resistance.
HiddenFault hidden_fault_on(const Layout& layout, std::span<const std::int32_t> spurs, Way way,
                            const Passage& passage) {
  double charging_pu = 0;
  bool has_line = false;
  for (const grid::BranchEnd& end : way) {
    charging_pu += std::sqrt(layout.branches[end.branch].charging_squared);
    has_line = has_line || !layout.branches[end.branch].transformer;
  }
  if (passage.is_read && !has_line) return HiddenFault::ruled_out;

  // Power that comes out of a spur shows a source that the model lacks.
  if ((passage.current_pu * std::conj(passage.voltage_pu)).real() <= -passage.current_error_pu)
    return HiddenFault::fed_from_afar;
  if (size_of(passage.current_pu) + passage.current_error_pu + charging_pu >=
      passage.lowest_voltage_pu / fault_resistance_max_pu)
    return HiddenFault::takes_all;
  const bool feeds_spur =
      spurs[2 * way.front().branch + static_cast<int>(way.front().end)] == std::ssize(way);
  return feeds_spur ? HiddenFault::ruled_out : HiddenFault::fed_from_afar;
}

}  // namespace meridian::estimation
