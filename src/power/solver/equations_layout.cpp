// NormalEquations: what is worked out once, or when a branch opens or closes.
#include <algorithm>
#include <tuple>
#include <utility>

#include "base/shared_results.hpp"
#include "solver/equations.hpp"

namespace meridian::solver {
namespace {

std::vector<Node> nodes_of(const Rows& rows, RowIndex row) {
  std::vector<Node> nodes;
  for (const Term& term : rows.terms(row)) {
    if (std::ranges::find(nodes, term.node) == nodes.end()) nodes.push_back(term.node);
  }
  return nodes;
}

bool in_subset(const SolverOptions& options, RowIndex row) {
  return row >= std::ssize(options.subset) || options.subset[row] != 0;
}

// Nodes are the rows' own, then the multipliers in the order of their rows.
Pattern analyse(const Rows& rows, const SolverOptions& options) {
  Graph graph(rows.node_count());
  for (RowIndex row = 0; row < rows.size_with_weak_rows(); ++row) {
    if (in_subset(options, row)) graph.join_all(nodes_of(rows, row));
  }
  for (const std::vector<NodeIndex>& group : options.covariance_groups) graph.join_all(group);
  const std::vector<Node> bus_order = order_by_least_fill(graph);
  if (!options.exact_zero_injections) return {graph, bus_order};

  std::vector<Node> multiplier_of(rows.bus_count(), -1);
  for (RowIndex row = rows.channel_count(); row < rows.size(); ++row) {
    if (!in_subset(options, row)) continue;
    std::vector<Node> nodes = nodes_of(rows, row);
    nodes.push_back(multiplier_of[rows.bus_of(row)] = graph.add_node());
    graph.join_all(nodes);
  }
  // A multiplier's pivot is zero until one of its buses has been eliminated, and its own has the largest say.
  std::vector<Node> order;
  for (const Node bus : bus_order) {
    order.push_back(bus);
    if (multiplier_of[bus] >= 0) order.push_back(multiplier_of[bus]);
  }
  return {graph, order};
}

// Whoever holds a pattern holds its rows too, so their address can't be another model's while it lasts.
std::shared_ptr<const Pattern> pattern_of(const Rows& rows, const SolverOptions& options) {
  static SharedResults<std::tuple<const Rows*, Flags, bool, std::vector<std::vector<NodeIndex>>>, Pattern>
      in_use;
  return in_use.get({&rows, options.subset, options.exact_zero_injections, options.covariance_groups},
                    [&] { return std::make_shared<const Pattern>(analyse(rows, options)); });
}

}  // namespace

// One row, or two currents between the same buses.
struct NormalEquations::Group {
  Pattern::Placement at;
  RowIndex row;
  RowIndex twin = -1;
  bool is_star = false;
  Node multiplier = -1;

