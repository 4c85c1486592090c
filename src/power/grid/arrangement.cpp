#include "grid/arrangement.hpp"

#include <map>
#include <set>

#include "grid/cell_model.hpp"
#include "grid/disjoint_sets.hpp"
#include "grid/topology.hpp"

namespace meridian::grid {
namespace {

// Whose word a View goes by. The operator's counts in all but the first.
enum class Hearing : std::uint8_t { import, operator_only, scada, scada_with_invalid_closed };

std::optional<bool> word_on(const Position& position, Hearing hearing) {
  if (hearing < (position.is_signed ? Hearing::operator_only : Hearing::scada)) return std::nullopt;
  return position.quality == Quality::invalid ? hearing == Hearing::scada_with_invalid_closed
                                              : position.is_closed();
}

void take_positions(std::span<const Position> positions, Hearing hearing, std::vector<bool>& closed) {
  for (const Position& position : positions) {
    const auto word = word_on(position, hearing);
    if (word && static_cast<std::size_t>(position.index) < closed.size()) closed[position.index] = *word;
  }
}

// The whole network's sections and branches.
struct View {
  View(const Network& network, const SwitchingState& state, Hearing hearing, const View* imported) {
    for (const Branch& branch : network.branches) in_service.push_back(branch.in_service);
    if (network.equipment) divide(network, state, hearing);
    if (imported == nullptr) return;
    for (std::size_t branch = 0; branch < connected.size(); ++branch) {
      if (connected[branch] && !imported->connected[branch])
        in_service[branch] = network.equipment->branches[branch].available;
    }
    take_positions(state.of(Device::branch), hearing, in_service);
    for (std::size_t branch = 0; branch < connected.size(); ++branch) {
      if (!connected[branch] && imported->connected[branch]) in_service[branch] = false;
    }
  }

  void divide(const Network& network, const SwitchingState& state, Hearing hearing) {
    const Equipment& equipment = *network.equipment;
    std::vector<bool> closed;
    closed.reserve(equipment.switches.size());
    for (const Switch& device : equipment.switches) closed.push_back(device.closed);
    take_positions(state.of(Device::switch_), hearing, closed);
    sections = DisjointSets(equipment.nodes.size());
    for (std::size_t index = 0; index < closed.size(); ++index) {
      if (closed[index]) sections.join(equipment.switches[index].from, equipment.switches[index].to);
    }
    sections.flatten();

    terminals.resize(equipment.nodes.size());
    for_each_terminal(equipment, [&](NodeIndex node) { ++terminals[head_of(node)]; });
    for (const BranchNodes& ends : equipment.branches)
      connected.push_back(leads_on(network, ends.from) && leads_on(network, ends.to));
  }

  [[nodiscard]] NodeIndex head_of(NodeIndex node) const { return sections.known_set_of(node); }
  [[nodiscard]] bool leads_on(const Network& network, NodeIndex node) const {
    return head_of(node) < std::ssize(network.buses) || terminals[head_of(node)] > 1;
  }

  DisjointSets sections{0};
  std::vector<std::int32_t> terminals;  // By the head of a section.
  std::vector<bool> connected;          // By branch. Empty without equipment.
  std::vector<bool> in_service;
};

class Arranger {
 public:
  Arranger(const Model& model, const SwitchingState& state)
      : model_(model),
        whole_(whole_of(model)),
        state_(state),
        imported_(whole_.network, state, Hearing::import, nullptr),
        now_(whole_.network, state, Hearing::scada, &imported_) {}

  Arrangement run(bool is_exact) && {
    compare_branches();
    if (whole_.network.equipment) {
      const Equipment& equipment = *whole_.network.equipment;
      place_nodes(equipment);
      join_buses(equipment);
      list_nodes(equipment);
      attach_stubs(equipment);
      move_items(equipment);
    }
    take_settings(is_exact);
    result_.reported.assign(reports_.begin(), reports_.end());
    result_.key = result_.structure.key();
    return std::move(result_);
  }

