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
  float lone_hz = no_value;  // In place of those, if it doesn't count.
};

// By set. One station's frequency may be a fault or a lie, so it counts only beside a branch that is named.
std::vector<Pace> paces_of(grid::DisjointSets& sets, std::size_t bus_count,
                           std::span<const grid::DisjointSets::Pair> ends, const std::vector<bool>& named,
                           std::span<const SynchronousIslands::Measured> measured) {
  std::vector<bool> beside_named(bus_count);
  for (std::size_t index = 0; index < named.size(); ++index) {
    const auto [from, to] = ends[index];
    if (named[index]) beside_named[sets.find(from)] = beside_named[sets.find(to)] = true;
  }
  std::map<std::int32_t, std::vector<float>> by_set;
  for (const auto [bus, hz] : measured) by_set[sets.find(bus)].push_back(hz);
  std::vector<Pace> paces(bus_count);
  for (auto& [set, values] : by_set) {
    const auto middle = values.begin() + std::ssize(values) / 2;
    std::ranges::nth_element(values, middle);
    const auto agreeing =
        std::ranges::count_if(values, [&](float hz) { return !wire::disagree({.hz = hz}, {.hz = *middle}); });
    paces[set] = agreeing > 1 || beside_named[set] ? Pace{values.size(), *middle} : Pace{.lone_hz = *middle};
  }
  return paces;
}

}  // namespace

SynchronousIslands::SynchronousIslands(const grid::Model& model, const grid::Structure& structure)
    : model_(model), bus_count_(model.network.buses.size() + structure.sections.size()) {
  for (const grid::Branch& branch : model.network.branches) ends_.emplace_back(branch.from, branch.to);
  for (const grid::Structure::Move& move : structure.moves) {
    if (move.item == grid::Structure::Item::from_end) ends_[move.index].first = move.to;
    if (move.item == grid::Structure::Item::to_end) ends_[move.index].second = move.to;
  }
  for (const auto [first, second] : structure.merged) merged_.emplace_back(first, second);
  for (const auto [first, second] : structure.said_joined) joined_unseen_.emplace_back(first, second);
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
    first < 0 ? void(first = bus) : void(joined_unseen_.emplace_back(first, bus));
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

const SynchronousIslands::Partition& SynchronousIslands::by_switching(const estimation::State& state) {
  std::vector<estimation::Finding> switched;
  std::ranges::copy_if(state.findings, std::back_inserter(switched), switches_a_branch);
  if (!partition_.labels.empty() && switched == switched_) return partition_;
  switched_ = std::move(switched);
  Pairs pairs = joined_unseen_;
  std::ranges::copy(merged_, std::back_inserter(pairs));
  const std::vector<bool> closed = closed_branches(state);
  for (std::size_t index = 0; index < closed.size(); ++index) {
    if (closed[index]) pairs.push_back(ends_[index]);
  }
  return partition_ = {grid::DisjointSets(bus_count_, pairs).labels()};
}

SynchronousIslands::Partition SynchronousIslands::by_frequency(const estimation::State& state,
                                                               const std::vector<bool>& used,
                                                               std::span<const Measured> measured) const {
  const std::vector<bool> closed = closed_branches(state);
  std::vector<bool> named(ends_.size());
  for (const estimation::Finding& finding : state.findings) {
    if (finding.subject == estimation::Subject::branch &&
        (switches_a_branch(finding) || !restates_switching(finding)))
      named[finding.index] = true;
  }
  std::vector<bool> read(ends_.size());
  for (std::size_t index = 0; index < used.size(); ++index) {
    if (used[index] && model_.channels[index].branch >= 0) read[model_.channels[index].branch] = true;
  }

  // The least doubtful branches join first, so that buses with no station go to the likelier side.
  grid::DisjointSets sets(bus_count_);
  for (const auto& [first, second] : merged_) sets.join(first, second);
  Pairs unread;
  Pairs doubtful = joined_unseen_;
  for (std::size_t index = 0; index < ends_.size(); ++index) {
    if (!closed[index]) continue;
    const auto [from, to] = ends_[index];
    if (named[index] || std::max(state_at(state, from).status, state_at(state, to).status) ==
                            estimation::BusStatus::unobservable) {
      doubtful.emplace_back(from, to);
    } else {
      read[index] ? void(sets.join(from, to)) : void(unread.emplace_back(from, to));
    }
  }
  std::vector<Pace> paces = paces_of(sets, bus_count_, ends_, named, measured);
  std::vector<float> lone_hz(bus_count_);
  for (grid::BusIndex bus = 0; bus < std::ssize(lone_hz); ++bus) lone_hz[bus] = paces[sets.find(bus)].lone_hz;
  for (const auto* pairs : {&unread, &doubtful}) {
    for (const auto& [from, to] : *pairs) {
      const Pace one = paces[sets.find(from)];
      const Pace other = paces[sets.find(to)];
      if (!wire::disagree({.hz = one.hz}, {.hz = other.hz}) && sets.join(from, to))
        paces[sets.find(from)] = one.stations > other.stations ? one : other;
    }
  }
  return {sets.labels(), std::move(lone_hz)};
}

}  // namespace meridian::estimator
