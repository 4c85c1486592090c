#include "grid/formats/cgmes/connectivity.hpp"

#include "grid/formats/cgmes/classes.hpp"

namespace meridian::grid::cgmes {
namespace {

const Object* follow(const Object* from, std::string_view property) {
  return from == nullptr ? nullptr : from->link(property);
}

const Object* either(const Object* one, const Object* other) { return one != nullptr ? one : other; }

// A voltage level, or for a node along a line or at a border, that line.
const Object* container_of(const Object& node) {
  const Object* container = either(node.link("ConnectivityNode.ConnectivityNodeContainer"),
                                   node.link("TopologicalNode.ConnectivityNodeContainer"));
  return either(follow(container, "Bay.VoltageLevel"), container);
}

// A junction is part of its node, unless it joins several.
bool is_of_no_account(const Connectivity::Connected& one) {
  const auto node_of = [](const Object* terminal) {
    return either(terminal->link("Terminal.ConnectivityNode"), terminal->link("Terminal.TopologicalNode"));
  };
  const auto is_elsewhere = [&](const Object* other) {
    return node_of(other) != node_of(one.terminals.front());
  };
  return class_named(one.equipment->type()).role == Role::earthing ||
         (one.equipment->type() == "Junction" && std::ranges::none_of(one.terminals, is_elsewhere));
}

// One that no EQ file describes is among them, so that it is refused.
ObjectList terminals_in(const Objects& all) {
  ObjectList terminals;
  std::ranges::set_union(all.of_type("Terminal"), all.having("Terminal.ConductingEquipment"),
                         std::back_inserter(terminals), {}, &Object::id, &Object::id);
  return terminals;
}

class Places {
 public:
  explicit Places(const Objects& all)
      : locations_(all, {"Location"}, "Location.PowerSystemResources"),
        points_(all, {"PositionPoint"}, "PositionPoint.Location") {}

  // Coordinates that can't be degrees are of some projection, and are left out.
  void locate(Bus& bus, const Object& substation) const {
    for (const Object* location : locations_.to(&substation)) {
      for (const Object* point : points_.to(location)) {
        const double longitude = point->number("PositionPoint.xPosition", no_value);
        const double latitude = point->number("PositionPoint.yPosition", no_value);
        if (!(std::abs(latitude) <= 90 && std::abs(longitude) <= 360)) continue;
        bus.latitude_deg = latitude;
        bus.longitude_deg = longitude;
        return;
      }
    }
  }

