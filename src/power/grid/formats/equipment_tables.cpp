#include "grid/formats/equipment_tables.hpp"

#include <functional>

#include "grid/equipment/equipment.hpp"
#include "grid/topology.hpp"

namespace meridian::grid {
namespace {

class EquipmentReader {
 public:
  EquipmentReader(const MatlabFields& fields, CaseBuilder& builder, const Network& network)
      : fields_(fields), builder_(builder), network_(network), topology_(network) {}

  Equipment read() {
    rows("substations", 2, [&](const Row& row) { equipment_.substations.push_back(label_in(row)); });
    read_nodes();
    rows("switches", 6, [&](const Row& row) {
      const auto kind = static_cast<SwitchKind>(
          builder_.whole_number(row[5], "a switch's kind", 0, static_cast<int>(SwitchKind::terminal)));
      equipment_.switches.push_back({label_in(row), node_in(row, 3), node_in(row, 4), kind, row[6] != 0});
    });
    read_branches();
    read_generators();
    rows("loads", 5,
         [&](const Row& row) { equipment_.loads.push_back({label_in(row), node_in(row, 3), row.pair(4)}); });
    rows("shunts", 5, [&](const Row& row) {
      equipment_.shunts.push_back({label_in(row), node_in(row, 3), {step_in(row, 4), step_in(row, 5)}});
    });
    rows("shunt_sections", 3,
         [&](const Row& row) { owner_in(row, equipment_.shunts).sections.values.push_back(row.pair(2)); });
    rows("tap_changers", 5, [&](const Row& row) {
      const auto branch = branches_.find(row.text(3));
      if (branch == branches_.end())
        builder_.fail("mpc.branch_nodes has no {}", tables::excerpt(row.text(3)));
      equipment_.taps.push_back({label_in(row), branch->second, {step_in(row, 4), step_in(row, 5)}});
    });
    rows("tap_steps", 5, [&](const Row& row) {
      owner_in(row, equipment_.taps).steps.values.push_back({row[2], row[3], row.pair(4)});
    });
    return std::move(equipment_);
  }

 private:
  void rows(std::string_view field, std::size_t columns, const std::function<void(const Row&)>& visit) {
    visit_rows(fields_, builder_, field, columns, visit);
  }

  static Label label_in(const Row& row) {
    return {tables::printable(row.text(1)), tables::printable(row.text(2))};
  }

  [[nodiscard]] std::int32_t step_in(const Row& row, std::size_t column) const {
    return builder_.whole_number(row[column], "a step", -1'000'000'000, 1'000'000'000);
  }

  [[nodiscard]] NodeIndex node_in(const Row& row, std::size_t column) const {
    const auto found = nodes_.find(builder_.whole_number(row[column], "a node", 0));
    if (found == nodes_.end()) builder_.fail("node {} isn't in mpc.nodes", row[column]);
    return found->second;
  }

  template <class Item>
  Item& owner_in(const Row& row, std::vector<Item>& items) const {
    return items[builder_.whole_number(row[1], "the row of its owner", 1,
                                       static_cast<std::int32_t>(items.size())) -
                 1];
  }

  void read_nodes() {
    std::vector<Node>& nodes = equipment_.nodes;
    for (BusIndex index = 0; const Bus& bus : network_.buses)
      nodes.push_back({{fmt::format("bus-{}", bus.number), bus.name}, bus.number, index++, -1});
    const auto substations = static_cast<std::int32_t>(equipment_.substations.size());
    rows("nodes", 7, [&](const Row& row) {
      Node node{label_in(row),
                builder_.whole_number(row[3], "a node", 0),
                builder_.bus_numbered(row[4]),
                builder_.whole_number(row[5], "a substation's row", 1, substations) - 1,
                row[6] != 0,
                tables::printable(row.text(7))};
      Node& place = row[3] == row[4] ? nodes[node.bus] : nodes.emplace_back();
      place = std::move(node);
    });
    for (NodeIndex index = 0; Node & node : nodes) {
      nodes_.emplace(node.number, index++);
      if (node.substation >= 0) continue;
      node.substation = static_cast<std::int32_t>(equipment_.substations.size());
      equipment_.substations.push_back(node.label);
    }
  }

  void read_branches() {
    for (const Branch& branch : network_.branches) {
      const std::string id = fmt::format("branch-{}-{}-{}", network_.buses[branch.from].number,
                                         network_.buses[branch.to].number, branch.circuit);
      equipment_.branches.push_back({{id}, branch.from, branch.to, branch.in_service});
    }
    rows("branch_nodes", 6, [&](const Row& row) {
      const NodeIndex from = node_in(row, 3), to = node_in(row, 4);
      const auto end = topology_.find_end(equipment_.nodes[from].bus, equipment_.nodes[to].bus, row.text(5));
      if (!end || end->end != End::from)
        builder_.fail(
            "mpc.branch has no such circuit from the first node's bus to the second's; mend or delete this "
            "row");
      equipment_.branches[end->branch] = {label_in(row), from, to,
                                          network_.branches[end->branch].in_service || row[6] != 0};
      branches_[row.text(1)] = end->branch;
    });
  }

