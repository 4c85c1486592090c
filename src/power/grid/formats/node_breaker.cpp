#include "grid/formats/node_breaker.hpp"

#include "grid/disjoint_sets.hpp"
#include "grid/formats/unread.hpp"

namespace meridian::grid {
namespace {

class BusFinder {
 public:
  BusFinder(NodeBreakerCase found, CaseBuilder& builder)
      : found_(std::move(found)), builder_(builder), size_(static_cast<NodeIndex>(found_.nodes.size())) {}

  ImportedCase build(std::string format) {
    join_sections();
    retain_bypasses();
    turn_retained_switches_into_branches();
    join_sections();
    choose_buses();
    place_stubs();
    add_nodes();
    add_branches();
    turn_netted_loads_into_generators();
    add_injections();
    free_buses();
    add_shunts();
    ImportedCase imported = builder_.finish(std::move(format));
    join_substations(imported.network);
    builder_.attach(imported.network, std::move(equipment_));
    return imported;
  }

 private:
  [[nodiscard]] const Bus& pattern_of(NodeIndex node) const { return found_.nodes[node].bus; }
  [[nodiscard]] auto precedence_of(NodeIndex node) const {
    return std::pair(!found_.nodes[node].node.is_bus_bar, node);
  }
  bool is_on_a_bus(NodeIndex node) { return is_bus_[sections_.find(node)]; }
  BusIndex bus_of(NodeIndex node) { return bus_[sections_.find(node)]; }

  void join_sections() {
    sections_ = DisjointSets(size_);
    for (auto& [device, retained] : found_.switches) {
      const Bus& from = pattern_of(device.from);
      const Bus& to = pattern_of(device.to);
      retained |= from.base_kv != to.base_kv || (device.closed && from.number != to.number);
      if (device.closed && !retained) sections_.join(device.from, device.to);
    }
  }

  // A branch needs two buses, even while closed switches join its ends, as they do a bypassed capacitor's.
  void retain_bypasses() {
    std::vector<bool> parted(size_);
    const auto part = [&](NodeIndex from, NodeIndex to) {
      if (sections_.find(from) == sections_.find(to))
        parted[std::max(precedence_of(from), precedence_of(to)).second] = true;
    };
    for (const auto& [label, branch] : found_.branches) part(branch.from, branch.to);
    for (auto& [device, retained] : found_.switches) {
      retained = (retained && sections_.find(device.from) != sections_.find(device.to)) ||
                 (device.closed && device.from != device.to && (parted[device.from] || parted[device.to]));
    }
  }

  void turn_retained_switches_into_branches() {
    for (const auto& [device, retained] : found_.switches) {
      if (!retained) continue;
      Branch tie =
          conductor_between(pattern_of(device.from).base_kv, pattern_of(device.to).base_kv, 1, {}, {});
      tie.from = device.from;
      tie.to = device.to;
      tie.impedance_pu = {0, least_impedance_pu};
      tie.in_service = device.closed;
      found_.branches.push_back({device.label, std::move(tie)});
      builder_.set_subject(device.label);
      builder_.note("a switch that is retained, joins two buses or bypasses a branch became a branch");
    }
    std::erase_if(found_.switches, [](const auto& row) { return row.retained; });
  }

  // By section: whether it has a branch in service, through which it reaches a load or generator.
  std::vector<bool> live_sections() {
    DisjointSets islands = sections_;
    for (const auto& [label, branch] : found_.branches) {
      if (branch.in_service) islands.join(branch.from, branch.to);
    }
    std::vector<bool> has_power(size_), live(size_);
    for (const Load& load : found_.loads) {
      if (load.power_pu != Complex{}) has_power[islands.find(load.node)] = true;
    }
    for (const auto& row : found_.generators) {
      if (row.generator.in_service) has_power[islands.find(row.generator.bus)] = true;
    }
    for (const auto& [label, branch] : found_.branches) {
      if (branch.in_service && has_power[islands.find(branch.from)])
        live[sections_.find(branch.from)] = live[sections_.find(branch.to)] = true;
    }
    return live;
  }

