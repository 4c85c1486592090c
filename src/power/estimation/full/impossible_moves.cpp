#include "estimation/full/impossible_moves.hpp"

#include <algorithm>
#include <map>

#include "estimation/injections/injection_model.hpp"

namespace meridian::estimation {

ImpossibleMoves::ImpossibleMoves(const Layout& layout) : layout_(layout) {
  std::map<std::int32_t, std::vector<BranchIndex>> by_substation;
  for (const solver::InnerNode& inner : layout.rows->inner_nodes()) {
    const BranchModel& branch = layout.branches[inner.branch];
    if (!branch.shifts_phase)
      by_substation[layout.model->network.buses[branch.from].substation].push_back(inner.branch);
  }
  std::vector<std::vector<BranchIndex>> lists;
  lists.reserve(by_substation.size());
  for (auto& [substation, list] : by_substation) lists.push_back(std::move(list));
  substations_ = Lists(lists);
  substation_count_ = static_cast<std::int32_t>(lists.size());
}

Complex ImpossibleMoves::move_of(BranchIndex branch, const solver::Solution& solution) const {
  return -solution.residuals_pu[layout_.rows->weak_row(branch)] *
         std::conj(direction_of(solution.voltages_pu[layout_.rows->ends_of(branch).first]));
}

double ImpossibleMoves::turn_max_pu(BranchIndex branch, const solver::Solution& solution) const {
  constexpr double unevenness = 1.5;  // Impedance doesn't go quite in step with the ratio.
  const BranchModel& model = layout_.branches[branch];
  if (model.impedance_reach == 0) return 0;
  const Complex current_pu = layout_.end_model(branch, grid::End::to).current_at(solution.voltages_pu);
  return model.impedance_reach * std::sqrt(std::norm(current_pu) / model.series_squared) *
         std::min(1.0, unevenness * std::abs(move_of(branch, solution).real()) / model.tap_reach);
}

// With a redundancy r, noise gives a move r·(1 - r) of its weak row's variance, if it is all that keeps r
// from
// 1. But tap changers in series or in parallel may share one redundancy, and then the noise is only what
// keeps their sum from a whole number. This need not be exact, since a false alarm costs a solve and blames
// nobody.
std::vector<BranchIndex> ImpossibleMoves::find(const solver::Solution& solution, double turn_min_pu) const {
  constexpr double turned_score = 14;  // Once in ten million tests.
  constexpr double noise_share_min = 0.004;
  const auto has_hardly_moved = [&](BranchIndex branch) {
    const Complex move_pu = move_of(branch, solution);
    return !(std::abs(move_pu.imag()) > turn_min_pu || std::abs(move_pu.real()) > tap_move_max);
  };
  for (const solver::InnerNode& inner : layout_.rows->inner_nodes())
    solver::prefetch(&solution.voltages_pu[layout_.rows->ends_of(inner.branch).first]);
  std::vector<BranchIndex> found;
  for (std::int32_t substation = 0; substation < substation_count_; ++substation) {
    const auto branches = substations_[substation];
    if (std::ranges::all_of(branches, has_hardly_moved)) continue;
    double sum = 0;
    for (const BranchIndex branch : branches) sum += solution.redundancies[layout_.rows->weak_row(branch)];
    const double noise_share = std::max(std::abs(sum - std::round(sum)), noise_share_min);
    const auto is_impossible = [&](BranchIndex branch) {
      const BranchModel& model = layout_.branches[branch];
      const double redundancy = solution.redundancies[layout_.rows->weak_row(branch)];
      const double variance = redundancy * std::min(1 - redundancy, noise_share) * square(model.tap_sigma);
      const Complex move_pu = move_of(branch, solution);
      const double turn_pu = std::max(std::abs(move_pu.imag()) - turn_max_pu(branch, solution), 0.0);
      return redundancy >= solver::redundancy_min &&
             (square(turn_pu) > std::max(turned_score * variance, square(turn_min_pu)) ||
              std::abs(move_pu.real()) > model.tap_reach + tap_move_max);
    };
    if (std::ranges::any_of(branches, is_impossible))
      found.insert(found.end(), branches.begin(), branches.end());
  }
  return found;
}

void ImpossibleMoves::hold(std::span<const BranchIndex> branches, const solver::Solution& solution,
                           solver::Problem& problem) const {
  constexpr double held_sigma_pu = 0.001;
  for (const BranchIndex branch : branches) {
    const BranchModel& model = layout_.branches[branch];
    const Complex move_pu = move_of(branch, solution);
    const double turn_pu = turn_max_pu(branch, solution);
    if (std::isnan(move_pu.real() + turn_pu)) continue;
    const RowIndex row = layout_.rows->weak_row(branch);
    problem.values_pu[row] = Complex{std::clamp<double>(move_pu.real(), -model.tap_reach, model.tap_reach),
                                     std::clamp(move_pu.imag(), -turn_pu, turn_pu)} *
                             direction_of(solution.voltages_pu[model.from]);
    problem.variances[row] = square(held_sigma_pu);
  }
}

void ImpossibleMoves::release_all(solver::Problem& problem, Flags& changed) const {
  for (RowIndex row = layout_.rows->size(); const solver::InnerNode& inner : layout_.rows->inner_nodes()) {
    if (problem.variances[row] != inner.variance || problem.values_pu[row] != 0.0) changed[row] = 1;
    problem.values_pu[row] = 0;
    problem.variances[row++] = inner.variance;
  }
}

}  // namespace meridian::estimation
