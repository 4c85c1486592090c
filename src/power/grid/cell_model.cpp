#include "grid/cell_model.hpp"

#include "grid/power_flow.hpp"
#include "grid/topology.hpp"

namespace meridian::grid {
namespace {

bool touches(const Branch& branch, const std::vector<bool>& inside) {
  return inside[branch.from] || inside[branch.to];
}

// Copies the rows that `keeps`, and returns where they were.
template <class Row>
std::vector<std::int32_t> copy_rows(const std::vector<Row>& from, std::vector<Row>& to, auto&& keeps) {
  std::vector<std::int32_t> positions;
  for (std::int32_t index = 0; index < std::ssize(from); ++index) {
    if (!keeps(from[index], index)) continue;
    to.push_back(from[index]);
    positions.push_back(index);
  }
  return positions;
}

// The rest of the grid feeds each bus of the rim with what the case has flowing there. Without that, a
// region whose generators are all beyond the rim would pass for dead.
void stand_in_for_the_rest(Network& network, const std::vector<BusIndex>& rim) {
  std::vector<Complex> voltages_pu;
  voltages_pu.reserve(network.buses.size());
  for (const Bus& bus : network.buses) voltages_pu.push_back(bus.voltage_pu);
  const std::vector<Complex> injections_pu = injections_at(network, voltages_pu);
  for (const BusIndex index : rim) {
    Bus& bus = network.buses[index];
    bus.zero_injection = false;
    network.generators.push_back({.bus = index, .power_pu = injections_pu[index] + bus.load_pu});
  }
}

Network cut_out(const Network& whole, const std::vector<bool>& inside, CellPart& part) {
  Network network{.base_mva = whole.base_mva, .nominal_hz = whole.nominal_hz};
  part.branches = copy_rows(whole.branches, network.branches,
                            [&](const Branch& branch, BranchIndex) { return touches(branch, inside); });
  std::vector<bool> present = inside;
  for (const Branch& branch : network.branches) present[branch.from] = present[branch.to] = true;
  part.buses =
      copy_rows(whole.buses, network.buses, [&](const Bus&, BusIndex bus) { return bool{present[bus]}; });
  copy_rows(whole.generators, network.generators,
            [&](const Generator& generator, std::int32_t) { return inside[generator.bus]; });
  std::vector<BusIndex> rim;
  for (BusIndex bus = 0; bus < std::ssize(network.buses); ++bus) {
    network.buses[bus].cell = 1;
    if (!inside[part.buses[bus]]) rim.push_back(bus);
  }
  for (Branch& branch : network.branches) {
    branch.from = position_in(part.buses, branch.from);
    branch.to = position_in(part.buses, branch.to);
  }
  for (Generator& generator : network.generators) generator.bus = position_in(part.buses, generator.bus);
  renumber_substations(network);
  stand_in_for_the_rest(network, rim);
  return network;
}

}  // namespace

std::vector<TapChanger> tap_changers_on(const std::vector<BranchIndex>& branches,
                                        std::vector<TapChanger> whole) {
  for (TapChanger& changer : whole) changer.branch = position_in(branches, changer.branch);
  std::erase_if(whole, [](const TapChanger& changer) { return changer.branch < 0; });
  return whole;
}

std::vector<bool> interior_of(const Network& network, const Topology& topology, CellId cell) {
  const std::vector<Bus>& buses = network.buses;
  std::vector<bool> inside(buses.size());
  std::vector<BusIndex> reached;
  const auto reach = [&](BusIndex bus) {
    if (!inside[bus]) reached.push_back(bus);
    inside[bus] = true;
  };
  for (BusIndex bus = 0; bus < std::ssize(buses); ++bus) {
    if (buses[bus].cell == cell) reach(bus);
  }
  std::size_t next = 0;
  for (int depth = 0; depth < halo_depth; ++depth) {
    for (const std::size_t end = reached.size(); next < end; ++next) {
      for (const BranchEnd& branch : topology.ends_at(reached[next])) reach(branch.far_bus);
    }
  }
  std::vector<bool> has_substation(buses.size());
  for (const BusIndex bus : reached) has_substation[buses[bus].substation] = true;
  for (std::size_t bus = 0; bus < buses.size(); ++bus) inside[bus] = has_substation[buses[bus].substation];
  return inside;
}

void note_cells_of_stations(Model& model) {
  for (Station& station : model.stations) station.cells.clear();
  if (model.cells.count() == 1) return;
  const Topology topology(model.network);
  for (CellId cell = 1; cell <= model.cells.count(); ++cell) {
    const std::vector<bool> inside = interior_of(model.network, topology, cell);
    const auto use = [&](StationIndex station) {
      std::vector<CellId>& cells = model.stations[station].cells;
      if (cells.empty() || cells.back() != cell) cells.push_back(cell);
    };
    for (const Channel& channel : model.channels) {
      if (inside[channel.bus]) use(channel.station);
    }
    for (const Breaker& breaker : model.breakers) {
      if (inside[bus_at(model.network.branches[breaker.branch], breaker.end)]) use(breaker.station);
    }
  }
  // One that measures nothing is still named when it is missing.
  for (Station& station : model.stations) {
    if (station.cells.empty()) station.cells = {1};
  }
}

ModelPtr make_cell_model(const ModelPtr& whole, CellId cell) {
  if (cell < 1 || cell > whole->cells.count()) throw Error("the model has no cell {}", cell);
  if (whole->cells.count() == 1) return whole;
  const std::vector<bool> inside = interior_of(whole->network, Topology(whole->network), cell);
  const auto part = std::make_shared<CellPart>(CellPart{.whole = whole, .cell = cell});
  Model model{.network = cut_out(whole->network, inside, *part), .part = part};
  part->stations = copy_rows(whole->stations, model.stations, [&](const Station& station, StationIndex) {
    return std::ranges::binary_search(station.cells, cell);
  });
  part->channels = copy_rows(whole->channels, model.channels,
                             [&](const Channel& channel, ChannelIndex) { return inside[channel.bus]; });
  part->breakers = copy_rows(whole->breakers, model.breakers, [&](const Breaker& breaker, BreakerIndex) {
    return inside[bus_at(whole->network.branches[breaker.branch], breaker.end)];
  });
  for (Channel& channel : model.channels) {
    channel.station = position_in(part->stations, channel.station);
    channel.bus = position_in(part->buses, channel.bus);
    channel.branch = position_in(part->branches, channel.branch);
  }
  for (Breaker& breaker : model.breakers) {
    breaker.station = position_in(part->stations, breaker.station);
    breaker.branch = position_in(part->branches, breaker.branch);
  }
  copy_rows(whole->limits, model.limits,
            [&](const InjectionLimit& limit, std::int32_t) { return inside[limit.bus]; });
  for (InjectionLimit& limit : model.limits) limit.bus = position_in(part->buses, limit.bus);
  for (BusIndex bus = 0; bus < std::ssize(part->buses); ++bus) {
    if (!inside[part->buses[bus]]) model.limits.push_back(InjectionLimit::none(bus));
  }
  std::ranges::sort(model.limits, {}, &InjectionLimit::bus);
  for (const BusIndex bus : whole->cells.buses_of(cell))
    part->published.push_back(position_in(part->buses, bus));
  return seal(std::move(model));
}

}  // namespace meridian::grid
