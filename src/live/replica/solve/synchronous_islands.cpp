#include "replica/solve/synchronous_islands.hpp"

#include <map>

#include "grid/cell_model.hpp"
#include "wire/estimate_record.hpp"

namespace meridian::estimator {
namespace {

bool switches_a_branch(const estimation::Finding& finding) {
  return finding.subject == estimation::Subject::branch &&
         (finding.reason == estimation::Reason::branch_open ||
          finding.reason == estimation::Reason::branch_closed);
}

// What the stations of a set of buses measure.
struct Pace {
  std::size_t stations = 0;
  float hz = no_value;
};

// By set. One station's frequency may be a fault or a lie, so it counts only beside a branch that is named.
std::vector<Pace> paces_of(grid::DisjointSets& sets, const grid::Network& network,
                           const std::vector<bool>& named,
                           std::span<const SynchronousIslands::Measured> measured) {
  std::vector<bool> beside_named(network.buses.size());
  for (std::size_t index = 0; index < named.size(); ++index) {
    const grid::Branch& branch = network.branches[index];
    if (named[index]) beside_named[sets.find(branch.from)] = beside_named[sets.find(branch.to)] = true;
  }
  std::map<std::int32_t, std::vector<float>> by_set;
  for (const auto [bus, hz] : measured) by_set[sets.find(bus)].push_back(hz);
  std::vector<Pace> paces(network.buses.size());
  for (auto& [set, values] : by_set) {
    const auto middle = values.begin() + std::ssize(values) / 2;
    std::ranges::nth_element(values, middle);
    const auto agreeing =
        std::ranges::count_if(values, [&](float hz) { return !wire::disagree({.hz = hz}, {.hz = *middle}); });
    if (agreeing > 1 || beside_named[set]) paces[set] = {values.size(), *middle};
  }
  return paces;
}

}  // namespace

SynchronousIslands::SynchronousIslands(const grid::Model& model) : model_(model) {
  if (!model.part) return;
  const grid::Network& whole = model.part->whole->network;
  grid::DisjointSets outside(whole.buses.size());
  for (grid::BranchIndex index = 0; index < std::ssize(whole.branches); ++index) {
    const grid::Branch& branch = whole.branches[index];
    if (branch.in_service && grid::position_in(model.part->branches, index) < 0)
      outside.join(branch.from, branch.to);
  }
  std::vector<grid::BusIndex> firsts(whole.buses.size(), -1);
  for (grid::BusIndex bus = 0; bus < std::ssize(model.part->buses); ++bus) {
    grid::BusIndex& first = firsts[outside.find(model.part->buses[bus])];
    first < 0 ? void(first = bus) : void(joined_outside_.emplace_back(first, bus));
  }
}

std::vector<bool> SynchronousIslands::closed_branches(const estimation::State& state) const {
  std::vector<bool> closed;
  closed.reserve(model_.network.branches.size());
  for (const grid::Branch& branch : model_.network.branches) closed.push_back(branch.in_service);
  for (const estimation::Finding& finding : state.findings) {
    if (switches_a_branch(finding))
      closed[finding.index] = finding.reason == estimation::Reason::branch_closed;
  }
  return closed;
}

const SynchronousIslands::Labels& SynchronousIslands::by_switching(const estimation::State& state) {
  std::vector<estimation::Finding> switched;
  std::ranges::copy_if(state.findings, std::back_inserter(switched), switches_a_branch);
  if (!labels_.empty() && switched == switched_) return labels_;
  switched_ = std::move(switched);
  std::vector pairs = joined_outside_;
  const std::vector<bool> closed = closed_branches(state);
  for (std::size_t index = 0; index < closed.size(); ++index) {
    if (closed[index])
      pairs.emplace_back(model_.network.branches[index].from, model_.network.branches[index].to);
  }
  return labels_ = grid::DisjointSets(model_.network.buses.size(), pairs).labels();
}

SynchronousIslands::Labels SynchronousIslands::by_frequency(const estimation::State& state,
                                                            const std::vector<bool>& used,
                                                            std::span<const Measured> measured) const {
  const std::vector<grid::Branch>& branches = model_.network.branches;
  const std::vector<bool> closed = closed_branches(state);
  std::vector<bool> named(branches.size());
  for (const estimation::Finding& finding : state.findings) {
    if (finding.subject == estimation::Subject::branch) named[finding.index] = true;
  }
  std::vector<bool> read(branches.size());
  for (std::size_t index = 0; index < used.size(); ++index) {
    if (used[index] && model_.channels[index].branch >= 0) read[model_.channels[index].branch] = true;
  }

  // The least doubtful branches join first, so that buses with no station go to the likelier side.
  grid::DisjointSets sets(model_.network.buses.size());
  std::vector<grid::DisjointSets::Pair> unread;
  std::vector<grid::DisjointSets::Pair> doubtful = joined_outside_;
  for (std::size_t index = 0; index < branches.size(); ++index) {
    if (!closed[index]) continue;
    const auto [from, to] = std::pair(branches[index].from, branches[index].to);
    if (named[index] ||
        std::max(state.buses[from].status, state.buses[to].status) == estimation::BusStatus::unobservable) {
      doubtful.emplace_back(from, to);
    } else {
      read[index] ? void(sets.join(from, to)) : void(unread.emplace_back(from, to));
    }
  }
  std::vector<Pace> paces = paces_of(sets, model_.network, named, measured);
  for (const auto* pairs : {&unread, &doubtful}) {
    for (const auto& [from, to] : *pairs) {
      const Pace one = paces[sets.find(from)];
      const Pace other = paces[sets.find(to)];
      if (!wire::disagree({.hz = one.hz}, {.hz = other.hz}) && sets.join(from, to))
        paces[sets.find(from)] = one.stations > other.stations ? one : other;
    }
  }
  return sets.labels();
}

}  // namespace meridian::estimator