  void drop_open_ends() {
    std::vector<int> terminals(size_);
    for (const auto& [label, branch] : found_.branches) {
      for (const NodeIndex node : {branch.from, branch.to})
        terminals[sections_.find(node)] += branch.in_service ? 1 : 0;
    }
    for (const auto& row : found_.generators) ++terminals[sections_.find(row.generator.bus)];
    for (const Load& load : found_.loads) ++terminals[sections_.find(load.node)];
    for (const Shunt& shunt : found_.shunts) ++terminals[sections_.find(shunt.node)];
    for (NodeIndex section = 0; section < size_; ++section)
      is_bus_[section] = is_bus_[section] && terminals[section] > 1;
  }

  // Live sections are buses. A yard, which is what switches could join, has one even if all of it is dead.
  void choose_buses() {
    is_bus_ = live_sections();
    if (!found_.open_ends_are_buses) drop_open_ends();
    std::unordered_map<std::int32_t, NodeIndex> first_with_number;
    for (NodeIndex node = 0; node < size_; ++node) {
      if (const std::int32_t number = pattern_of(node).number; number != 0)
        yards_.join(node, first_with_number.emplace(number, node).first->second);
    }
    for (const auto& [device, retained] : found_.switches) {
      if (pattern_of(device.from).number == pattern_of(device.to).number) yards_.join(device.from, device.to);
    }
    std::vector<bool> has_bus(size_);
    for (NodeIndex node = 0; node < size_; ++node) {
      if (is_bus_[node]) has_bus[yards_.find(node)] = true;
    }
    by_precedence_.resize(size_);
    std::iota(by_precedence_.begin(), by_precedence_.end(), 0);
    std::ranges::sort(by_precedence_, {}, [&](NodeIndex node) { return precedence_of(node); });
    for (const NodeIndex node : by_precedence_) {
      if (!has_bus[yards_.find(node)]) has_bus[yards_.find(node)] = is_bus_[sections_.find(node)] = true;
    }
    for (const auto& [label, branch] : found_.branches) {
      if (yards_.find(branch.from) == yards_.find(branch.to))
        is_bus_[sections_.find(branch.from)] = is_bus_[sections_.find(branch.to)] = true;
    }
    std::vector<bool> anchored(size_);
    for (const NodeIndex node : by_precedence_) {
      if (is_on_a_bus(node) && !anchored[sections_.find(node)]) anchors_.push_back(node);
      anchored[sections_.find(node)] = true;
    }
    std::ranges::sort(anchors_, {}, [&](NodeIndex node) { return std::pair(pattern_of(node).number, node); });
  }

  // A stub belongs to the bus of its yard that the fewest open switches part it from.
  void place_stubs() {
    std::vector<std::vector<NodeIndex>> neighbours(size_);
    for (const auto& [device, retained] : found_.switches) {
      if (device.closed || yards_.find(device.from) != yards_.find(device.to)) continue;
      neighbours[sections_.find(device.from)].push_back(sections_.find(device.to));
      neighbours[sections_.find(device.to)].push_back(sections_.find(device.from));
    }
    bus_.assign(size_, -1);
    std::vector<BusIndex> of_yard(size_, -1);
    std::vector<NodeIndex> reached;
    for (BusIndex bus = 0; bus < std::ssize(anchors_); ++bus) {
      bus_[reached.emplace_back(sections_.find(anchors_[bus]))] = bus;
      if (BusIndex& first = of_yard[yards_.find(anchors_[bus])]; first < 0) first = bus;
    }
    for (std::size_t next = 0; next < reached.size(); ++next) {
      for (const NodeIndex section : neighbours[reached[next]]) {
        if (bus_[section] >= 0) continue;
        bus_[section] = bus_[reached[next]];
        reached.push_back(section);
      }
    }
    for (NodeIndex node = 0; node < size_; ++node) {
      if (bus_of(node) < 0) bus_[sections_.find(node)] = of_yard[yards_.find(node)];
    }
  }

