#include "grid/table_names.hpp"

#include "grid/arrangement.hpp"
#include "grid/finder.hpp"
#include "grid/star.hpp"
#include "tables/text.hpp"

namespace meridian::grid {

BusNames::BusNames(const tables::CsvReader& table, const Network& network)
    : table_(table), network_(network), topology_(network) {}

bool BusNames::is_outdated(const std::function<std::int32_t()>& find) const {
  try {
    if (is_carried()) find();
    return false;
  } catch (const Error& error) {
    fmt::print(stderr, "meridian: {}; this carried row is left out\n", error.what());
    return true;
  }
}

void BusNames::yield_to_case(std::string_view what_it_has) const {
  fmt::print(
      stderr,
      "meridian: {}: the case has {}, and this row yields to that unless you empty its cell under carried\n",
      table_.where(), what_it_has);
}

const Directory& BusNames::directory() const {
  return directory_ ? *directory_ : directory_.emplace(network_);
}

std::vector<NodeIndex> BusNames::nodes_in(tables::Column column) const {
  std::vector<NodeIndex> found;
  const std::string_view text = table_.text(column);
  if (!text.empty() && !as_number(text)) {
    found = directory().find_nodes(text);
    // What is no name may yet be a number as a spreadsheet writes it.
    const bool has_letter = std::ranges::any_of(text, [](unsigned char c) { return std::isalpha(c) != 0; });
    if (!found.empty() || (has_letter && !tables::parse_number(text))) return found;
  }
  const std::int64_t number = table_.integer(column, 0, std::numeric_limits<std::int32_t>::max());
  if (const BusIndex bus = topology_.find_bus(number); bus >= 0) return {bus};
  if (network_.equipment && nodes_by_number_.empty()) {
    for (const Node& node : network_.equipment->nodes)
      nodes_by_number_.emplace(node.number, nodes_by_number_.size());
  }
  if (const auto node = nodes_by_number_.find(number); node != nodes_by_number_.end())
    found.push_back(node->second);
  return found;
}

NodeIndex BusNames::node_in(tables::Column column) const {
  const std::vector<NodeIndex> found = nodes_in(column);
  if (found.empty())
    table_.fail("the case has no bus {}", tables::printable(table_.text(column).substr(0, 100)));
  if (found.size() > 1) {
    table_.fail("{} buses or nodes are named {}; give a number, an mRID, or SUBSTATION/NAME", found.size(),
                tables::excerpt(table_.text(column)));
  }
  return found.front();
}

NodeIndex PlaceColumns::node_at(const BranchEnd& end) const {
  return network_.equipment->branches[end.branch].at(end.end);
}

// Beside equipment, `bus` only tells which side or which namesake is meant. Equipment may have passed to
// another bar since the row was written, and the bus may be gone.
void PlaceColumns::keep_nearest(auto& candidates, const auto& node_of) const {
  const std::vector<NodeIndex> nodes = table_.has(bus_) ? nodes_in(bus_) : std::vector<NodeIndex>{};
  if (nodes.size() != 1 || candidates.empty()) return;
  const Bus& named = network_.buses[bus_of(nodes.front())];
  const auto distance = [&](const auto& candidate) {
    const Bus& own = network_.buses[bus_of(node_of(candidate))];
    return &own == &named ? 0 : own.substation == named.substation && own.base_kv == named.base_kv ? 1 : 2;
  };
  const int least = distance(std::ranges::min(candidates, {}, distance));
  if (least == 2) {
    table_.fail("{}{} isn't in the substation and at the voltage of bus {}",
                table_.has(end_) ? "that end of " : "", tables::excerpt(table_.text(equipment_)),
                named.number);
  }
  std::erase_if(candidates, [&](const auto& candidate) { return distance(candidate) > least; });
}

std::optional<EquipmentRef> PlaceColumns::named(std::initializer_list<EquipmentKind> kinds) const {
  std::vector<EquipmentRef> found = directory().find_all(table_.text(equipment_), kinds);
  keep_nearest(found, [&](EquipmentRef ref) { return node_of(*network_.equipment, ref); });
  if (found.size() > 1) {
    table_.fail("{} pieces of equipment are named {}; give an mRID, or SUBSTATION/NAME", found.size(),
                tables::excerpt(table_.text(equipment_)));
  }
  return found.empty() ? std::nullopt : std::optional(found.front());
}

// A three-winding transformer's ends are the first ends of its windings' branches.
std::vector<BranchEnd> PlaceColumns::named_ends() const {
  const Equipment& equipment = *network_.equipment;
  const std::string text(table_.text(equipment_));
  const std::string wanted = table_.keyword(end_);
  std::vector<BranchEnd> ends;
  bool is_known = false;
  const auto offer = [&](const std::string& name, End end, std::size_t number) {
    for (const EquipmentRef& ref : directory().find_all(name, {EquipmentKind::branch})) {
      const BranchEnd offered{ref.index, end, bus_at(network_.branches[ref.index], opposite(end))};
      const Label& substation = equipment.substations[equipment.nodes[node_at(offered)].substation];
      is_known = true;
      const bool is_new = ends.empty() || ends.back().branch != ref.index || ends.back().end != end;
      if (is_new && (wanted.empty() || tables::parse_number(wanted) == number ||
                     wanted == tables::lower_case(substation.name) || plain_id(wanted) == substation.id))
        ends.push_back(offered);
    }
  };
  offer(text, End::from, 1);
  offer(text, End::to, 2);
  for (std::size_t winding = 1, windings = is_known ? 0 : 3; winding <= windings; ++winding) {
    const Label label = winding_label({text, text}, winding);
    for (const std::string& name : {label.id, label.name}) offer(name, End::from, winding);
  }
  if (is_known && ends.empty())
    table_.fail_cell(end_, "the number of one of its ends, or that end's substation");
  keep_nearest(ends, [&](const BranchEnd& end) { return node_at(end); });
  return ends;
}

BranchEnd PlaceColumns::named_branch_end() const {
  std::vector<BranchEnd> ends = named_ends();
  if (ends.empty())
    table_.fail("the case has no {} that this row could be for", tables::excerpt(table_.text(equipment_)));
  if (!names_an_end()) std::erase_if(ends, [](const BranchEnd& end) { return end.end == End::to; });
  if (ends.size() > 1)
    table_.fail("{} branch ends fit this row; give the equipment's mRID, and its end", ends.size());
  return ends.front();
}

NodeIndex PlaceColumns::node() const {
  if (!names_equipment()) return node_in(table_.has(bus_) || !table_.has(equipment_) ? bus_ : equipment_);
  using enum EquipmentKind;
  auto ref = table_.has(end_) ? std::nullopt : named({EquipmentKind::node});
  if (!ref && named_ends().empty()) ref = named({generator, load, shunt});
  return ref ? node_of(*network_.equipment, *ref) : node_at(branch_end());
}

BranchEnd PlaceColumns::branch_end() const {
  if (names_equipment()) {
    const BranchEnd end = named_branch_end();
    if (!names_an_end() && !is_feeder(network_.branches[end.branch]))
      table_.fail("say which end of {} this is, in the column end or bus",
                  tables::excerpt(table_.text(equipment_)));
    return end;
  }
  if (const auto end = end_of_plain_feeder()) return *end;
  return table_.has(branch_) ? end_by_row() : end_by_far_bus();
}

// Open switches count too: past a bypass, the breaker's bit says nothing of the branch.
std::optional<BranchEnd> PlaceColumns::only_end_behind(NodeIndex node, SwitchIndex breaker) const {
  constexpr std::size_t bay_nodes_max = 32;
  const Equipment& equipment = *network_.equipment;
  if (terminals_at_.empty()) {
    terminals_at_.resize(equipment.nodes.size());
    for_each_terminal(equipment, [&](NodeIndex at) { ++terminals_at_[at]; });
    for (SwitchIndex index = 0; const Switch& one : equipment.switches) {
      switches_at_.emplace(one.from, index);
      switches_at_.emplace(one.to, index++);
    }
  }
  std::vector bay{node};
  std::optional<BranchEnd> found;
  int terminals = 0, breaker_sides = 0;
  for (std::size_t next = 0; next < bay.size(); ++next) {  // NOLINT(modernize-loop-convert): it grows.
    const NodeIndex at = bay[next];
    if (bay.size() > bay_nodes_max) return std::nullopt;
    terminals += terminals_at_[at];
    for (const BranchEnd& end : topology_.ends_at(bus_of(at))) {
      if (node_at(end) == at) found = end;
    }
    for (auto [one, last] = switches_at_.equal_range(at); one != last; ++one) {
      const Switch& device = equipment.switches[one->second];
      const NodeIndex beyond = device.from == at ? device.to : device.from;
      breaker_sides += one->second == breaker ? 1 : 0;
      if (one->second != breaker && std::ranges::count(bay, beyond) == 0) bay.push_back(beyond);
    }
  }
  return terminals == 1 && breaker_sides == 1 ? found : std::nullopt;
}

BranchEnd PlaceColumns::switched_end() const {
  const auto ref =
      names_equipment() && named_ends().empty() ? named({EquipmentKind::switching_device}) : std::nullopt;
  if (!ref) return branch_end();
  const Switch& breaker = network_.equipment->switches[ref->index];
  for (const NodeIndex side : {breaker.to, breaker.from}) {
    if (const auto end = only_end_behind(side, ref->index)) return *end;
  }
  table_.fail("opening {} alone takes no one branch out, so its bit can't be used; report it through SCADA",
              tables::excerpt(table_.text(equipment_)));
}

std::optional<BranchEnd> PlaceColumns::end_of_plain_feeder() const {
  if (!table_.has(equipment_)) return std::nullopt;
  for (const BranchEnd& end : topology_.ends_at(bus())) {
    const Branch& branch = network_.branches[end.branch];
    if (is_feeder(branch) && branch.circuit == table_.keyword(equipment_)) return end;
  }
  return std::nullopt;
}

std::optional<Feeder> PlaceColumns::feeder() const {
  using enum EquipmentKind;
  if (names_equipment()) {
    const auto ref = named({generator, load, shunt});
    if (!ref) return std::nullopt;
    const std::vector<BranchEnd> ends = named_ends();
    if (ends.empty()) return ref;
    if (!table_.has(end_) && !is_feeder(network_.branches[ends.front().branch]))
      table_.fail("a branch and other equipment are both named {}; give an mRID",
                  tables::excerpt(table_.text(equipment_)));
    return std::nullopt;
  }
  const std::string word = table_.keyword(equipment_);
  if (word.empty() || end_of_plain_feeder()) return std::nullopt;
  if (word == "load" && !network_.buses[bus()].zero_injection) return Feeder{load, bus()};
  if (word == "generator" && std::ranges::count(network_.generators, bus(), &Generator::bus) > 0)
    return Feeder{generator, bus()};
  if (!table_.has(to_bus_) && !table_.has(branch_))
    table_.fail_cell(equipment_,
                     "load or generator, at a bus that has one, since this case has no names for equipment");
  return std::nullopt;
}

BranchEnd PlaceColumns::end_by_row() const {
  const std::vector<Branch>& branches = network_.branches;
  const std::vector<BranchIndex>& loops = network_.loops_before;
  const std::int64_t row = table_.integer(branch_, 1, std::ssize(branches) + std::ssize(loops));
  auto index = static_cast<BranchIndex>(row - 1);
  for (const BranchIndex next : loops) {
    if (index == next) table_.fail("branch {} joins a bus to itself, or to one that the case lacks", row);
    if (index < next) break;
    --index;
  }
  const Branch& branch = branches[index];
  const End end = branch.from == bus() ? End::from : End::to;
  const BusIndex far_bus = bus_at(branch, opposite(end));
  if (bus_at(branch, end) != bus() || (table_.has(to_bus_) && to_bus() != far_bus) ||
      (table_.has(to_bus_) && table_.has(circuit_) && end_by_far_bus().branch != index)) {
    table_.fail("branch {} is circuit {} from bus {} to bus {}, which doesn't fit the rest of this row", row,
                branch.circuit, network_.buses[branch.from].number, network_.buses[branch.to].number);
  }
  return {index, end, far_bus};
}

// A star's name outlasts edits of the case, which its number doesn't.
BusIndex PlaceColumns::to_bus() const {
  if (!table_.keyword(to_bus_).starts_with("star ")) return bus_in(to_bus_);
  const std::string name =
      std::string(star_name_prefix) + table_.keyword(to_bus_).substr(star_name_prefix.size());
  const std::string unit = tables::lower_case(unit_of({.number = first_star_number, .name = name}));
  for (const BranchEnd& end : topology_.ends_at(bus())) {
    if (tables::lower_case(unit_of(network_.buses[end.far_bus])) == unit) return end.far_bus;
  }
  table_.fail_cell(
      to_bus_, fmt::format("a bus number, or a star beside bus {} as in Star 1-2-3 1", table_.text(bus_)));
}

BranchEnd PlaceColumns::end_by_far_bus() const {
  if (!table_.has(to_bus_))
    table_.fail("name the branch, by to_bus and circuit, by its row in branch, or in equipment");
  const BusIndex far_bus = to_bus();
  std::string_view circuit = table_.text(circuit_);
  if (circuit.ends_with(".0")) circuit.remove_suffix(2);
  if (const auto end = topology_.find_end(bus(), far_bus, circuit)) return *end;

  std::string circuits;
  for (const BranchEnd& end : topology_.ends_at(bus())) {
    if (end.far_bus == far_bus) circuits += ", " + network_.branches[end.branch].circuit;
  }
  if (circuits.empty()) {
    table_.fail("no branch joins bus {} to bus {}", table_.text(bus_), table_.text(to_bus_));
  }
  table_.fail("circuit should name a branch from bus {} to bus {}: one of {}", table_.text(bus_),
              table_.text(to_bus_), circuits.substr(2));
}

}  // namespace meridian::grid
