#include "cases/snapshot.hpp"

#include "grid/restructured.hpp"

namespace meridian::cases {
namespace {

// A coupler has no impedance, so the buses that it joins must be one in a power flow.
void join_coupled_buses(const grid::Structure& structure, Snapshot& snapshot) {
  grid::Network& network = snapshot.model.network;
  grid::DisjointSets sets(network.buses.size());
  for (const auto* pairs : {&structure.merged, &structure.said_joined}) {
    for (const auto [first, second] : *pairs) {
      sets.join(first, second);
      snapshot.is_rearranged[first] = snapshot.is_rearranged[second] = true;
    }
  }
  for (grid::BusIndex bus = 0; bus < std::ssize(network.buses); ++bus) {
    if (snapshot.joined_to.emplace_back(sets.find(bus)) == bus) continue;
    grid::Bus &own = network.buses[bus], &head = network.buses[sets.find(bus)];
    head.load_pu += std::exchange(own.load_pu, {});
    head.shunt_pu += std::exchange(own.shunt_pu, {});
    head.zero_injection &= own.zero_injection;
  }
  for (grid::Generator& generator : network.generators) generator.bus = sets.find(generator.bus);
  for (grid::Branch& branch : network.branches) {
    if (sets.find(branch.from) == sets.find(branch.to)) {
      branch.in_service = false;
      continue;
    }
    branch.from = sets.find(branch.from);
    branch.to = sets.find(branch.to);
  }
  for (grid::Channel& channel : snapshot.model.channels) channel.bus = sets.find(channel.bus);
}

}  // namespace

grid::Branch Snapshot::branch_as_set(grid::BranchIndex branch) const {
  const Complex move = tap_moves[branch];
  const grid::Branch& reported = model.network.branches[branch];
  return move == 1.0 || std::isnan(move.real()) ? reported : grid::with_inner_voltage(reported, move, 1);
}

std::vector<grid::BusIndex> Snapshot::dark_buses() const {
  std::vector<bool> is_connected(buses.size());
  for (const grid::Branch& branch : model.network.branches) {
    if (branch.in_service) is_connected[branch.from] = is_connected[branch.to] = true;
  }
  std::vector<grid::BusIndex> dark;
  for (grid::BusIndex bus = 0; bus < std::ssize(buses); ++bus) {
    if (is_connected[bus] && !has_value(bus) && !buses[bus].dead) dark.push_back(bus);
  }
  return dark;
}

Snapshot blank_snapshot(const grid::ModelPtr& whole, Instant time, const grid::Structure& structure) {
  Snapshot snapshot{time, whole, grid::restructured(*whole, structure)};
  grid::Network& network = snapshot.model.network;
  network.branches.resize(whole->network.branches.size());  // Without the ties.
  snapshot.buses.resize(network.buses.size());
  snapshot.is_rearranged.resize(network.buses.size());
  for (const grid::Structure::Move& move : structure.moves)
    snapshot.is_rearranged[move.from] = snapshot.is_rearranged[move.to] = true;
  join_coupled_buses(structure, snapshot);
  snapshot.tap_moves.assign(network.branches.size(), 1);
  for (const grid::TapChanger& changer : whole->tap_changers) snapshot.tap_moves[changer.branch] = no_value;
  snapshot.is_used.assign(whole->channels.size(), true);
  return snapshot;
}

Snapshot snapshot_of(const grid::ModelPtr& whole, Instant time, const estimation::State& state) {
  using estimation::Reason, estimation::Subject;
  Snapshot snapshot = blank_snapshot(whole, time);
  snapshot.buses = state.buses;
  std::vector<grid::Branch>& branches = snapshot.model.network.branches;
  for (std::size_t row = 0; const grid::TapChanger& changer : whole->tap_changers) {
    snapshot.tap_moves[changer.branch] =
        state.inner_voltages_pu.empty()
            ? 1
            : state.buses[branches[changer.branch].from].voltage_pu / state.inner_voltages_pu[row++];
  }
  for (const estimation::Finding& finding : state.findings) {
    if (finding.subject == Subject::branch) {
      if (finding.reason == Reason::branch_open) branches[finding.index].in_service = false;
      if (finding.reason == Reason::branch_closed) branches[finding.index].in_service = true;
    }
    if (finding.verdict == estimation::Verdict::flagged) continue;
    if (finding.subject == Subject::channel) snapshot.is_used[finding.index] = false;
    if (finding.subject != Subject::station) continue;
    const grid::Station& station = whole->stations[finding.index];
    std::fill_n(snapshot.is_used.begin() + station.first_channel, station.channel_count, false);
  }
  return snapshot;
}

}  // namespace meridian::cases