 private:
  using Rows = std::vector<std::int32_t> CellPart::*;
  [[nodiscard]] std::int32_t own(Rows rows, std::int32_t index) const {
    return model_.part ? position_in((*model_.part).*rows, index) : index;
  }
  [[nodiscard]] std::int32_t in_whole(Rows rows, std::int32_t index) const {
    return model_.part ? ((*model_.part).*rows)[index] : index;
  }

  void compare_branches() {
    const auto view_if = [&](Hearing hearing, const auto& matters, const View& otherwise) {
      return std::ranges::any_of(state_.positions(), matters)
                 ? View(whole_.network, state_, hearing, &imported_).in_service
                 : otherwise.in_service;
    };
    const auto is_invalid = [](const Position& position) { return position.quality == Quality::invalid; };
    const std::vector<bool> as_signed = view_if(Hearing::operator_only, &Position::is_signed, imported_);
    const std::vector<bool> at_most = view_if(Hearing::scada_with_invalid_closed, is_invalid, now_);
    for (BranchIndex branch = 0; branch < std::ssize(model_.network.branches); ++branch) {
      const BranchIndex at = in_whole(&CellPart::branches, branch);
      if (as_signed[at] != imported_.in_service[at]) result_.switched.push_back(branch);
      if (now_.in_service[at] != at_most[at]) {
        reports_[branch] = Report::unknown;
      } else if (now_.in_service[at] != as_signed[at]) {
        reports_[branch] = now_.in_service[at] ? Report::closed : Report::open;
      }
    }
  }

  void place_nodes(const Equipment& equipment) {
    const std::vector<Node>& nodes = equipment.nodes;
    std::vector<bool> is_bus(nodes.size());
    for (std::size_t branch = 0; branch < equipment.branches.size(); ++branch) {
      const BranchNodes& ends = equipment.branches[branch];
      if (now_.in_service[branch] && now_.connected[branch])
        is_bus[now_.head_of(ends.from)] = is_bus[now_.head_of(ends.to)] = true;
    }
    for (NodeIndex node = 0; node < std::ssize(nodes); ++node) {
      if (node < std::ssize(whole_.network.buses)) homes_.push_back(now_.head_of(node));
      NodeIndex& home = homes_[nodes[node].bus];
      if (!is_bus[home] && is_bus[now_.head_of(node)]) home = now_.head_of(node);
    }
    // A section goes to a bus whose anchor it holds, before one that has only moved in.
    owners_.assign(nodes.size(), -1);
    for (BusIndex bus = 0; bus < std::ssize(model_.network.buses); ++bus) {
      const BusIndex at = in_whole(&CellPart::buses, bus);
      if (owners_[homes_[at]] < 0 || homes_[at] == at) owners_[homes_[at]] = bus;
    }
    std::vector<Structure::Section>& sections = result_.structure.sections;
    for (NodeIndex node = 0; node < std::ssize(nodes); ++node) {
      const NodeIndex head = now_.head_of(node);
      const BusIndex bus = own(&CellPart::buses, nodes[node].bus);
      if (bus >= 0 && is_bus[head] && owners_[head] < 0) {
        owners_[head] = static_cast<BusIndex>(model_.network.buses.size() + sections.size());
        sections.push_back({head, nodes[head].number, bus});
      }
      origins_.push_back(bus);
      places_.push_back(bus < 0 || homes_[nodes[node].bus] == head ? bus : owners_[head]);
    }
  }