  void add_nodes() {
    equipment_.substations = std::move(found_.substations);
    position_.assign(size_, -1);
    // Where a file's voltages are incomplete, any node of a section can tell its bus's.
    std::vector<Complex> voltages_pu(size_);
    for (const NodeIndex node : by_precedence_) {
      if (Complex& known = voltages_pu[sections_.find(node)]; known == Complex{})
        known = pattern_of(node).voltage_pu;
    }
    const auto add = [&](NodeIndex node) -> Node& {
      position_[node] = static_cast<NodeIndex>(equipment_.nodes.size());
      found_.nodes[node].node.bus = bus_of(node);
      return equipment_.nodes.emplace_back(found_.nodes[node].node);
    };
    for (const NodeIndex node : anchors_) {
      Node& anchor = add(node);
      Bus bus = pattern_of(node);
      bus.voltage_pu = voltages_pu[sections_.find(node)];
      builder_.set_subject(anchor.label);
      if (builder_.has_bus(bus.number)) {
        bus.name += '/' + anchor.label.name;
        builder_.note("open switches split a bus, and this section of it has its first node's number");
      } else if (bus.number != 0) {
        anchor.number = bus.number;
      }
      bus.number = anchor.number;
      builder_.add_bus(std::move(bus));
    }
    for (const NodeIndex node : by_precedence_) {
      if (position_[node] < 0) add(node);
    }
    for (auto& [device, retained] : found_.switches) {
      device.from = position_[device.from];
      device.to = position_[device.to];
      equipment_.switches.push_back(std::move(device));
    }
  }

  void add_branches() {
    for (const Tap& tap : found_.taps) widen_ranges(found_.branches[tap.branch].branch, tap);
    equipment_.taps = std::move(found_.taps);
    for (auto& [label, branch] : found_.branches) {
      const bool connected = is_on_a_bus(branch.from) && is_on_a_bus(branch.to);
      const bool is_switch = equipment_.branches.size() >= own_branches_;
      builder_.set_subject(label);
      equipment_.branches.push_back({std::move(label), position_[branch.from], position_[branch.to],
                                     branch.in_service || (!connected && !is_switch)});
      branch.in_service &= connected;
      branch.from = bus_of(branch.from);
      branch.to = bus_of(branch.to);
      builder_.add_branch(std::move(branch));
    }
  }

  void turn_netted_loads_into_generators() {
    std::vector<PlacedLoad> placed;
    placed.reserve(found_.loads.size());
    for (const Load& load : found_.loads) placed.push_back({yards_.find(load.node), load.power_pu});
    const std::vector<bool> sources = find_netted_sources(placed);
    for (std::size_t index = 0; Load & load : std::exchange(found_.loads, {})) {
      if (sources[index++]) {
        found_.generators.push_back(
            {std::move(load.label), generator_of_unknown_size(load.node, -load.power_pu)});
      } else {
        found_.loads.push_back(std::move(load));
      }
    }
  }

  void free_buses() {
    std::vector<Bus>& buses = builder_.network().buses;
    for (const NodeIndex node : found_.free_nodes) allow_any_current(buses[bus_of(node)]);
    std::map<NodeIndex, std::vector<BusIndex>> by_yard;
    for (const NodeIndex node : found_.guessed_nodes) by_yard[yards_.find(node)];
    for (const NodeIndex anchor : anchors_) {
      if (by_yard.contains(yards_.find(anchor))) by_yard[yards_.find(anchor)].push_back(bus_of(anchor));
    }
    for (const auto& [yard, sections] : by_yard) {
      if (sections.size() < 2) continue;
      for (const BusIndex bus : sections) allow_any_current(buses[bus]);
      builder_.set_subject(equipment_.nodes[sections.front()].label);
      builder_.note(
          "this bus is split and has equipment at no node, so any current may flow at its sections");
    }
  }

