#include "estimation/switching/yards.hpp"

#include "estimation/topology/branch_states.hpp"
#include "grid/cell_model.hpp"
#include "grid/disjoint_sets.hpp"

namespace meridian::estimation {
namespace {

// By node: every way from it to another terminal passes one of the `stops` of its own bus, and reaches no
// other anchor before that. `held` gives the first of the nodes that count as one.
Flags fenced_nodes(const grid::Network& network, const grid::DisjointSets& held, const Flags& stops) {
  const grid::Equipment& equipment = *network.equipment;
  const auto is_stop = [&](grid::NodeIndex node) { return stops[held.known_set_of(node)] != 0; };
  const auto bus_of = [&](grid::NodeIndex node) { return equipment.nodes[node].bus; };
  grid::DisjointSets bays(equipment.nodes.size());
  for (const grid::Switch& device : equipment.switches) {
    if (!is_stop(device.from) && !is_stop(device.to)) bays.join(device.from, device.to);
  }
  std::vector<std::int32_t> outlets(equipment.nodes.size());
  grid::for_each_terminal(equipment, [&](grid::NodeIndex node) { ++outlets[bays.find(node)]; });
  for (grid::NodeIndex anchor = 0; anchor < std::ssize(network.buses); ++anchor) ++outlets[bays.find(anchor)];
  for (const grid::Switch& device : equipment.switches) {
    if (bus_of(device.from) == bus_of(device.to)) continue;
    ++outlets[bays.find(device.from)];
    ++outlets[bays.find(device.to)];
  }
  Flags fenced(equipment.nodes.size());
  for (grid::NodeIndex node = 0; node < std::ssize(fenced); ++node)
    fenced[node] = is_stop(node) || outlets[bays.find(node)] == 1 ? 1 : 0;
  return fenced;
}

bool is_live(Complex voltage_pu) { return std::norm(voltage_pu) > square(live_voltage_min_pu); }

}  // namespace

Flags joinable_buses(const grid::Model& model) {
  Flags joinable(model.network.buses.size());
  const auto& equipment = grid::whole_of(model).network.equipment;
  if (!equipment) return joinable;
  for (const grid::Switch& device : equipment->switches) {
    const std::array buses{equipment->nodes[device.from].bus, equipment->nodes[device.to].bus};
    if (buses[0] == buses[1]) continue;
    for (const BusIndex bus : buses) {
      if (const BusIndex own = model.part ? grid::position_in(model.part->buses, bus) : bus; own >= 0)
        joinable[own] = 1;
    }
  }
  return joinable;
}

Yards::Yards(const Layout& layout, const grid::Model& model, const grid::Structure& structure,
             std::span<const grid::SwitchIndex> held_closed, bool signed_only)
    : layout_(layout),
      signed_only_(signed_only),
      holds_(2 * layout.branches.size()),
      seats_(layout.channel_count, elsewhere),
      can_split_(layout.bus_count),
      is_rearranged_(layout.bus_count) {
  const grid::Network& whole = grid::whole_of(model).network;
  const grid::Equipment& equipment = *whole.equipment;
  grid::DisjointSets held(equipment.nodes.size());
  for (const grid::SwitchIndex index : held_closed)
    held.join(equipment.switches[index].from, equipment.switches[index].to);
  held.flatten();
  const auto is_same = [&](grid::NodeIndex one, grid::NodeIndex other) {
    return held.known_set_of(one) == held.known_set_of(other);
  };

  Flags anchors(equipment.nodes.size()), read(equipment.nodes.size());
  std::fill_n(anchors.begin(), whole.buses.size(), 1);
  std::vector<std::vector<ChannelIndex>> voltages(layout.bus_count);
  for (ChannelIndex channel = 0; channel < layout.channel_count; ++channel) {
    const Meter& meter = layout.meters[channel];
    if (meter.is_current() || (signed_only && !meter.is_signed)) continue;
    const grid::NodeIndex node = grid::node_of(model, channel);
    const auto section = meter.bus - std::ssize(model.network.buses);
    if (is_same(node, section < 0 ? equipment.nodes[node].bus : structure.sections[section].node))
      seats_[channel] = at_anchor;
    read[held.known_set_of(node)] = 1;
    voltages[meter.bus].push_back(channel);
  }
  voltages_at_ = Lists(voltages);

  for (const grid::Structure::Move& move : structure.moves)
    is_rearranged_[move.from] = is_rearranged_[move.to] = 1;
  const Flags by_anchor = fenced_nodes(whole, held, anchors), by_channels = fenced_nodes(whole, held, read);
  for (BusIndex bus = 0; bus < layout.bus_count; ++bus) {
    for (const auto& [branch, end, far_bus] : layout.topology.ends_at(bus)) {
      if (branch >= std::ssize(model.network.branches)) continue;
      const grid::NodeIndex node =
          equipment.branches[model.part ? model.part->branches[branch] : branch].at(end);
      if (by_anchor[node] == 0) {
        can_split_[bus] = 1;
        holds_[2 * branch + static_cast<int>(end)] =
            by_channels[node] > is_rearranged_[bus] ? Hold::by_channels : Hold::none;
        continue;
      }
      for (const ChannelIndex channel : voltages[bus]) {
        if (seats_[channel] == elsewhere && is_same(grid::node_of(model, channel), node))
          seats_[channel] = branch;
      }
    }
    const auto is_off_anchor = [&](ChannelIndex channel) { return seats_[channel] != at_anchor; };
    if (can_split(bus) || is_rearranged(bus) || std::ranges::any_of(voltages[bus], is_off_anchor))
      buses_.push_back(bus);
  }
}

bool Yards::agree(ChannelIndex one, ChannelIndex other, std::span<const Complex> values_pu) const {
  return std::norm(values_pu[one] - values_pu[other]) <=
         alarm_score * (layout_.meters[one].variance_of(values_pu[one]) +
                        layout_.meters[other].variance_of(values_pu[other]));
}

bool Yards::joins(const Shown& shown, ChannelIndex voltage, std::span<const Complex> values_pu) const {
  return is_at_reference(shown, voltage) ||
         (shown.reference >= 0 && agree(voltage, shown.reference, values_pu));
}

Yards::Shown Yards::show(BusIndex bus, const Selection& selection, std::span<const Complex> values_pu) const {
  const auto voltages = voltages_at_[bus];
  if (voltages.empty()) return {};
  const auto flows = [&](BranchIndex branch) {
    return std::ranges::any_of(layout_.currents_on[branch], [&](ChannelIndex current) {
      // What enters at the far end may be charging, or feed a short circuit, while this end is open.
      if (layout_.meters[current].bus != bus) return false;
      return (!signed_only_ || layout_.meters[current].is_signed) && selection.in_use(current) &&
             flow_at(layout_, selection, values_pu, current) == Flow::flowing;
    });
  };
  Shown shown;
  bool all_in_use = true;
  bool all_live = true;
  ChannelIndex first_live = -1;
  for (const ChannelIndex voltage : voltages) {
    const bool live = selection.was_delivered(voltage) && is_live(values_pu[voltage]);
    all_in_use = all_in_use && selection.in_use(voltage);
    all_live = all_live && live;
    if (live && first_live < 0) first_live = voltage;
    if (live && !agree(voltage, first_live, values_pu)) shown.is_parted = true;
    if (!selection.in_use(voltage)) continue;
    // A dead anchor may be a bar that is out for work, while the bus lives on at another.
    if (seats_[voltage] == at_anchor ? live || !can_split(bus)
                                     : shown.reference < 0 && seats_[voltage] >= 0 && flows(seats_[voltage]))
      shown.reference = voltage;
  }
  if (!all_in_use || shown.is_parted) return shown;
  // Whichever section has the bus's number, it then has one of these voltages.
  const auto ends = layout_.topology.ends_at(bus);
  const auto is_held = [&](const grid::BranchEnd& end) {
    return joins({.is_whole = true}, end.branch, end.end);
  };
  if (shown.reference < 0 && all_live && can_split(bus) && std::ranges::all_of(ends, is_held) &&
      std::ranges::any_of(ends, flows, &grid::BranchEnd::branch))
    shown.reference = first_live;
  shown.is_whole = shown.reference >= 0;
  return shown;
}

}  // namespace meridian::estimation
