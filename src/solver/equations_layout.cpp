// NormalEquations: what is worked out once, or when a branch opens or closes.
#include <algorithm>
#include <utility>

#include "solver/equations.hpp"

namespace meridian::solver {
namespace {

std::vector<Node> buses_of(const Rows& rows, RowIndex row) {
  std::vector<Node> buses;
  for (const Term& term : rows.terms(row)) {
    if (std::ranges::find(buses, term.bus) == buses.end()) buses.push_back(term.bus);
  }
  return buses;
}

bool in_subset(const SolverOptions& options, RowIndex row) {
  return options.subset.empty() || options.subset[row] != 0;
}

// Nodes are the buses, then the multipliers in the order of their rows.
Pattern analyse(const Rows& rows, const SolverOptions& options) {
  Graph graph(rows.bus_count());
  for (RowIndex row = 0; row < rows.size(); ++row) {
    if (in_subset(options, row)) graph.join_all(buses_of(rows, row));
  }
  for (const std::vector<BusIndex>& group : options.covariance_groups) graph.join_all(group);
  const std::vector<Node> bus_order = order_by_minimum_degree(graph);
  if (!options.exact_zero_injections) return {graph, bus_order};

  std::vector<Node> multiplier_of(rows.bus_count(), -1);
  for (RowIndex row = rows.channel_count(); row < rows.size(); ++row) {
    if (!in_subset(options, row)) continue;
    std::vector<Node> nodes = buses_of(rows, row);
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

}  // namespace

NormalEquations::NormalEquations(RowsPtr rows, const SolverOptions& options, Team& team, VectorWidth width)
    : rows_(std::move(rows)),
      team_(team),
      width_(width),
      factor_(analyse(*rows_, options), width),
      shares_(factor_.pattern().tasks.size()),
      stars_on_branch_(rows_->branch_count()),
      branch_open_(rows_->out_of_service()),
      solution_(factor_.pattern().node_at.size()),
      correction_(solution_.size()) {
  place_rows(options);
}

void NormalEquations::place_rows(const SolverOptions& options) {
  const Pattern& pattern = factor_.pattern();
  struct Waiting {
    RowIndex row;
    Pattern::Placement placement;
  };
  std::vector<Waiting> stars;
  Node multiplier = rows_->bus_count();
  for (RowIndex row = 0; row < rows_->size(); ++row) {
    if (!in_subset(options, row)) continue;
    const std::span<const Term> terms = rows_->terms(row);
    const bool channel = row < rows_->channel_count();
    std::vector<Node> nodes = buses_of(*rows_, row);
    if (!channel && options.exact_zero_injections) nodes.push_back(multiplier++);
    Pattern::Placement at = pattern.place(nodes);
    if (!channel) {
      stars.push_back({row, std::move(at)});
    } else if (terms.size() == 1) {
      shares_[at.task].voltages.push_back({row, at.slots[0], at.entries[0]});
    } else {
      const int first = terms[0].bus == at.nodes[0] ? 0 : 1;
      shares_[at.task].currents.push_back(
          {{to_pair(terms[first].coefficient), to_pair(terms[1 - first].coefficient)},
           row,
           {at.slots[0], at.slots[1]},
           {at.entries[0], at.entries[1], at.entries[2]}});
    }
  }

  // Stars of one size come together, so that their loops are predicted.
  std::ranges::stable_sort(
      stars, {}, [](const Waiting& w) { return std::pair{w.placement.task, w.placement.nodes.size()}; });
  for (const auto& [row, at] : stars) {
    const auto last = std::ranges::max_element(at.nodes);
    if (*last < rows_->bus_count()) {
      shares_[at.task].stars.push_back(place_star(row, at));
      continue;
    }
    // Takes the multiplier's row and column out of the triangle.
    const auto size = static_cast<int>(at.nodes.size());
    const auto own = static_cast<int>(last - at.nodes.begin());
    Constraint constraint{.multiplier = at.slots[own], .buses_before = own};
    Pattern::Placement buses{.task = at.task, .slots = at.slots};
    buses.slots.erase(buses.slots.begin() + own);
    std::vector<Offset> couplings;
    for (int j = 0, next = 0; j < size; ++j) {
      for (int i = j; i < size; ++i, ++next) {
        if (i == own && j == own) {
          constraint.diagonal = at.entries[next];
        } else {
          (i == own || j == own ? couplings : buses.entries).push_back(at.entries[next]);
        }
      }
    }
    constraint.star = place_star(row, buses);
    constraint.first_coupling = static_cast<int>(star_entries_.size());
    star_entries_.insert(star_entries_.end(), couplings.begin(), couplings.end());
    shares_[at.task].constraints.push_back(constraint);
  }
}

NormalEquations::Star NormalEquations::place_star(RowIndex row, const Pattern::Placement& placement) {
  const Star star{row, static_cast<int>(placement.slots.size()), static_cast<int>(star_slots_.size()),
                  static_cast<int>(star_entries_.size()), placement.task};
  star_slots_.insert(star_slots_.end(), placement.slots.begin(), placement.slots.end());
  star_entries_.insert(star_entries_.end(), placement.entries.begin(), placement.entries.end());
  star_coefficients_.resize(star_slots_.size());
  set_coefficients(star);
  for (const Term& term : rows_->terms(row)) {
    if (term.branch < 0 || term.bus == rows_->bus_of(row)) continue;
    std::array<Star, 2>& ends = stars_on_branch_[term.branch];
    ends[ends[0].size == 0 ? 0 : 1] = star;
  }
  return star;
}

void NormalEquations::set_coefficients(const Star& star) {
  for (int index = star.first_term; index < star.first_term + star.size; ++index) {
    const BusIndex bus = factor_.pattern().node_at[index_of(star_slots_[index])];
    Complex sum;
    for (const Term& term : rows_->terms(star.row)) {
      if (term.bus == bus && term.applies(branch_open_)) sum += term.coefficient;
    }
    star_coefficients_[index] = to_pair(sum);
  }
}

void NormalEquations::follow_branches(const Flags& branch_open) {
  for_each_difference(branch_open, branch_open_, [&](BranchIndex branch) {
    branch_open_[branch] = branch_open[branch];
    for (const Star& star : stars_on_branch_[branch]) {
      if (star.size > 0) shares_[star.task].switched.push_back(star);
    }
  });
}

}  // namespace meridian::solver
