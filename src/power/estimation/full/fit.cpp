#include "estimation/full/fit.hpp"

#include <algorithm>
#include <utility>

namespace meridian::estimation {
namespace {

// A guess that is nearly right saves most of the factorisation. The rest of a solve is wasted unless it is
// exactly right, which in an attack it is only about half the time.
constexpr int right_guesses_to_solve = 3;

// The tests ask for the covariance across branches that are in no row. Outside the pattern, each takes a walk
// to the root.
std::vector<std::vector<NodeIndex>> ends_of_branches(const Layout& layout) {
  std::vector<std::vector<NodeIndex>> pairs;
  for (BranchIndex branch = 0; branch < layout.rows->branch_count(); ++branch) {
    const auto [from, to] = layout.rows->ends_of(branch);
    if (layout.currents_on[branch].empty() && layout.rows->zero_injection_row(from) < 0 &&
        layout.rows->zero_injection_row(to) < 0)
      pairs.push_back({layout.rows->from_node(branch), to});
  }
  return pairs;
}

}  // namespace

Fit::Fit(const Layout& layout, double model_error, Team& team)
    : layout_(layout),
      weights_(layout, {.flow = model_error}, &team),
      solver_(layout.rows,
              {.exact_zero_injections = model_error == 0, .covariance_groups = ends_of_branches(layout)},
              team),
      impossible_moves_(layout),
      problem_(*layout.rows),
      changed_(layout.rows->size_with_weak_rows()),
      last_first_(layout),
      guessed_(*layout.rows) {
  if (!layout.rows->inner_nodes().empty()) solver_.set_aside();  // So that an attack needn't wait for memory.
}

void Fit::weigh(std::span<const Complex> values_pu, const Selection& selection) {
  weights_.measure_flows(selection, values_pu);
  weights_.fill(selection, values_pu, problem_);
  if (std::exchange(holds_taps_, false)) impossible_moves_.release_all(problem_, changed_);
  progress_ = Progress::weighed;
  is_guessed_ = false;
}

void Fit::solve_as_it_is(const solver::Problem& problem, solver::Want want) {
  progress_ == Progress::weighed ? solver_.solve(problem, want)
                                 : solver_.solve_again(problem, changed_, want);
  progress_ = want == solver::Want::everything ? Progress::solved : Progress::factored;
  std::ranges::fill(changed_, 0);
}

void Fit::guess_ahead(std::span<const Complex> values_pu, Selection weighed) {
  const int changes = weighed.changes();
  last_first_.for_each_demoted([&](RowIndex row) {
    if (!last_first_.in_use(row) && last_first_.was_delivered(row))
      weighed.demote(row, Standing::excluded, {});
  });
  for (BranchIndex branch = 0; branch < std::ssize(layout_.branches); ++branch) {
    if (!last_first_.closed(branch) && weighed.closed(branch)) weighed.set_branch(branch, BranchState::open);
  }
  is_guessed_ = weighed.changes() != changes;
  if (is_guessed_) {
    guessed_ = problem_;
    weights_.update(weighed, values_pu, guessed_, changed_);
  }
  solve_as_it_is(is_guessed_ ? guessed_ : problem_, right_guesses_ >= right_guesses_to_solve
                                                        ? solver::Want::everything
                                                        : solver::Want::factor_only);
}

bool Fit::follow(std::span<const Complex> values_pu, const Selection& selection) {
  if (std::exchange(is_guessed_, false)) std::swap(problem_, guessed_);
  return weights_.update(selection, values_pu, problem_, changed_);
}

void Fit::solve_first(std::span<const Complex> values_pu, const Selection& selection) {
  last_first_ = selection;
  const bool is_another = follow(values_pu, selection);
  right_guesses_ = is_another ? 0 : std::min(right_guesses_ + 1, right_guesses_to_solve);
  if (is_another || progress_ != Progress::solved) solve_as_it_is(problem_);
}

void Fit::solve(std::span<const Complex> values_pu, const Selection& selection) {
  const bool is_another = follow(values_pu, selection);
  const bool held_taps = std::exchange(holds_taps_, false);
  if (held_taps) impossible_moves_.release_all(problem_, changed_);
  if (is_another || progress_ != Progress::solved) return solve_as_it_is(problem_);
  if (!held_taps) return;
  solver_.take_back(problem_, changed_);
  std::ranges::fill(changed_, 0);
}

void Fit::solve_with_taps_held() {
  if (!std::exchange(holds_taps_, true)) solver_.set_aside();
  solve_as_it_is(problem_);
}

bool Fit::hold_impossible_moves(double turn_min_pu) {
  const std::vector<BranchIndex> held = impossible_moves_.find(solution(), turn_min_pu);
  if (held.empty()) return false;
  for (const BranchIndex branch : held) changed_[layout_.rows->weak_row(branch)] = 1;
  impossible_moves_.hold(held, solution(), problem_);
  solve_with_taps_held();
  return true;
}

// A weak row's value is a share of a voltage, which only a solve can give.
void Fit::centre_taps(std::span<const std::pair<BranchIndex, Complex>> inner_factors) {
  constexpr double shown_redundancy = 0.99;  // The readings then give the tap, and the weak row does nothing.
  bool any = false;
  for (const auto& [branch, factor] : inner_factors) {
    const RowIndex row = layout_.rows->weak_row(branch);
    const Complex from_pu = solution().voltages_pu[layout_.branches[branch].from];
    const NodeIndex inner = layout_.rows->from_node(branch);
    const bool is_seen_at_from =
        solution().variances[layout_.branches[branch].from] < solution().variances[inner];
    const Complex value_pu =
        (factor - 1.0) * (is_seen_at_from ? from_pu : solution().voltages_pu[inner] / factor);
    if (solution().redundancies[row] > shown_redundancy || std::isnan(value_pu.real())) continue;
    problem_.values_pu[row] = value_pu;
    changed_[row] = 1;
    any = true;
  }
  if (any) solve_with_taps_held();
}

}  // namespace meridian::estimation