  // A bus's rows go to its generators in order.
  void read_generators() {
    std::multimap<BusIndex, std::size_t> unlisted;
    for (const Generator& generator : network_.generators) {
      unlisted.emplace(generator.bus, equipment_.generators.size());
      equipment_.generators.push_back(
          {{fmt::format("generator-{}", unlisted.size())}, generator.bus, generator.in_service});
    }
    rows("gen_nodes", 4, [&](const Row& row) {
      const NodeIndex node = node_in(row, 3);
      const auto [next, end] = unlisted.equal_range(equipment_.nodes[node].bus);
      if (next == end)
        builder_.fail("mpc.gen has no generator left at this node's bus; mend or delete this row");
      equipment_.generators[next->second] = {label_in(row), node,
                                             network_.generators[next->second].in_service || row[4] != 0};
      unlisted.erase(next);
    });
  }

  const MatlabFields& fields_;
  CaseBuilder& builder_;
  const Network& network_;
  Topology topology_;
  Equipment equipment_;
  std::unordered_map<std::int32_t, NodeIndex> nodes_;
  std::unordered_map<std::string, BranchIndex> branches_;
};

}  // namespace

void write_equipment_tables(const Network& network, TableWriter& out) {
  const Equipment& equipment = *network.equipment;
  const auto number = [&](NodeIndex node) { return equipment.nodes[node].number; };
  const auto row = [&](const Label& label, const auto&... values) {
    out.row(matlab_text(label.id), matlab_text(label.name), values...);
  };
  out.text +=
      "\n% Nodes and switches. The main tables hold what their positions give. Values are per "
      "unit.\nmpc.equipment_version = 1;\n";
  out.table("substations", "id name", equipment.substations, row);
  out.table("nodes", "id name number bus substation_row is_bus_bar bus_bar_id", equipment.nodes,
            [&](const Node& node) {
              row(node.label, node.number, network.buses[node.bus].number, node.substation + 1,
                  int{node.is_bus_bar}, matlab_text(node.bus_bar_id));
            });
  out.table("switches", "id name from_node to_node kind closed", equipment.switches,
            [&](const Switch& device) {
              row(device.label, number(device.from), number(device.to), static_cast<int>(device.kind),
                  int{device.closed});
            });
  out.table("branch_nodes", "id name from_node to_node circuit cut_off_by_switches", equipment.branches,
            [&](const BranchNodes& ends) {
              const Branch& branch = network.branches[&ends - equipment.branches.data()];
              row(ends.label, number(ends.from), number(ends.to), matlab_text(branch.circuit),
                  int{ends.available && !branch.in_service});
            });
  out.table(
      "gen_nodes", "id name node cut_off_by_switches", equipment.generators, [&](const GeneratorNode& place) {
        row(place.label, number(place.node),
            int{place.available && !network.generators[&place - equipment.generators.data()].in_service});
      });
  out.table("loads", "id name node p q", equipment.loads, [&](const Load& load) {
    row(load.label, number(load.node), load.power_pu.real(), load.power_pu.imag());
  });
  out.table("shunts", "id name node lowest_step step", equipment.shunts, [&](const Shunt& shunt) {
    row(shunt.label, number(shunt.node), shunt.sections.lowest, shunt.sections.position);
  });
  out.table("shunt_sections", "shunt_row g b", equipment.shunts, [&](const Shunt& shunt) {
    for (const Complex value : shunt.sections.values)
      out.row(&shunt - equipment.shunts.data() + 1, value.real(), value.imag());
  });
  out.table("tap_changers", "id name branch_id lowest_step step", equipment.taps, [&](const Tap& tap) {
    row(tap.label, matlab_text(equipment.branches[tap.branch].label.id), tap.steps.lowest,
        tap.steps.position);
  });
  out.table("tap_steps", "tap_changer_row ratio shift_rad r x", equipment.taps, [&](const Tap& tap) {
    for (const TapStep& step : tap.steps.values)
      out.row(&tap - equipment.taps.data() + 1, step.tap, step.shift_rad, step.impedance_pu.real(),
              step.impedance_pu.imag());
  });
}

void read_equipment_tables(const MatlabFields& fields, CaseBuilder& builder, Network& network) {
  if (!fields.contains("equipment_version")) return;
  visit_rows(fields, builder, "equipment_version", 1, [&](const Row& row) {
    if (row[1] != 1) builder.fail("a later version of Meridian wrote this case");
  });
  builder.attach(network, EquipmentReader(fields, builder, network).read());
}

}  // namespace meridian::grid