  void add_injections() {
    for (auto& [label, generator, type] : found_.generators) {
      const NodeIndex node = generator.bus;
      equipment_.generators.push_back(
          {std::move(label), position_[node], generator.in_service || !is_on_a_bus(node)});
      generator.in_service &= is_on_a_bus(node);
      generator.bus = bus_of(node);
      Bus& bus = builder_.network().buses[generator.bus];
      if (generator.in_service) bus.type = std::max(bus.type, type);
      builder_.add_generator(generator);
    }
    for (Load& load : found_.loads) {
      builder_.add_load(bus_of(load.node), is_on_a_bus(load.node) ? load.power_pu : Complex{});
      load.node = position_[load.node];
    }
    equipment_.loads = std::move(found_.loads);
  }

  // Any shunt can be switched in or out, so all of them count towards the range.
  void add_shunts() {
    for (Shunt& shunt : found_.shunts) {
      Bus& bus = builder_.network().buses[bus_of(shunt.node)];
      Steps<Complex>& sections = shunt.sections;
      if (is_on_a_bus(shunt.node)) {
        bus.shunt_pu += sections.at(sections.position);
      } else if (sections.position == 0 && sections.has(1)) {
        sections.position = 1;  // Its breaker may be all that SCADA reports of it.
      }
      widen_range(bus, shunt);
      shunt.node = position_[shunt.node];
    }
    equipment_.shunts = std::move(found_.shunts);
  }

  // Transformers, ties and switches may cross from one of the file's substations to another.
  void join_substations(Network& network) const {
    DisjointSets joined(network.buses.size());
    std::unordered_map<std::int32_t, BusIndex> by_branches, by_file;
    for (BusIndex bus = 0; bus < std::ssize(network.buses); ++bus) {
      joined.join(bus, by_branches.emplace(network.buses[bus].substation, bus).first->second);
      joined.join(bus, by_file.emplace(equipment_.nodes[bus].substation, bus).first->second);
    }
    for (const Switch& device : equipment_.switches)
      joined.join(equipment_.nodes[device.from].bus, equipment_.nodes[device.to].bus);
    const std::vector<std::int32_t> labels = joined.labels();
    for (std::size_t bus = 0; bus < labels.size(); ++bus) network.buses[bus].substation = labels[bus];
  }

  NodeBreakerCase found_;
  CaseBuilder& builder_;
  NodeIndex size_;
  std::size_t own_branches_ = found_.branches.size();  // Retained switches follow them.
  DisjointSets sections_{0};
  DisjointSets yards_{found_.nodes.size()};
  std::vector<bool> is_bus_;   // By section.
  std::vector<BusIndex> bus_;  // By section.
  std::vector<NodeIndex> by_precedence_, anchors_;
  std::vector<NodeIndex> position_;  // Of each node that was found, in `equipment_`.
  Equipment equipment_;
};

}  // namespace

ImportedCase build_buses(NodeBreakerCase found, CaseBuilder& builder, std::string format) {
  return BusFinder(std::move(found), builder).build(std::move(format));
}

Branch conductor_between(double from_kv, double to_kv, double base_mva, Complex ohms, Complex siemens) {
  const double base_ohms = to_kv * to_kv / base_mva;
  const double tap = from_kv > 0 && to_kv > 0 ? to_kv / from_kv : 1;
  const double end_conductance_pu = siemens.real() * base_ohms / 2;
  return {.circuit = "",
          .impedance_pu = ohms / base_ohms,
          .charging_pu = siemens.imag() * base_ohms,
          .from_shunt_pu = end_conductance_pu / (tap * tap),
          .to_shunt_pu = end_conductance_pu,
          .tap = tap,
          .tap_range = tap == 1 ? std::nullopt : std::optional(Range{tap, tap})};
}

}  // namespace meridian::grid
