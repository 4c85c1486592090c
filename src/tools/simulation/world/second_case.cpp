#include "simulation/world/second_case.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "grid/topology.hpp"

namespace meridian::simulation {
namespace {

// The same two-port, listed from its other end.
grid::Branch turned_round(grid::Branch branch) {
  std::swap(branch.from, branch.to);
  std::swap(branch.from_shunt_pu, branch.to_shunt_pu);
  branch.impedance_pu *= branch.tap * branch.tap;
  branch.charging_pu /= branch.tap * branch.tap;
  branch.tap = 1 / branch.tap;
  branch.shift_rad = -branch.shift_rad;
  return branch;
}

// The snapshot with the model's order of buses.
grid::Network with_buses_as_in(const grid::Network& model, grid::Network snapshot) {
  if (snapshot.base_mva != model.base_mva)
    throw Error("its base is {} MVA, and the model's {}", snapshot.base_mva, model.base_mva);
  std::vector<grid::BusIndex> places(snapshot.buses.size(), -1);
  std::vector<grid::Bus> buses;
  const grid::Topology topology(snapshot);
  for (const grid::Bus& bus : model.buses) {
    const grid::BusIndex found = topology.find_bus(bus.number);
    if (found < 0) throw Error("it has no bus {}, so it is not of the model's grid", bus.number);
    places[found] = static_cast<grid::BusIndex>(buses.size());
    buses.push_back(snapshot.buses[found]);
  }
  if (const auto extra = std::ranges::find(places, -1); extra != places.end())
    throw Error("its bus {} is not in the model", snapshot.buses[extra - places.begin()].number);
  snapshot.buses = std::move(buses);
  for (grid::Branch& branch : snapshot.branches) {
    branch.from = places[branch.from];
    branch.to = places[branch.to];
  }
  for (grid::Generator& generator : snapshot.generators) generator.bus = places[generator.bus];
  return snapshot;
}

// For each of the model's branches, the snapshot's, listed from the same end. Circuit numbers only break
// ties, since MATPOWER's follow the order of the rows.
std::vector<std::optional<grid::Branch>> match_branches(const grid::Network& model,
                                                        const grid::Network& snapshot) {
  constexpr double same_impedance = 1e-3;  // As a share. Only its impedance tells a branch that has moved.
  struct Pair {
    std::tuple<bool, bool, double, bool> misfit;
    grid::BranchIndex own, other;
    grid::Branch branch;
  };
  std::vector<Pair> pairs;
  const grid::Topology topology(snapshot);
  for (grid::BranchIndex index = 0; index < std::ssize(model.branches); ++index) {
    const grid::Branch& own = model.branches[index];
    for (const grid::End end : {grid::End::from, grid::End::to}) {
      for (const grid::BranchEnd& found : topology.ends_at(bus_at(own, end))) {
        const grid::Branch& listed = snapshot.branches[found.branch];
        const grid::Branch other = found.end == end ? listed : turned_round(listed);
        const bool moved = other.from != own.from || other.to != own.to;
        const double gap = std::abs(other.impedance_pu / own.impedance_pu - 1.0);
        const bool differs = gap > same_impedance;
        if (!moved || !differs)
          pairs.push_back({{differs, moved, gap, other.circuit != own.circuit}, index, found.branch, other});
      }
    }
  }
  std::ranges::stable_sort(pairs, {}, &Pair::misfit);
  std::vector<std::optional<grid::Branch>> matches(model.branches.size());
  std::vector<bool> taken(snapshot.branches.size());
  for (const Pair& pair : pairs) {
    if (matches[pair.own] || taken[pair.other]) continue;
    matches[pair.own] = pair.branch;
    taken[pair.other] = true;
  }
  for (std::size_t index = 0; index < taken.size(); ++index) {
    const grid::Branch& branch = snapshot.branches[index];
    if (taken[index] || !branch.in_service) continue;
    throw Error("its branch {}-{} circuit {} is not in the model", model.buses[branch.from].number,
                model.buses[branch.to].number, branch.circuit);
  }
  return matches;
}

void take_branches(const grid::Network& snapshot, bool with_switching, SecondCase& result) {
  const auto matches = match_branches(result.network, snapshot);
  for (std::size_t index = 0; index < matches.size(); ++index) {
    grid::Branch& own = result.network.branches[index];
    grid::Branch other = matches[index].value_or(own);
    other.in_service = other.in_service && matches[index];
    result.switched_branches += other.in_service != own.in_service ? 1 : 0;
    result.moved_branches += other.from != own.from || other.to != own.to ? 1 : 0;
    if (!with_switching)
      std::tie(other.from, other.to, other.in_service) = std::tie(own.from, own.to, own.in_service);
    other.circuit = own.circuit;
    own = std::move(other);
  }
}

void take_injections(const grid::Network& snapshot, bool with_switching, SecondCase& result) {
  grid::Network& network = result.network;
  std::vector<bool> generates(network.buses.size());
  for (const grid::Generator& generator : snapshot.generators) {
    if (generator.in_service) generates[generator.bus] = true;
  }
  for (std::size_t index = 0; index < network.buses.size(); ++index) {
    grid::Bus& own = network.buses[index];
    const grid::Bus& other = snapshot.buses[index];
    own.shunt_pu = other.shunt_pu;
    own.voltage_pu = other.voltage_pu;
    if (own.zero_injection && (generates[index] || other.load_pu != Complex{})) {
      ++result.newly_loaded_buses;
      own.zero_injection = !with_switching;
    }
    if (own.zero_injection) continue;
    own.type = other.type;
    own.load_pu = other.load_pu;
  }
  network.generators = snapshot.generators;
  std::erase_if(network.generators, [&](const grid::Generator& generator) {
    return network.buses[generator.bus].zero_injection;
  });
}

}  // namespace

SecondCase match_case(const grid::Network& model, const grid::Network& snapshot, bool with_switching) {
  const grid::Network ordered = with_buses_as_in(model, snapshot);
  SecondCase result{model};
  take_branches(ordered, with_switching, result);
  take_injections(ordered, with_switching, result);
  return result;
}

}  // namespace meridian::simulation
