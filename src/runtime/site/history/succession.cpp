#include "site/history/succession.hpp"

#include "grid/equipment/equipment.hpp"
#include "grid/star.hpp"

namespace meridian::site {
namespace {

BranchName name_in(const grid::Network& network, grid::BranchIndex index) {
  const grid::Branch& branch = network.branches[index];
  const auto [bus, to_bus] = std::minmax(network.buses[branch.from].number, network.buses[branch.to].number);
  return {bus, to_bus, branch.circuit};
}

struct Numbered {
  std::string id;  // Empty if several have the same marks.
  const grid::Branch* branch = nullptr;
};

// A RAW file's switches, branches and taps, by their place and name. An impedance stands in for a name.
std::map<std::string, Numbered> by_marks(const grid::Network& network) {
  const grid::Equipment& equipment = *network.equipment;
  std::map<std::string, Numbered> marked;
  const auto add = [&](const std::string& place, const grid::Label& label, const grid::Branch* branch) {
    if (label.name.empty() && branch == nullptr) return;
    const std::string name =
        !label.name.empty() ? label.name
                            : fmt::format("{} {}", branch->impedance_pu.real(), branch->impedance_pu.imag());
    if (const auto [one, is_new] = marked.try_emplace(place + '\n' + name, Numbered{label.id, branch});
        !is_new)
      one->second.id.clear();
  };
  const auto ends_of = [&](const grid::Branch& branch) {
    return std::pair(network.buses[branch.from].number, network.buses[branch.to].number);
  };
  for (const grid::Switch& device : equipment.switches) {
    if (device.label.id.starts_with("switch-"))
      add("switch " + equipment.substations[equipment.nodes[device.from].substation].name, device.label,
          nullptr);
  }
  for (std::size_t index = 0; index < equipment.branches.size(); ++index) {
    const auto [from, to] = ends_of(network.branches[index]);
    if (const grid::Label& label = equipment.branches[index].label; label.id.starts_with("branch-"))
      add(fmt::format("branch {} {}", std::min(from, to), std::max(from, to)), label,
          &network.branches[index]);
  }
  for (const auto& tap : equipment.taps) {
    // A position means something else at the other winding.
    const auto [from, to] = ends_of(network.branches[tap.branch]);
    if (tap.label.id.starts_with("tap-branch-"))
      add(fmt::format("tap {} {}", from, to), tap.label, &network.branches[tap.branch]);
  }
  return marked;
}

// How many of a bus's branches are found at that bus of another network, by their impedances and far ends.
auto branches_kept(const grid::Network& before, std::span<const grid::BranchEnd> ends,
                   const grid::Network& after, std::span<const grid::BranchEnd> candidates) {
  return std::ranges::count_if(ends, [&](const grid::BranchEnd& end) {
    return std::ranges::any_of(candidates, [&](const grid::BranchEnd& other) {
      const grid::Bus &then = before.buses[end.far_bus], &now = after.buses[other.far_bus];
      return is_alike(before.branches[end.branch], after.branches[other.branch]) &&
             (then.number == now.number || (!then.name.empty() && then.name == now.name));
    });
  });
}

}  // namespace

std::map<std::string, std::string> reidentified(const grid::Network& before, const grid::Network& after) {
  std::map<std::string, std::string> ids;
  if (!before.equipment || !after.equipment) return ids;
  auto now = by_marks(after);
  std::map<std::string, const grid::Branch*> branches;
  for (const auto& [marks, one] : now) branches[one.id] = one.branch;
  for (const auto& [marks, old] : by_marks(before)) {
    const Numbered& heir = now[marks];
    if (old.id.empty() || heir.id.empty() || heir.id == old.id) continue;
    // If the impedance stays with the id, and doesn't go with the name, the name was only corrected.
    const grid::Branch* same_id = branches[old.id];
    if (same_id == nullptr || !is_alike(*same_id, *old.branch) || is_alike(*heir.branch, *old.branch))
      ids[old.id] = heir.id;
  }
  for (const auto& [old_id, id] : std::map(ids)) ids.try_emplace(id);
  return ids;
}

Succession::Succession(const grid::Network& before, const grid::Network& after)
    : before_(before), after_(after), old_(before), new_(after) {
  std::multimap<std::string_view, grid::BusIndex> renamed;  // The names that have newly come to some number.
  for (const grid::Bus& bus : after.buses) {
    const grid::BusIndex former = old_.find_bus(bus.number);
    // A star is followed by its unit, whatever its number.
    if (!bus.name.empty() && grid::unit_of(bus).empty() &&
        (former < 0 || before.buses[former].name != bus.name))
      renamed.emplace(bus.name, new_.find_bus(bus.number));
  }
  for (grid::BusIndex bus = 0; bus < std::ssize(before.buses); ++bus) {
    const auto kept_at = [&](grid::BusIndex now) {
      return branches_kept(before, old_.ends_at(bus), after, new_.ends_at(now));
    };
    const grid::BusIndex same_number = new_.find_bus(before.buses[bus].number);
    if (same_number >= 0 && after.buses[same_number].name == before.buses[bus].name) continue;
    // If more of its branches stay with the number than go with the name, the name was only corrected.
    const auto [first, last] = renamed.equal_range(before.buses[bus].name);
    if (std::any_of(first, last, [&](const auto& named) {
          return same_number < 0 || kept_at(named.second) >= kept_at(same_number);
        }))
      moved_.insert(before.buses[bus].number);
  }
}

bool Succession::is_renumbered(grid::BranchIndex index) const {
  const grid::Branch& branch = before_.branches[index];
  bool are_names_kept = true;
  for (const grid::Bus* bus : {&before_.buses[branch.from], &before_.buses[branch.to]}) {
    if (!grid::unit_of(*bus).empty()) continue;
    const grid::BusIndex now = new_.find_bus(bus->number);
    if (now >= 0 && !bus->name.empty() && after_.buses[now].name == bus->name) continue;
    if (moved_.contains(bus->number)) return true;
    are_names_kept = false;
  }
  const auto is_between = [&](const BranchName& name, const grid::Network& network,
                              const grid::Topology& topology) {
    return std::ranges::any_of(circuits_of(name, "", network, topology),
                               [&](const Circuit& circuit) { return is_alike(circuit.branch, branch); });
  };
  if (are_names_kept || is_between(name_in(before_, index), after_, new_)) return false;
  for (grid::BranchIndex other = 0; other < std::ssize(after_.branches); ++other) {
    if (is_alike(after_.branches[other], branch) && !is_between(name_in(after_, other), before_, old_))
      return circuits_of(name_in(before_, index), "", before_, old_).front().star.empty();
  }
  return false;
}

bool Succession::has_passed_its_numbers_to(grid::BranchIndex index, grid::BranchIndex other) const {
  const BranchName own = name_in(before_, index), others = name_in(after_, other);
  return own.bus == others.bus && own.to_bus == others.to_bus && is_renumbered(index);
}

Succession::Heir Succession::heir_of(grid::BranchIndex index) const {
  const BranchName name = name_in(before_, index);
  std::optional<MeantBranch> meant = MeantBranch::find(name, circuits_of(name, "", before_, old_));
  if (!meant) return {};
  const Circuits circuits = circuits_of(name, meant->star(), after_, new_);
  meant->follow(circuits);
  const auto position = meant->position();
  // If only names speak for other numbers, they may merely have been corrected.
  const bool may_be_another = is_renumbered(index);
  if (!position || (may_be_another && !is_alike(circuits[*position].branch, before_.branches[index])))
    return {};
  return {circuits[*position].index, meant->is_sure() && !may_be_another, meant->is_turned()};
}

}  // namespace meridian::site
