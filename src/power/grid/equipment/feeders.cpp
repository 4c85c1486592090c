#include "grid/equipment/feeders.hpp"

#include "grid/controls.hpp"
#include "grid/equipment/anchors.hpp"
#include "grid/formats/case_builder.hpp"

namespace meridian::grid {
namespace {

std::string circuit_of(EquipmentKind kind) {
  return kind == EquipmentKind::load ? "load" : kind == EquipmentKind::generator ? "generator" : "shunt";
}

class FeederBuilder {
 public:
  FeederBuilder(Network& network, std::size_t count) : network_(network) {
    for (const Bus& bus : network.buses) numbers_.reserve(bus.number);
    if (!network.equipment) return;
    equipment_ = *network.equipment;
    for (const Node& node : equipment_.nodes) numbers_.reserve(node.number);
    make_room_for_anchors(count);
    is_on_bus_ = nodes_on_their_buses(network);
    is_on_bus_.insert(is_on_bus_.begin() + std::ssize(network.buses), count, true);
  }

  void add_at_bus(EquipmentKind kind, BusIndex host) {
    const BusIndex own = add_bus(
        host, kind, fmt::format("{}-{}", circuit_of(kind), network_.buses[host].number), circuit_of(kind));
    Bus& old = network_.buses[host];
    if (kind == EquipmentKind::load) {
      network_.buses[own].load_pu = std::exchange(old.load_pu, {});
      old.lists_load = false;
    }
    for (Generator& generator : network_.generators) {
      if (kind == EquipmentKind::generator && generator.bus == host) move(generator, own);
    }
    // Buses and branches don't say whether a load is idle here, so one is unless all the load has a feeder.
    settle(host, old.lists_load || old.load_pu != Complex{} ||
                     std::ranges::none_of(network_.branches, [&](const Branch& branch) {
                       return branch.from == host && is_feeder(branch) &&
                              branch.circuit == circuit_of(EquipmentKind::load);
                     }));
  }

  void add(Feeder feeder) {
    const auto [kind, index] = feeder;
    if (kind == EquipmentKind::generator) {
      move(network_.generators[index], add_for(equipment_.generators[index], kind).to);
    } else if (kind == EquipmentKind::load) {
      const Branch& tie = add_for(equipment_.loads[index], kind);
      if (tie.in_service) pass(tie, &Bus::load_pu, equipment_.loads[index].power_pu);
      move_generation_behind(equipment_.loads[index]);
    } else {
      const Steps<Complex>& sections = equipment_.shunts[index].sections;
      const Branch& tie = add_for(equipment_.shunts[index], kind);
      if (tie.in_service) pass(tie, &Bus::shunt_pu, sections.at(sections.position));
      const Range moved = susceptances_of(equipment_.shunts[index]);
      network_.buses[tie.to].shunt_range_pu = moved;
      // What rounding leaves of a range must not be out of order.
      if (auto& rest = network_.buses[tie.from].shunt_range_pu)
        rest = {std::min(rest->least - moved.least, 0.0), std::max(rest->most - moved.most, 0.0)};
    }
    const BusIndex host = network_.branches.back().from;
    if (kind != EquipmentKind::shunt)
      settle(host, std::ranges::any_of(equipment_.loads, [&](const Load& load) {
               return equipment_.nodes[load.node].bus == host;
             }));
  }

  void finish() {
    round_to_file_precision(network_);
    if (network_.equipment) network_.equipment = std::make_shared<const Equipment>(std::move(equipment_));
  }

 private:
  void make_room_for_anchors(std::size_t count) {
    equipment_.nodes.insert(equipment_.nodes.begin() + std::ssize(network_.buses), count, {});
    const auto shift = [&](auto& items, auto node) {
      for (auto& item : items)
        item.*node += item.*node >= std::ssize(network_.buses) ? static_cast<NodeIndex>(count) : 0;
    };
    shift(equipment_.switches, &Switch::from);
    shift(equipment_.switches, &Switch::to);
    shift(equipment_.branches, &BranchNodes::from);
    shift(equipment_.branches, &BranchNodes::to);
    shift(equipment_.generators, &GeneratorNode::node);
    shift(equipment_.loads, &Load::node);
    shift(equipment_.shunts, &Shunt::node);
  }

  BusIndex add_bus(BusIndex host, EquipmentKind kind, const std::string& id, const std::string& name) {
    const Bus& old = network_.buses[host];
    const auto own = static_cast<BusIndex>(network_.buses.size());
    network_.buses.push_back(
        {.number = numbers_.take(id),
         .name = fmt::format("{} {}", old.name.empty() ? std::to_string(old.number) : old.name, name),
         .base_kv = old.base_kv,
         .voltage_pu = old.voltage_pu,
         .zero_injection = kind == EquipmentKind::shunt,
         .area = old.area,
         .substation = old.substation,
         .latitude_deg = old.latitude_deg,
         .longitude_deg = old.longitude_deg,
         .cell = old.cell});
    network_.branches.push_back(
        {.from = host, .to = own, .circuit = circuit_of(kind), .impedance_pu = {0, least_impedance_pu}});
    return own;
  }

  const Branch& add_for(auto& item, EquipmentKind kind) {
    const Node old = equipment_.nodes[item.node];
    const std::string id = item.label.id + "-feeder";
    const BusIndex own =
        add_bus(old.bus, kind, id, item.label.name.empty() ? item.label.id : item.label.name);
    equipment_.nodes[own] = {{id}, network_.buses[own].number, own, old.substation};
    equipment_.branches.push_back({item.label, item.node, own});
    network_.branches.back().in_service = is_on_bus_[item.node];
    item.node = own;
    return network_.branches.back();
  }

  void pass(const Branch& tie, Complex Bus::* total, Complex part) {
    network_.buses[tie.from].*total -= part;
    network_.buses[tie.to].*total = part;
  }

  void move(Generator& generator, BusIndex own) {
    network_.buses[own].type = network_.buses[generator.bus].type;
    generator.bus = own;
  }

  void move_generation_behind(const Load& load) {
    const std::string id = load.label.id + std::string(generation_id_suffix);
    for (std::size_t index = 0; index < network_.generators.size(); ++index) {
      if (equipment_.generators[index].label.id != id) continue;
      equipment_.generators[index].node = load.node;
      network_.generators[index].bus = equipment_.nodes[load.node].bus;
    }
  }

  void settle(BusIndex host, bool has_load) {
    Bus& bus = network_.buses[host];
    if (!has_load) bus.load_pu = {};  // What rounding leaves would read back as a load.
    if (std::ranges::count(network_.generators, host, &Generator::bus) > 0) return;
    bus.zero_injection = !has_load && !bus.injects_freely;
    if (bus.type != BusType::isolated) bus.type = BusType::load;
  }

  Network& network_;
  Equipment equipment_;
  NodeNumbers numbers_;
  std::vector<bool> is_on_bus_;  // By node.
};

}  // namespace

void add_feeders(Network& network, std::span<const Feeder> feeders) {
  FeederBuilder builder(network, feeders.size());
  for (const Feeder& feeder : feeders)
    network.equipment ? builder.add(feeder) : builder.add_at_bus(feeder.kind, feeder.index);
  builder.finish();
}

bool is_feeder(const Branch& branch) {
  return branch.impedance_pu == Complex{0, least_impedance_pu} &&
         (branch.circuit == "load" || branch.circuit == "generator" || branch.circuit == "shunt");
}

}  // namespace meridian::grid
