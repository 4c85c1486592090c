#include "site/history/branch_settings.hpp"

#include <algorithm>

#include "grid/star.hpp"
#include "tables/text.hpp"

namespace meridian::site {
namespace {

// In the order of the case.
std::vector<grid::BranchIndex> joining(const BranchName& name, const std::string& star,
                                       const grid::Network& network, const grid::Topology& topology) {
  std::vector<grid::BranchIndex> branches;
  const grid::BusIndex bus = topology.find_bus(std::min(name.bus, name.to_bus));
  grid::BusIndex far_bus = topology.find_bus(std::max(name.bus, name.to_bus));
  if (!star.empty() && (far_bus < 0 || grid::unit_of(network.buses[far_bus]) != star)) {
    const auto moved =
        std::ranges::find(network.buses, star, [](const grid::Bus& one) { return unit_of(one); });
    if (moved != network.buses.end()) far_bus = static_cast<grid::BusIndex>(moved - network.buses.begin());
  }
  if (bus < 0) return branches;
  for (const grid::BranchEnd& end : topology.ends_at(bus)) {
    if (end.far_bus == far_bus) branches.push_back(end.branch);
  }
  return branches;
}

// Positions of those with this name. An empty one fits all.
std::vector<std::size_t> named(const Circuits& circuits, const std::string& name) {
  std::vector<std::size_t> found;
  for (std::size_t at = 0; at < circuits.size(); ++at) {
    if (name.empty() || tables::lower_case(circuits[at].branch.circuit) == tables::lower_case(name))
      found.push_back(at);
  }
  return found;
}

std::vector<std::size_t> alike(const Circuits& circuits, const grid::Branch& branch) {
  std::vector<std::size_t> found;
  for (std::size_t at = 0; at < circuits.size(); ++at) {
    if (is_alike(circuits[at].branch, branch)) found.push_back(at);
  }
  return found;
}

// A MATPOWER case names no circuits, so they are numbered by their rows, and anew when one comes or goes.
bool may_go_by_rows(const Circuits& circuits) {
  for (std::size_t at = 0; at < circuits.size(); ++at) {
    if (circuits[at].branch.circuit != std::to_string(at + 1)) return false;
  }
  return true;
}

struct Successor {
  std::optional<std::size_t> position;
  bool is_sure = true;
};

Successor successor_of(const Circuits& before, std::size_t index, const Circuits& now) {
  const grid::Branch& branch = before[index].branch;
  if (now.empty()) return {};
  const std::vector<std::size_t> namesakes = named(now, branch.circuit);
  if (now.front().star != before[index].star) return {std::nullopt, false};
  // Another name with another impedance is a new circuit, or an old one that was edited twice over.
  if (before.size() == 1 && now.size() == 1)
    return !namesakes.empty() || is_alike(now.front().branch, branch) ? Successor{0} : Successor{{}, false};
  Successor by_name{namesakes.empty() ? std::nullopt : std::optional(namesakes.front())};
  const bool by_rows = may_go_by_rows(now);
  if (by_name.position && !by_rows) return by_name;

  const std::vector<std::size_t> twins = alike(now, branch), twins_before = alike(before, branch);
  if (twins.size() == 1 && twins_before.size() == 1) return {twins.front()};
  if (!by_rows) return by_name;
  // Names that were no rows' numbers still hold, if the model has kept them all.
  const auto is_kept = [&](const Circuit& circuit) { return !named(now, circuit.branch.circuit).empty(); };
  if (!may_go_by_rows(before) && !twins.empty())
    return {by_name.position,
            std::ranges::all_of(before, is_kept) && is_alike(now[*by_name.position].branch, branch)};
  const bool is_edited = now.size() == before.size() && by_name.position;
  // Equal circuits keep their order.
  const auto rank = static_cast<std::size_t>(std::ranges::find(twins_before, index) - twins_before.begin());
  if (twins.size() == twins_before.size() || (twins.size() > twins_before.size() && !is_edited))
    return {twins[rank]};
  const auto was_there = [&](const Circuit& circuit) { return !alike(before, circuit.branch).empty(); };
  if (is_edited && (is_alike(now[*by_name.position].branch, branch) || !was_there(now[*by_name.position])))
    return by_name;
  if (twins.empty() && now.size() < before.size() && std::ranges::all_of(now, was_there)) return {};
  if (!twins.empty()) return {rank < twins.size() ? std::optional(twins[rank]) : std::nullopt, false};
  return {by_name.position, false};
}

std::string words_of_doubt(const std::string& setting) {
  return fmt::format(
      "nothing shows which of that model's circuits the {} is set on, if any. Release it first, with an --at "
      "just before the model's time, or at its own if that is later. Then run this again, and set it anew if "
      "it still applies",
      setting);
}

}  // namespace

bool is_release(const Action& setting) {
  const auto* tap = std::get_if<SetTap>(&setting);
  return tap != nullptr ? !tap->tap && !tap->shift_rad : !std::get<SetSwitch>(setting).closed;
}

Circuits circuits_of(const BranchName& name, const std::string& star, const grid::Network& network,
                     const grid::Topology& topology) {
  Circuits circuits;
  for (const grid::BranchIndex index : joining(name, star, network, topology)) {
    const grid::Branch& branch = network.branches[index];
    const grid::Bus &from = network.buses[branch.from], &to = network.buses[branch.to];
    const grid::Bus& higher = from.number > to.number ? from : to;
    circuits.push_back({branch, grid::unit_of(from).empty() ? from.number : 0, grid::unit_of(higher), index});
  }
  return circuits;
}

std::optional<MeantBranch> MeantBranch::find(const BranchName& name, Circuits parallel) {
  const std::vector<std::size_t> found = named(parallel, name.circuit);
  if (found.size() != 1) return std::nullopt;
  MeantBranch meant;
  meant.index_ = found.front();
  meant.first_ = parallel;
  meant.first_index_ = meant.index_;
  meant.name_before_ = parallel[meant.index_].branch.circuit;
  meant.parallel_ = std::move(parallel);
  return meant;
}

MeantBranch MeantBranch::find_older(const BranchName& name, Circuits at_upgrade,
                                    const std::function<Circuits()>& when_set) {
  if (!named(at_upgrade, name.circuit).empty())
    return find(name, std::move(at_upgrade)).value_or(MeantBranch{});
  MeantBranch meant = find(name, when_set()).value_or(MeantBranch{});
  meant.is_gone_ = meant.awaits_its_model_ = true;
  meant.name_before_.clear();
  return meant;
}

bool MeantBranch::was_set_among(const Circuits& circuits) const {
  return std::ranges::equal(first_, circuits, [](const Circuit& one, const Circuit& other) {
    return is_alike(one.branch, other.branch) && one.branch.circuit == other.branch.circuit &&
           one.from_bus == other.from_bus && one.star == other.star;
  });
}

void MeantBranch::follow(Circuits next) {
  if (was_set_among(next)) {
    parallel_ = std::move(next);
    index_ = first_index_;
    name_before_ = parallel_[index_].branch.circuit;
    former_.clear();
    is_gone_ = awaits_its_model_ = false;
    is_sure_ = true;
    return;
  }
  if (awaits_its_model_) return;
  auto [position, is_sure] = successor_of(parallel_, index_, next);
  const grid::Branch& branch = parallel_[index_].branch;
  // What looks like a new impedance is another circuit that has come back.
  if (position && may_go_by_rows(next) && alike(parallel_, next[*position].branch).empty() &&
      !alike(former_, next[*position].branch).empty())
    position.reset();
  // A guess by name must not land on a sibling: if this is a release, it would end that one's setting.
  if (position && !is_sure && !is_alike(next[*position].branch, branch) &&
      !alike(parallel_, next[*position].branch).empty())
    position.reset();
  name_before_ = is_gone_ ? "" : branch.circuit;
  is_sure_ = is_sure || is_gone_;
  is_gone_ = !position || (is_gone_ && !(is_sure && is_alike(next[*position].branch, branch)));
  if (is_gone_) return;
  for (const Circuit& other : parallel_) {
    if (next.size() < parallel_.size() && !is_alike(other.branch, branch) &&
        alike(next, other.branch).empty())
      former_.push_back(other);
  }
  parallel_ = std::move(next);
  index_ = *position;
}

const BranchName* branch_named_by(const Action& action) {
  if (const auto* set = std::get_if<SetSwitch>(&action)) return &set->branch;
  const auto* tap = std::get_if<SetTap>(&action);
  return tap != nullptr ? &tap->branch : nullptr;
}

void BranchSettings::apply(const Action& setting) {
  const BranchName& name = *branch_named_by(setting);
  const grid::BusIndex bus = topology_.find_bus(name.bus), far_bus = topology_.find_bus(name.to_bus);
  const auto end = bus < 0 || far_bus < 0 ? std::nullopt : topology_.find_end(bus, far_bus, name.circuit);
  if (end) set(setting, end->branch, false);
}

void BranchSettings::apply(const Action& setting, const MeantBranch& meant) {
  if (meant.has_lapsed()) return;
  const BranchName& name = *branch_named_by(setting);
  if (const auto position = meant.position())
    set(setting, joining(name, meant.star(), base_, topology_)[*position], meant.is_turned());

  const std::string words =
      fmt::format("{} of {}-{} circuit {}", std::holds_alternative<SetTap>(setting) ? "tap" : "switch",
                  std::min(name.bus, name.to_bus),
                  meant.star().empty() ? std::to_string(std::max(name.bus, name.to_bus)) : meant.star(),
                  meant.name_before());
  in_doubt_.erase(words);
  if (!meant.is_sure() && !is_release(setting)) in_doubt_.insert(words);
}

void BranchSettings::set(const Action& setting, grid::BranchIndex index, bool is_turned) {
  grid::Branch& branch = network_.branches[index];
  const grid::Branch& modelled = base_.branches[index];
  std::set<grid::BranchIndex>& of_its_kind = std::holds_alternative<SetSwitch>(setting) ? switched_ : tapped_;
  of_its_kind.insert(index);
  if (is_release(setting)) of_its_kind.erase(index);
  if (const auto* position = std::get_if<SetSwitch>(&setting)) {
    branch.in_service = position->closed.value_or(modelled.in_service);
    return;
  }
  const auto& move = std::get<SetTap>(setting);
  const bool released = is_release(setting);
  if (move.shift_rad || released)
    branch.shift_rad = released ? modelled.shift_rad : (is_turned ? -*move.shift_rad : *move.shift_rad);
  if (!move.tap && !released) return;
  branch.tap = move.tap.value_or(modelled.tap);
  branch.impedance_pu = modelled.impedance_pu;
  branch.charging_pu = modelled.charging_pu;
  if (!is_turned || released) return;
  // The winding that moves is on the to side now, and the model's impedance is referred to that side.
  const double moved = *move.tap * modelled.tap;
  branch.tap = 1 / *move.tap;
  branch.impedance_pu *= moved * moved;
  branch.charging_pu /= moved * moved;
}

std::vector<std::string> BranchSettings::idle() const {
  std::vector<std::string> lines;
  const auto add = [&](const grid::Branch& branch, const std::string& state) {
    lines.push_back(fmt::format("= branch {}-{} circuit {}: {}, as in the model",
                                base_.buses[branch.from].number, base_.buses[branch.to].number,
                                branch.circuit, state));
  };
  for (const grid::BranchIndex index : switched_) {
    const grid::Branch& branch = network_.branches[index];
    if (branch.in_service == base_.branches[index].in_service)
      add(branch, branch.in_service ? "switched closed" : "switched open");
  }
  for (const grid::BranchIndex index : tapped_) {
    const grid::Branch &branch = network_.branches[index], &modelled = base_.branches[index];
    if (branch.tap == modelled.tap && branch.shift_rad == modelled.shift_rad)
      add(branch, fmt::format("tap set to {}", branch.tap));
  }
  return lines;
}

std::vector<grid::Position> BranchSettings::positions() const {
  std::vector<grid::Position> positions;
  const auto add = [&](grid::Device device, grid::BranchIndex index, double value) {
    positions.push_back({.device = device, .index = index, .value = value, .is_signed = true});
  };
  for (const grid::BranchIndex index : switched_)
    add(grid::Device::branch, index, network_.branches[index].in_service ? 1 : 0);
  for (const grid::BranchIndex index : tapped_) {
    const grid::Branch& branch = network_.branches[index];
    add(grid::Device::tap, index, branch.tap);
    if (branch.shift_rad != base_.branches[index].shift_rad)
      add(grid::Device::shift, index, branch.shift_rad);
  }
  return positions;
}

Fault BranchSettings::doubt() const {
  return in_doubt_.empty() ? Fault{} : words_of_doubt(*in_doubt_.begin());
}

Fault BranchSettings::doubt_of_rerouting(const grid::Network& next) const {
  const grid::Topology topology(next);
  const auto has_new_circuit = [&](std::int32_t number) {
    const grid::BusIndex bus = topology.find_bus(number);
    // It may be there under another number.
    if (bus < 0)
      return std::ranges::any_of(next.buses,
                                 [&](const grid::Bus& one) { return topology_.find_bus(one.number) < 0; });
    return std::ranges::any_of(topology.ends_at(bus), [&](const grid::BranchEnd& end) {
      const grid::Bus& far = next.buses[end.far_bus];
      const BranchName name{number, far.number};
      return grid::unit_of(far).empty() &&
             joining(name, "", next, topology).size() > joining(name, "", base_, topology_).size();
    });
  };
  for (const auto* kind : {&switched_, &tapped_}) {
    for (const grid::BranchIndex index : *kind) {
      const grid::Branch& branch = base_.branches[index];
      const auto [bus, to_bus] = std::minmax(base_.buses[branch.from].number, base_.buses[branch.to].number);
      const Circuits before = circuits_for({bus, to_bus}, ""),
                     now = circuits_of({bus, to_bus}, "", next, topology);
      if (before.front().star.empty() && now.size() < before.size() && alike(now, branch).empty() &&
          (has_new_circuit(bus) || has_new_circuit(to_bus))) {
        return words_of_doubt(fmt::format("{} of {}-{} circuit {}", kind == &tapped_ ? "tap" : "switch", bus,
                                          to_bus, branch.circuit));
      }
    }
  }
  return {};
}

}  // namespace meridian::site