  void join_buses(const Equipment& equipment) {
    DisjointSets held(equipment.nodes.size());
    for (const Position& position : state_.of(Device::switch_)) {
      if (static_cast<std::size_t>(position.index) >= equipment.switches.size()) continue;
      const Switch& device = equipment.switches[position.index];
      if (!position.is_signed && word_on(position, Hearing::scada) != device.closed)
        rumoured_.insert({origins_[device.from], origins_[device.to]});
      if (word_on(position, Hearing::operator_only) != true) continue;
      result_.held_closed.push_back(position.index);
      held.join(device.from, device.to);
    }
    for (BusIndex bus = 0; bus < std::ssize(model_.network.buses); ++bus) {
      const NodeIndex anchor = in_whole(&CellPart::buses, bus);
      const BusIndex first = owners_[homes_[anchor]];
      if (first == bus) continue;
      const auto would_loop = [&](const BranchNodes& ends) {
        return std::minmax(places_[ends.from], places_[ends.to]) == std::minmax(first, bus);
      };
      if (held.find(anchor) == held.find(in_whole(&CellPart::buses, first)) &&
          std::ranges::none_of(equipment.branches, would_loop)) {
        result_.structure.merged.push_back({first, bus});
        std::ranges::replace(places_, bus, first);
      } else {
        result_.structure.said_joined.push_back({first, bus});
      }
    }
  }

  void list_nodes(const Equipment& equipment) {
    for (NodeIndex node = 0; node < std::ssize(equipment.nodes); ++node) {
      if (places_[node] != origins_[node]) result_.moved_nodes.emplace_back(node, places_[node]);
    }
    for (ChannelIndex channel = 0; channel < std::ssize(model_.channels); ++channel) {
      if (model_.channels[channel].kind == ChannelKind::voltage && places_[node_of(model_, channel)] < 0)
        result_.detached.push_back(channel);
    }
  }

  // What is cut off stays with the section that it was cut off from, so that opening it changes no structure.
  void attach_stubs(const Equipment& equipment) {
    std::vector<std::pair<NodeIndex, NodeIndex>> gaps;  // From a stub's node.
    for (const Switch& device : equipment.switches) {
      if (device.closed && places_[device.from] < 0 && origins_[device.from] >= 0)
        gaps.emplace_back(device.from, device.to);
      if (device.closed && places_[device.to] < 0 && origins_[device.to] >= 0)
        gaps.emplace_back(device.to, device.from);
    }
    const auto attach = [&](const auto& gap) {
      if (places_[gap.first] < 0) places_[gap.first] = places_[gap.second];
      return places_[gap.first] >= 0;
    };
    while (std::erase_if(gaps, attach) > 0) continue;
    for (std::size_t node = 0; node < places_.size(); ++node) {
      if (places_[node] < 0) places_[node] = origins_[node];
    }
  }

  void move_items(const Equipment& equipment) {
    using enum Structure::Item;
    Structure& structure = result_.structure;
    std::set<Structure::Pair> apart;
    const auto move = [&](Structure::Item item, std::int32_t index, NodeIndex node) {
      if (places_[node] == origins_[node]) return;
      structure.moves.push_back({item, index, origins_[node], places_[node]});
      if (rumoured_.contains(origins_[node])) apart.insert({origins_[node], places_[node]});
    };
    for (BranchIndex branch = 0; branch < std::ssize(model_.network.branches); ++branch) {
      const BranchNodes& ends = equipment.branches[in_whole(&CellPart::branches, branch)];
      if (places_[ends.from] == places_[ends.to]) {
        reports_[branch] = Report::unknown;
        continue;
      }
      move(from_end, branch, ends.from);
      move(to_end, branch, ends.to);
    }
    for (ChannelIndex channel = 0; channel < std::ssize(model_.channels); ++channel) {
      if (model_.channels[channel].kind == ChannelKind::voltage)
        move(voltage_channel, channel, node_of(model_, channel));
    }
    const auto move_each = [&](Structure::Item item, const auto& things) {
      for (std::int32_t index = 0; index < std::ssize(things); ++index) move(item, index, things[index].node);
    };
    move_each(generator, equipment.generators);
    move_each(load, equipment.loads);
    move_each(shunt, equipment.shunts);
    for (const auto& [first, second] : structure.merged) apart.erase({second, first});
    structure.said_apart.assign(apart.begin(), apart.end());
  }