 private:
  Backlinks locations_, points_;
};

}  // namespace

struct Connectivity::Point {
  const Object* source = nullptr;
  const Object* substation = nullptr;
  const Object* bus_bar = nullptr;
  ObjectList terminals;
  std::string substation_name;
};

Connectivity::Connectivity(const Objects& all, NodeBreakerCase& found, CaseBuilder& builder)
    : all_(all), found_(found), builder_(builder) {
  ObjectList terminals = terminals_in(all);
  std::unordered_map<const Object*, std::size_t> rows;
  for (const Object* terminal : terminals) {
    const Object* equipment = terminal->link("Terminal.ConductingEquipment");
    if (equipment == nullptr || equipment->type().empty() || equipment->type() == "Equipment")
      terminal->fail(
          "no file describes its equipment; the boundary files or the EQ file are missing, or are of another "
          "export");
    const auto [row, fresh] = rows.emplace(equipment, equipment_.size());
    if (fresh) equipment_.push_back({equipment});
    equipment_[row->second].terminals.push_back(terminal);
  }
  std::erase_if(terminals, [&](const Object* terminal) {
    return is_of_no_account(equipment_[rows.at(terminal->link("Terminal.ConductingEquipment"))]);
  });
  std::erase_if(equipment_, is_of_no_account);
  if (terminals.empty()) throw Error("{}: these files have no equipment; the EQ file is needed", all.name());
  for (Connected& one : equipment_) {
    std::ranges::stable_sort(one.terminals, {}, [](const Object* terminal) {
      return terminal->whole("ACDCTerminal.sequenceNumber", 0);
    });
  }
  add_nodes(find_points(terminals));
  std::ranges::sort(equipment_, {}, [&](const Connected& one) {
    return std::pair(node_at(*one.terminals.front()), one.equipment->id());
  });
  spread_base_voltages();
  read_solved_voltages();
}

std::vector<Connectivity::Point> Connectivity::find_points(const ObjectList& terminals) {
  // Where a bus-branch model meets a node-breaker one, the first names only the border's TopologicalNode.
  std::unordered_map<const Object*, const Object*> stand_ins;
  for (const Object* terminal : terminals) {
    const Object* node = terminal->link("Terminal.ConnectivityNode");
    if (const Object* bus = follow(node, "ConnectivityNode.TopologicalNode")) stand_ins.emplace(bus, node);
  }
  std::vector<Point> points;
  std::unordered_map<const Object*, std::size_t> rows;
  for (const Object* terminal : terminals) {
    const Object* source = terminal->link("Terminal.ConnectivityNode");
    if (source == nullptr) {
      source = terminal->link("Terminal.TopologicalNode");
      if (source == nullptr && !is_connected(*terminal)) source = terminal;
      if (source == nullptr) terminal->fail("it is at no node; a bus-branch export needs its TP file too");
      source = stand_ins.emplace(source, source).first->second;
    }
    const auto [row, fresh] = rows.emplace(source, points.size());
    if (fresh) {
      const Object* container = container_of(*source);
      const Object* substation =
          either(follow(container, "VoltageLevel.Substation"), either(container, source));
      points.push_back(
          {.source = source, .substation = substation, .substation_name = substation->label().name});
    }
    Point& point = points[row->second];
    point.terminals.push_back(terminal);
    const Object& equipment = terminal->required_link("Terminal.ConductingEquipment");
    if (equipment.type() == "BusbarSection" &&
        (point.bus_bar == nullptr || equipment.id() < point.bus_bar->id()))
      point.bus_bar = &equipment;
  }
  return points;
}

void Connectivity::add_nodes(std::vector<Point> points) {
  std::ranges::sort(points, {}, [](const Point& point) {
    return std::tuple(std::string_view(point.substation_name), point.substation->id(),
                      either(point.bus_bar, point.source)->id());
  });
  const Places places(all_);
  std::unordered_map<const Object*, std::int32_t> areas;
  for (const Object* region : all_.of_type("SubGeographicalRegion")) areas.emplace(region, areas.size() + 1);
  const Object* substation = nullptr;
  Bus place;
  for (const Point& point : points) {
    if (std::exchange(substation, point.substation) != point.substation) {
      found_.substations.push_back(substation->label());
      place = {.area = areas.emplace(substation->link("Substation.Region"), areas.size() + 1).first->second};
      places.locate(place, *substation);
    }
    for (const Object* terminal : point.terminals)
      by_terminal_[terminal] = static_cast<NodeIndex>(sources_.size());
    sources_.push_back(point.source);
    terminal_counts_.push_back(point.terminals.size());
    auto& [node, bus] = found_.nodes.emplace_back(NodeBreakerCase::NodeRow{{point.source->label()}, place});
    node.substation = static_cast<std::int32_t>(found_.substations.size() - 1);
    if (point.bus_bar != nullptr) {
      Label bar = point.bus_bar->label();
      node.is_bus_bar = true;
      node.bus_bar_id = std::move(bar.id);
      if (!bar.name.empty()) node.label.name = std::move(bar.name);
    }
    if (point.source->type().empty()) {
      const Label equipment = point.terminals.front()->required_link("Terminal.ConductingEquipment").label();
      node.label.name = "End of " + equipment.name;
      builder_.set_subject(equipment);
      builder_.note("this ends at a node that no file describes, as when the boundary files are left out");
    }
    const bool has_own_name = !point.substation_name.empty() && point.substation_name != node.label.name;
    bus.name = has_own_name ? point.substation_name + '/' + node.label.name : node.label.name;
    bus.base_kv = kv_of(either(follow(container_of(*point.source), "VoltageLevel.BaseVoltage"),
                               point.source->link("TopologicalNode.BaseVoltage")));
  }
}

// Base voltages are often in the boundary files. Without those, any base gives the same volts and amperes.
double Connectivity::kv_of(const Object* base_voltage) {
  if (base_voltage == nullptr) return 0;
  if (!base_voltage->type().empty()) {
    const double kv = base_voltage->number("BaseVoltage.nominalVoltage");
    if (kv < 0.001 || kv > 2000) base_voltage->fail("its nominalVoltage is {}; it should be in kV", kv);
    return kv;
  }
  if (!windings_) windings_.emplace(Backlinks(all_, {"PowerTransformerEnd"}, "TransformerEnd.BaseVoltage"));
  const auto [known, fresh] = base_kv_.emplace(base_voltage, 0);
  if (!fresh || windings_->to(base_voltage).empty()) return known->second;
  std::vector<double> rated_kv;
  for (const Object* end : windings_->to(base_voltage))
    rated_kv.push_back(end->number("PowerTransformerEnd.ratedU"));
  std::ranges::sort(rated_kv);
  known->second = rated_kv[rated_kv.size() / 2];
  builder_.set_subject({.name = fmt::format("{} kV", known->second)});
  builder_.note(
      "no file describes this base voltage, so it is the rated voltage of its transformers; add the boundary "
      "files to have the EMS's per unit");
  return known->second;
}

// A node outside any voltage level has the base of its neighbours, or else that of its equipment.
void Connectivity::spread_base_voltages() {
  const auto kv = [&](NodeIndex node) -> double& { return found_.nodes[node].bus.base_kv; };
  std::unordered_multimap<NodeIndex, NodeIndex> lacking_beside;
  for (const auto& [equipment, terminals] : equipment_) {
    if (terminals.size() != 2 || equipment->type() == "PowerTransformer") continue;
    const NodeIndex one = node_at(*terminals[0]), other = node_at(*terminals[1]);
    if (kv(other) == 0) lacking_beside.emplace(one, other);
    if (kv(one) == 0) lacking_beside.emplace(other, one);
  }
  const auto spread = [&](NodeIndex start, double base_kv) {
    if (base_kv <= 0) return;
    kv(start) = base_kv;
    for (std::vector<NodeIndex> open{start}; !open.empty();) {
      auto [next, end] = lacking_beside.equal_range(open.back());
      for (open.pop_back(); next != end; ++next) {
        if (kv(next->second) == 0) kv(open.emplace_back(next->second)) = base_kv;
      }
    }
  };
  const auto take = [&](const Object& terminal, const Object& holder, std::string_view property) {
    if (kv(node_at(terminal)) == 0) spread(node_at(terminal), kv_of(holder.link(property)));
  };
  for (NodeIndex node = 0; node < std::ssize(sources_); ++node) spread(node, kv(node));
  for (const Object* end : all_.of_type("PowerTransformerEnd"))
    take(end->required_link("TransformerEnd.Terminal"), *end, "TransformerEnd.BaseVoltage");
  for (const auto& [equipment, terminals] : equipment_)
    take(*terminals.front(), *equipment, "ConductingEquipment.BaseVoltage");
  for (NodeIndex node = 0; node < std::ssize(sources_); ++node) {
    if (kv(node) <= 0)
      sources_[node]->fail("no file gives its base voltage; add the boundary and common data files");
  }
}

void Connectivity::read_solved_voltages() {
  const Backlinks voltages(all_, {"SvVoltage"}, "SvVoltage.TopologicalNode");
  ObjectList buses;
  for (const Object* source : sources_) buses.push_back(source->link("ConnectivityNode.TopologicalNode"));
  for (const auto& [equipment, terminals] : equipment_) {
    for (const Object* terminal : terminals) {
      if (const Object*& bus = buses[node_at(*terminal)]; bus == nullptr)
        bus = terminal->link("Terminal.TopologicalNode");
    }
  }
  for (std::size_t node = 0; node < buses.size(); ++node) {
    if (buses[node] != nullptr) {
      NodeIndex& chosen = by_bus_.emplace(buses[node], node).first->second;
      if (found_.nodes[node].node.is_bus_bar && !found_.nodes[chosen].node.is_bus_bar)
        chosen = static_cast<NodeIndex>(node);
    }
    // Each operator solves its own model, so a border's node can have several voltages.
    const Object* solved = nullptr;
    for (const Object* one : voltages.to(buses[node])) {
      if (one->number("SvVoltage.v") <= 0) continue;
      if (solved == nullptr) solved = one;
      if (one->number("SvVoltage.v") == solved->number("SvVoltage.v")) continue;
      builder_.set_subject(found_.nodes[node].node.label);
      builder_.note("the SV files give this node different voltages, which shows as a mismatch beside it");
    }
    if (solved == nullptr) continue;
    if (!std::exchange(is_solved_, true)) {
      for (auto& row : found_.nodes) row.bus.voltage_pu = 0;
    }
    Bus& bus = found_.nodes[node].bus;
    bus.voltage_pu = std::polar(solved->number("SvVoltage.v") / bus.base_kv,
                                to_radians(solved->number("SvVoltage.angle")));
  }
}

NodeIndex Connectivity::node_at(const Object& terminal) const {
  const auto found = by_terminal_.find(&terminal);
  if (found == by_terminal_.end()) terminal.fail("a transformer's winding takes this for a terminal");
  return found->second;
}

std::optional<NodeIndex> Connectivity::node_of_bus(const Object* bus) const {
  const auto found = by_bus_.find(bus);
  return found == by_bus_.end() ? std::nullopt : std::optional(found->second);
}

bool Connectivity::is_at_edge(const Object& terminal) const {
  const Object& node = *sources_[node_at(terminal)];
  return node.type().empty() || !boundary_points_.to(&node).empty() ||
         node.flag("ConnectivityNode.boundaryPoint", node.flag("TopologicalNode.boundaryPoint", false));
}

std::vector<NodeIndex> Connectivity::nodes_in(const ObjectList& containers) const {
  std::unordered_set<const Object*> places;
  for (const Object* container : containers)
    places.insert(either(follow(container, "Bay.VoltageLevel"), container));
  places.erase(nullptr);
  std::vector<NodeIndex> nodes;
  for (NodeIndex node = 0; node < std::ssize(sources_) && !places.empty(); ++node) {
    const Object* level = container_of(*sources_[node]);
    if (places.contains(level) || places.contains(follow(level, "VoltageLevel.Substation")))
      nodes.push_back(node);
  }
  return nodes;
}

NodeIndex Connectivity::connect(const Object& terminal) {
  const NodeIndex node = node_at(terminal);
  if (is_connected(terminal) || sources_[node] == &terminal) return node;
  const Label label{
      std::string(terminal.id()),
      fmt::format("{} end {}", terminal.required_link("Terminal.ConductingEquipment").label().name,
                  terminal.whole("ACDCTerminal.sequenceNumber", 1))};
  const NodeIndex own = add_node_beside(node, label);
  found_.switches.push_back({{label, node, own, SwitchKind::terminal, false}});
  return own;
}

NodeIndex Connectivity::add_node_beside(NodeIndex other, Label label) {
  NodeBreakerCase::NodeRow row{{.label = std::move(label), .substation = found_.nodes[other].node.substation},
                               found_.nodes[other].bus};
  row.bus.name = found_.substations[row.node.substation].name + '/' + row.node.label.name;
  row.bus.voltage_pu = is_solved_ ? 0 : 1;
  found_.nodes.push_back(std::move(row));
  return static_cast<NodeIndex>(found_.nodes.size() - 1);
}

// Bus bars choose first, since theirs are the numbers that users see.
void Connectivity::number_nodes() {
  NodeNumbers numbers;
  for (const bool bus_bars : {true, false}) {
    for (auto& [node, bus] : found_.nodes) {
      if (node.is_bus_bar == bus_bars) node.number = numbers.take(node.lasting_id());
    }
  }
}

}  // namespace meridian::grid::cgmes