  [[nodiscard]] int buses() const { return static_cast<int>(at.nodes.size()); }
  [[nodiscard]] int rows() const { return twin < 0 ? 1 : 2; }
  // Groups of one kind can share a four. Smaller stars are filled up with zeros.
  [[nodiscard]] auto kind() const { return std::tuple{at.task, is_star, is_star ? 0 : buses(), rows()}; }
};

NormalEquations::NormalEquations(RowsPtr rows, const SolverOptions& options, Team& team, VectorWidth width)
    : rows_(std::move(rows)),
      team_(team),
      width_(width),
      factor_(pattern_of(*rows_, options), width),
      shares_(factor_.pattern().tasks.size()),
      branch_open_(rows_->out_of_service()) {
  // Whoever holds tables holds their pattern too.
  static SharedResults<const Pattern*, Tables> in_use;
  tables_ = std::const_pointer_cast<Tables>(in_use.get(&factor_.pattern(), [&] {
    lay_out(options);
    return tables_;
  }));
  shares_ = tables_->shares;
  coefficients_ = tables_->coefficients;
}

void NormalEquations::lay_out(const SolverOptions& options) {
  tables_->stars_on_branch.resize(rows_->branch_count());
  tables_->task_of.assign(rows_->size_with_weak_rows(), -1);
  std::vector<Group> groups = group_rows(options);
  list_dependencies(groups);
  std::ranges::stable_sort(groups, {}, [](const Group& g) { return std::pair{g.kind(), -g.buses()}; });
  const double star_variance_min =
      options.exact_zero_injections ? 1 / constraint_weight : zero_injection_variance_min;
  for (auto first = groups.begin(); first != groups.end();) {
    auto end = first + 1;
    while (end != groups.end() && end - first < lanes && end->kind() == first->kind()) ++end;
    place_four({first, end}, first->is_star ? star_variance_min : 0);
    first = end;
  }
  tables_->row_numbers.resize(tables_->row_numbers.size() + rows_ahead);
  tables_->row_numbers.shrink_to_fit();
  tables_->places.shrink_to_fit();
  coefficients_.shrink_to_fit();
  list_crossings();
  tables_->shares = shares_;
  tables_->coefficients = coefficients_;
}

std::vector<NormalEquations::Group> NormalEquations::group_rows(const SolverOptions& options) const {
  std::vector<Group> groups;
  std::vector<std::vector<int>> single_currents(rows_->node_count());  // By their lower node.
  Node next_multiplier = rows_->node_count();
  for (RowIndex row = 0; row < rows_->size_with_weak_rows(); ++row) {
    if (!in_subset(options, row)) continue;
    Group group{factor_.pattern().place(nodes_of(*rows_, row)), row};
    group.is_star = row >= rows_->channel_count() && row < rows_->size();
    if (group.is_star && options.exact_zero_injections) group.multiplier = next_multiplier++;
    if (!group.is_star && group.buses() == 2) {
      std::vector<int>& singles = single_currents[group.at.nodes.front()];
      const auto match =
          std::ranges::find_if(singles, [&](int g) { return groups[g].at.nodes == group.at.nodes; });
      if (match != singles.end()) {
        groups[*match].twin = row;
        singles.erase(match);
        continue;
      }
      singles.push_back(static_cast<int>(groups.size()));
    }
    groups.push_back(std::move(group));
  }
  return groups;
}

void NormalEquations::list_dependencies(std::span<const Group> groups) {
  for (const Group& group : groups) {
    tables_->task_of[group.row] = group.at.task;
    if (group.twin >= 0) tables_->task_of[group.twin] = group.at.task;
  }
  // A ghost entry's column is among the ghost slots.
  const Pattern& pattern = factor_.pattern();
  for (std::size_t task = 0; task < shares_.size(); ++task) {
    std::vector<int>& parents = shares_[task].parents;
    for (const Pattern::Ghost& link : pattern.tasks[task].slot_ghosts.own) {
      if (std::ranges::count(parents, pattern.task_at[link.home]) == 0)
        parents.push_back(pattern.task_at[link.home]);
    }
  }
}

void NormalEquations::list_crossings() {
  const Pattern& pattern = factor_.pattern();
  tables_->crossings.resize(rows_->branch_count());
  for (BranchIndex branch = 0; branch < rows_->branch_count(); ++branch) {
    const Slot from = pattern.slot_of[rows_->from_node(branch)];
    const Slot to = pattern.slot_of[rows_->ends_of(branch).second];
    tables_->crossings[branch] = {pattern.find(std::max(from, to), std::min(from, to)),
                                  from > to ? 1.0F : -1.0F};
  }
}

// The first group is the largest. A lane without a group repeats the first's rows, with no coefficients.
void NormalEquations::place_four(std::span<const Group> groups, double variance_min) {
  const Group& first = groups.front();
  const Pattern::Task& task = factor_.pattern().tasks[first.at.task];
  const Run four{first.buses(),
                 first.rows(),
                 1,
                 variance_min,
                 static_cast<int>(tables_->row_numbers.size()),
                 static_cast<int>(tables_->places.size()),
                 static_cast<int>(coefficients_.size())};
  std::vector<Run>& runs = shares_[first.at.task].runs;
  if (!runs.empty() && runs.back().buses == four.buses && runs.back().rows == four.rows &&
      runs.back().variance_min == variance_min) {
    ++runs.back().fours;
  } else {
    runs.push_back(four);
  }

  const auto reaches = [&](int lane, int bus) {
    return lane < std::ssize(groups) && bus < groups[lane].buses();
  };
  for (int i = 0; i < four.buses; ++i) {
    for (int lane = 0; lane < lanes; ++lane)
      tables_->places.push_back(reaches(lane, i) ? groups[lane].at.slots[i] : task.spare_slot(lane));
  }
  for (int j = 0; j < four.buses; ++j) {
    for (int i = j + 1; i < four.buses; ++i) {
      for (int lane = 0; lane < lanes; ++lane)
        tables_->places.push_back(reaches(lane, i) ? groups[lane].at.entry(i, j) : task.spare_entry(lane));
    }
  }
  for (int index = 0; index < four.rows * lanes; ++index) {
    const Group& group = reaches(index % lanes, 0) ? groups[index % lanes] : first;
    tables_->row_numbers.push_back(index < lanes ? group.row : group.twin);
  }

  coefficients_.resize(coefficients_.size() + four.rows * four.buses * lanes);
  for (int lane = 0; lane < std::ssize(groups); ++lane) {
    const Group& group = groups[lane];
    Star star{group.row, group.buses(), four.first_place + lane, four.first_coefficient + lane,
              first.at.task};
    set_coefficients(star);
    if (group.is_star) place_star(group, star);
    if (group.twin < 0) continue;
    star.row = group.twin;
    star.first_coefficient += four.buses * lanes;
    set_coefficients(star);
  }
}

void NormalEquations::place_star(const Group& group, const Star& star) {
  for (const Term& term : rows_->terms(group.row)) {
    if (term.branch < 0 || term.bus == rows_->bus_of(group.row)) continue;
    std::array<Star, 2>& ends = tables_->stars_on_branch[term.branch];
    ends[ends[0].size == 0 ? 0 : 1] = star;
  }
  if (group.multiplier < 0) return;
  std::vector<Node> nodes(group.at.nodes.begin(), group.at.nodes.end());
  nodes.push_back(group.multiplier);
  const Pattern::Placement at = factor_.pattern().place(nodes);
  const auto own = static_cast<int>(std::ranges::find(at.nodes, group.multiplier) - at.nodes.begin());
  Constraint& constraint = shares_[star.task].constraints.emplace_back(Constraint{star, at.slots[own], own});
  for (int i = 0; i < std::ssize(nodes); ++i) {
    if (i != own) constraint.couplings.push_back(at.entry(std::max(i, own), std::min(i, own)));
  }
}

// A current keeps its coefficients while its branch is open: it is unused then.
void NormalEquations::set_coefficients(const Star& star) {
  const bool is_channel = star.row < rows_->channel_count();
  for (int i = 0; i < star.size * lanes; i += lanes) {
    const Node node = factor_.pattern().node_at[index_of<Head>(tables_->places[star.first_place + i])];
    Complex sum;
    for (const Term& term : rows_->terms(star.row)) {
      if (term.node == node && (is_channel || term.applies(branch_open_))) sum += term.coefficient;
    }
    coefficients_[star.first_coefficient + i] = to_pair(sum);
  }
}

void NormalEquations::follow_branches(const Flags& branch_open) {
  for_each_difference(branch_open, branch_open_, [&](BranchIndex branch) {
    branch_open_[branch] = branch_open[branch];
    for (const Star& star : tables_->stars_on_branch[branch]) {
      if (star.size > 0) shares_[star.task].switched.push_back(star);
    }
  });
}

}  // namespace meridian::solver