  void take_settings(bool is_exact) {
    const Network& network = model_.network;
    for (const Position& position : state_.positions()) {
      if (!position.is_signed || opens_and_closes(position.device)) continue;
      const bool is_shunt = position.device == Device::shunt;
      const bool is_ratio = position.device == Device::tap;
      const std::int32_t index = own(is_shunt ? &CellPart::buses : &CellPart::branches, position.index);
      if (static_cast<std::size_t>(index) >= (is_shunt ? network.buses.size() : network.branches.size()))
        continue;
      Range range = Range::around(is_shunt   ? network.buses[index].shunt_pu.imag()
                                  : is_ratio ? network.branches[index].tap
                                             : network.branches[index].shift_rad,
                                  0);
      if (is_shunt && !is_exact) range = susceptance_range_pu(network.buses[index]);
      for (const TapChanger& changer :
           std::ranges::equal_range(model_.tap_changers, index, {}, &TapChanger::branch)) {
        if (!is_shunt && !is_exact) range = is_ratio ? changer.tap : changer.shift_rad;
      }
      const Structure::Setting setting{position.device, index, position.value};
      if (position.value < range.least || position.value > range.most) {
        result_.structure.settings.push_back(setting);
      } else if (!is_shunt && !range.is_fixed()) {
        result_.taps.push_back(setting);
      }
    }
  }

  const Model& model_;
  const Model& whole_;
  const SwitchingState& state_;
  const View imported_, now_;
  std::vector<NodeIndex> homes_;  // By the whole's bus: the head of its section.
  // These go by node, and are buses of the model or -1: where it is at import, where it is now, and for the
  // head of a section the bus that any stranger in it goes to.
  std::vector<BusIndex> origins_, places_, owners_;
  std::set<BusIndex> rumoured_;  // SCADA has one of their switches otherwise than the model.
  std::map<BranchIndex, Report> reports_;
  Arrangement result_;
};

}  // namespace

Digest Structure::key() const {
  if (std::apply([](const auto&... lists) { return (lists.empty() && ...); }, fields())) return {};
  Bytes content;
  Writer{content}(*this);
  return sha256(content);
}

ArrangementPtr arrange(const Model& model, const SwitchingState& state, bool is_exact) {
  return std::make_shared<const Arrangement>(Arranger(model, state).run(is_exact));
}

std::vector<SwitchIndex> switches_around_stubs(const Network& network, const SwitchingState& state,
                                               std::span<const BranchIndex> branches) {
  const Equipment& equipment = *network.equipment;
  const View view(network, state, Hearing::scada, nullptr);
  std::set<NodeIndex> stubs;
  for (const BranchIndex branch : branches) {
    for (const NodeIndex node : {equipment.branches[branch].from, equipment.branches[branch].to}) {
      if (!view.leads_on(network, node)) stubs.insert(view.head_of(node));
    }
  }
  std::vector<SwitchIndex> around;
  for (SwitchIndex index = 0; index < std::ssize(equipment.switches); ++index) {
    const NodeIndex from = view.head_of(equipment.switches[index].from),
                    to = view.head_of(equipment.switches[index].to);
    if (from != to && (stubs.contains(from) || stubs.contains(to))) around.push_back(index);
  }
  return around;
}

DisjointSets sections_at_import(const Equipment& equipment) {
  DisjointSets sections(equipment.nodes.size());
  for (const Switch& device : equipment.switches) {
    if (device.closed) sections.join(device.from, device.to);
  }
  return sections;
}

NodeIndex node_of(const Model& model, ChannelIndex voltage) {
  const Channel& channel = whole_of(model).channels[model.part ? model.part->channels[voltage] : voltage];
  return channel.node >= 0 ? channel.node : channel.bus;
}

BusIndex bus_of_node(const Model& model, const Arrangement& arrangement, NodeIndex node) {
  const auto moved =
      std::ranges::equal_range(arrangement.moved_nodes, node, {}, &std::pair<NodeIndex, BusIndex>::first);
  if (!moved.empty()) return moved.front().second;
  const auto& equipment = whole_of(model).network.equipment;
  const BusIndex bus = equipment ? equipment->nodes[node].bus : node;
  return model.part ? position_in(model.part->buses, bus) : bus;
}

}  // namespace meridian::grid
