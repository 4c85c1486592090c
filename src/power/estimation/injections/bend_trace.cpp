#include "estimation/injections/bend_trace.hpp"

#include <algorithm>
#include <bit>

#include "estimation/limits.hpp"

namespace meridian::estimation {
namespace {

// journal/injection-limits.md has what each of these was weighed against.
constexpr double bent_pu = 0.007;
constexpr double bent_score = 6;
constexpr int absurd_hops = 2;
// The log of the odds that a bus is bent, before its own fit is heard. Each line further away takes 1 off.
constexpr int odds_at_the_bend = 3;
constexpr double unlike_pu = 0.003;  // A sigma: how far bent buses are from their mean.
// Buses in the first fit, and more for each absurd injection.
constexpr std::size_t region_min = 200;
constexpr std::size_t region_per_excess = 12;

using Bends = std::vector<BendFit::Bend>;

std::vector<BusIndex> find_surely_bent(const Layout& layout, const Bends& bends, const Flags& near_absurd) {
  Flags taken(layout.bus_count);
  std::vector<BusIndex> buses;
  const auto take = [&](BusIndex bus) {
    const BendFit::Bend& bend = bends[bus];
    if (std::norm(bend.share) > std::max(square(bent_pu), bent_score * bend.variance) &&
        std::exchange(taken[bus], 1) == 0)
      buses.push_back(bus);
  };
  solver::for_each_set(std::as_bytes(std::span(near_absurd)), take);
  for (std::size_t next = 0; next < buses.size(); ++next)
    std::ranges::for_each(layout.neighbours_of[buses[next]], take);
  return buses;
}

}  // namespace

std::vector<Bent> trace_bend(const Layout& layout, BendFit& fit, const BendFit::Evidence& evidence,
                             std::span<const BusIndex> absurd) {
  Flags reached;
  mark_around(layout, {absurd.begin(), absurd.end()}, absurd_hops, reached);
  Bends bends;
  std::vector<BusIndex> ring;
  // Inside a large bend no injection is absurd, so it may run on beyond the region that was fitted.
  for (std::size_t size = region_min + region_per_excess * absurd.size();; size *= 4) {
    bends = fit.fit(evidence, absurd, size);
    ring = find_surely_bent(layout, bends, reached);
    if (std::ranges::none_of(ring, [&](BusIndex bus) { return bends[bus].is_at_rim; })) break;
  }
  std::vector<Bent> verdicts(layout.bus_count, Bent::no);
  if (ring.empty()) return verdicts;

  Complex mean;
  for (const BusIndex bus : ring) mean += bends[bus].share / static_cast<double>(ring.size());
  // Where gaps hide part of the rim, the fit may push an honest pocket the other way. If that is a second
  // bend, its own excesses remain once the first is out.
  std::erase_if(ring, [&](BusIndex bus) {
    return reached[bus] == 0 && (bends[bus].share * std::conj(mean)).real() < 0;
  });
  for (const BusIndex bus : ring) verdicts[bus] = Bent::surely;
  // A smaller bend does little harm, and no fit could rule it out.
  mean = std::max(std::abs(mean), checked_shift_max_pu) * direction_of(mean);
  // A few bent buses are no sign of a plot that reaches far: each doubling adds a line.
  const int hops_max = static_cast<int>(std::bit_width(ring.size()));
  ring.insert(ring.end(), absurd.begin(), absurd.end());
  const std::vector<grid::Bus>& buses = layout.model->network.buses;
  reached.assign(layout.bus_count, 0);
  for (int hops = 0; hops <= hops_max; ++hops) {
    std::vector<BusIndex> here = std::exchange(ring, {});
    for (std::size_t next = 0; next < here.size(); ++next) {
      const BusIndex bus = here[next];
      const auto& [share, variance, is_fitted, is_at_rim] = bends[bus];
      if (!is_fitted || std::exchange(reached[bus], 1) != 0) continue;
      const int odds = odds_at_the_bend - hops;
      // NaN, where the fit has nothing to say, fails.
      if (odds + (std::norm(share) - std::norm(share - mean)) / (variance + square(unlike_pu)) > 0)
        verdicts[bus] = std::max(verdicts[bus], Bent::likely);
      // A station lies as a whole, so the buses of its substation are all equally far.
      for (const BusIndex neighbour : layout.neighbours_of[bus])
        (buses[neighbour].substation == buses[bus].substation ? here : ring).push_back(neighbour);
    }
  }
  return verdicts;
}

}  // namespace meridian::estimation
