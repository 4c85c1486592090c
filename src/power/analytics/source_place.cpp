#include "analytics/source_place.hpp"

#include "analytics/network_fit.hpp"

namespace meridian::analytics {
namespace {

constexpr std::size_t fitted_buses_max = 80;
// How far an injection that only follows the source is expected to swing, as a share of the place's.
constexpr double generator_follows = 0.3, load_follows = 0.15, junction_follows = 0.1;
// In misfit. A plant often lies behind a load, and looks the same from outside. Most sources are plants.
constexpr double load_handicap = 2, rival_within = 4;

// The place's buses, from the one at which the most swing comes out.
std::vector<BusIndex> buses_near_outlet(const Equipment& equipment, const GridTones& tones,
                                        const Places& places, BusIndex place) {
  std::vector<BusIndex> reached{std::ranges::max(places.buses_of(place), {}, [&](BusIndex bus) {
    float sum = 0;
    for (const grid::BranchEnd& end : places.ends_leaving(std::span(&bus, 1)))
      sum += std::abs(tones.active_pu[end.branch].phasor) + std::abs(tones.reactive_pu[end.branch].phasor);
    return sum;
  })};
  for (std::size_t next = 0; next < reached.size() && reached.size() < fitted_buses_max; ++next) {
    for (const grid::BranchEnd& end : equipment.topology.ends_at(reached[next])) {
      if (places.of(end.far_bus) == place && std::ranges::count(reached, end.far_bus) == 0)
        reached.push_back(end.far_bus);
    }
  }
  return reached;
}

// Each row is the swing of a bus's injection, by the decoupled power flow: MW from angles, or Mvar from
// magnitudes.
NetworkFit fit_injections(const Equipment& equipment, const Places& places, std::span<const BusIndex> buses,
                          const std::vector<Tone>& voltages, const std::vector<Tone>& flows,
                          double swing_pu) {
  std::vector<Complex> values(voltages.size() + 1, 1);  // The last carries the flows that are known.
  std::ranges::transform(voltages, values.begin(), &Tone::phasor);
  NetworkFit fit(std::move(values));
  for (int row = 0; row < std::ssize(buses); ++row) {
    const BusIndex bus = buses[row];
    const double weight = 1 / swing_pu /
                          (equipment.has_generator[bus]                  ? generator_follows
                           : equipment.network.buses[bus].zero_injection ? junction_follows
                                                                         : load_follows);
    for (const grid::BranchEnd& end : equipment.topology.ends_at(bus)) {
      if (places.of(end.far_bus) != places.of(bus)) {
        if (const Tone& flow = flows[end.branch]; flow.is_known())
          fit.add(row, equipment.bus_count(),
                  (end.end == grid::End::from ? weight : -weight) * Complex(flow.phasor));
        continue;
      }
      const double susceptance_pu = -(1.0 / equipment.network.branches[end.branch].impedance_pu).imag();
      fit.add(row, bus, weight * susceptance_pu);
      fit.add(row, end.far_bus, -weight * susceptance_pu);
    }
  }
  return fit;
}

}  // namespace

// The source is the bus whose injection, left free, lets all the others be calmest.
SourcePlace place_source(const Equipment& equipment, const GridTones& tones, const Places& places,
                         BusIndex place, double swing_pu) {
  const std::vector<BusIndex> buses = buses_near_outlet(equipment, tones, places, place);
  if (buses.size() == 1) return {place};
  const NetworkFit active =
      fit_injections(equipment, places, buses, tones.angles_rad, tones.active_pu, swing_pu);
  const NetworkFit reactive =
      fit_injections(equipment, places, buses, tones.log_magnitudes, tones.reactive_pu, swing_pu);
  std::vector<std::pair<double, BusIndex>> misfits;
  for (int row = 0; row < std::ssize(buses); ++row) {
    if (!equipment.network.buses[buses[row]].zero_injection)
      misfits.emplace_back(active.solve(row).misfit + reactive.solve(row).misfit, buses[row]);
  }
  if (misfits.empty()) return {buses.front(), true};
  const auto best = std::ranges::min(misfits, {}, [&](const auto& one) {
    return one.first + (equipment.has_generator[one.second] ? 0 : load_handicap);
  });
  std::ranges::sort(misfits);
  std::vector<BusIndex> rivals;
  for (const auto& [misfit, bus] : misfits) {
    if (misfit < best.first + rival_within && equipment.host_of(bus) != equipment.host_of(best.second))
      rivals.push_back(bus);
  }
  return {best.second, !rivals.empty(), rivals};
}

}  // namespace meridian::analytics
