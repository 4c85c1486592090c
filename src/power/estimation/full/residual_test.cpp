#include "estimation/full/residual_test.hpp"

#include <algorithm>
#include <set>

#include "estimation/full/error_sizes.hpp"
#include "estimation/full/shared_errors.hpp"
#include "estimation/gather.hpp"
#include "estimation/limits.hpp"
#include "estimation/topology/branch_states.hpp"

namespace meridian::estimation {
namespace {

// Scores are log-likelihoods, so a rival within this of the worst is at least 1/400 as likely to be the
// cause.
constexpr double tie_margin = 6;
constexpr double candidate_score = alarm_score - tie_margin;
// By round: the share of a shadow's level that a suspect needs in order to be blamed.
constexpr std::array<double, 4> tie_shares{0.97, 0.9, 0.4, 0};
// An error along one real direction reaches this as rarely as a complex one reaches alarm_score.
constexpr double turn_score = 22.8;
// For each hop. A zero current on a stiff line that is really open can bend a whole region.
constexpr double shadow_fade = 0.6;
constexpr int shadow_hops_max = 30;
// On the score of a row that other evidence points to. It settles what would be a tie.
constexpr double likely_weight = 1.4;
constexpr int failed_channels_max = 2;

}  // namespace

ResidualTest::ResidualTest(const Layout& layout, Team& team, const Taps* taps)
    : layout_(layout), team_(team), taps_(taps), shadows_(layout.bus_count) {
  for (BranchIndex branch = 0; branch < layout.rows->branch_count(); ++branch) {
    const auto currents = layout.currents_on[branch];
    if (currents.size() != 2) continue;
    const Meter& meter = layout.meters[currents.front()];
    const double own_share = alarm_score * meter.variance_relative;
    const double most = own_share < 1 ? alarm_score * meter.variance_fixed / (1 - own_share) : solver::absent;
    twice_metered_.push_back({{currents.front(), currents.back()}, static_cast<float>(1.01 * most)});
  }
}

bool ResidualTest::in_shadow(BusIndex bus) const { return shadows_[bus] > 0; }

// A wrong clock turns all of a station's readings alike, and their residuals add up where no one is large.
// The sum's variance is taken as if no reading pulled the estimate along, which can only lower the score.
void ResidualTest::score_station(StationIndex station, const solver::Problem& problem,
                                 const solver::Solution& solution, std::vector<Suspect>& found) const {
  const auto [first, last] = layout_.channels_of(station);
  double across = 0;
  double weight = 0;
  const auto scaled_residual = [&](ChannelIndex channel) {
    return std::norm(solution.residuals_pu[channel]) / problem.variances[channel];
  };
  for (ChannelIndex channel = first; channel < last; ++channel) {
    const double redundancy = solution.redundancies[channel];
    const double inverse =
        static_cast<double>(redundancy >= solver::redundancy_min) / problem.variances[channel];
    const Complex value = problem.values_pu[channel];
    const Complex residual = solution.residuals_pu[channel];
    const Complex relative = residual * std::conj(value);
    across += relative.imag() * inverse;
    weight += std::norm(value) * inverse;
    if (std::norm(residual) * inverse <= candidate_score * std::max(redundancy, 0.0)) continue;
    const bool turned =
        !layout_.meters[channel].is_current() && std::abs(relative.imag()) > 2 * std::abs(relative.real());
    found.push_back({channel, scaled_residual(channel) / redundancy, turned});
  }
  if (weight > 0) weight *= 1 + weight * layout_.common_variances[station];
  if (square(across) <= turn_score * weight) return;

  ChannelIndex worst = -1;
  for (ChannelIndex channel = first; channel < last; ++channel) {
    if (layout_.meters[channel].is_current() || solution.redundancies[channel] < solver::redundancy_min)
      continue;
    if (worst < 0 || scaled_residual(channel) > scaled_residual(worst)) worst = channel;
  }
  if (worst >= 0) found.push_back({worst, square(across) / weight + (alarm_score - turn_score), true});
}

// Most branches are cleared by their two rows alone: by Cauchy and Schwarz, the flow can't explain more of
// the residuals than all.
bool ResidualTest::may_fail_as_idle(const TwiceMetered& branch, const solver::Problem& problem,
                                    const solver::Solution& solution) {
  const auto [first, second] = branch.currents;
  if (solution.used[first] == 0 || solution.used[second] == 0 ||
      std::norm(problem.values_pu[first]) > branch.idle_squared_max)
    return false;
  const double all = std::norm(solution.residuals_pu[first]) / problem.variances[first] +
                     std::norm(solution.residuals_pu[second]) / problem.variances[second];
  return all > candidate_score * (solution.redundancies[first] + solution.redundancies[second] - 1);
}

void ResidualTest::score_idle_branch(BranchIndex branch, const solver::Problem& problem,
                                     const solver::Solution& solution, std::vector<Suspect>& found) const {
  const auto currents = layout_.currents_on[branch];
  const auto reads_nothing = [&](ChannelIndex channel) {
    const Complex value = problem.values_pu[channel];
    return solution.used[channel] != 0 &&
           std::norm(value) <= alarm_score * layout_.meters[channel].variance_of(value);
  };
  if (!std::ranges::all_of(currents, reads_nothing)) return;
  const FlowMisfit misfit = flow_misfit(layout_, problem, solution, branch);
  if (misfit.redundancy >= solver::redundancy_min && misfit.score > alarm_score)
    found.push_back({currents.front(), misfit.score});
}

// A weak row is never taken out. If it fails as it would with the tap beyond its range, the branch is the
// suspect. A miss that no tap could make is left to the rows that show it.
void ResidualTest::score_tap_changer(BranchIndex branch, const solver::Problem& problem,
                                     const solver::Solution& solution, std::vector<Suspect>& found) const {
  const RowIndex weak_row = layout_.rows->weak_row(branch);
  const double score = residual_score(problem, solution, weak_row);
  if (score <= candidate_score) return;
  const BranchModel& model = layout_.branches[branch];
  const Complex move = solution.residuals_pu[weak_row] / solution.voltages_pu[model.from];
  if (!model.shifts_phase && !(std::abs(move.imag()) < tap_turn_share * std::abs(move.real()) &&
                               std::abs(move.real()) < model.tap_reach + tap_move_max))
    return;
  std::vector<RowIndex> rows(layout_.currents_on[branch].begin(), layout_.currents_on[branch].end());
  rows.insert(rows.end(),
              {layout_.rows->zero_injection_row(model.from), layout_.rows->zero_injection_row(model.to)});
  const auto used =
      std::ranges::find_if(rows, [&](RowIndex row) { return row >= 0 && solution.used[row] != 0; });
  if (used != rows.end()) found.push_back({*used, score, false, branch});
}

// Weak rows are assumptions, and no number of them may outvote a reading. This clears a voltage whose
// residual is what the tap changers near it would leave by moving together within their ranges.
bool ResidualTest::is_explained_by_taps(const Suspect& suspect, const solver::Problem& problem,
                                        const solver::Solution& solution,
                                        const solver::Solver& solver) const {
  constexpr std::size_t buses_max = 48;
  constexpr double well_checked_redundancy = 0.8;  // Weak rows alone don't give so much.
  const RowIndex row = suspect.row;
  if (!layout_.is_channel(row) || layout_.meters[row].is_current() || suspect.whole_station ||
      solution.redundancies[row] > well_checked_redundancy)
    return false;
  const BusIndex bus = layout_.meters[row].bus;
  const double noise_squared = candidate_score * solution.redundancies[row] * problem.variances[row];
  const Complex miss_pu =
      solution.residuals_pu[row] * std::conj(solution.voltages_pu[bus]) / size_of(solution.voltages_pu[bus]);
  if (!(square(miss_pu.imag()) < noise_squared)) return false;

  std::vector<BusIndex> near{bus};
  std::set<BranchIndex> changers;
  for (std::size_t next = 0; next < near.size(); ++next) {
    for (const grid::BranchEnd& end : layout_.topology.ends_at(near[next])) {
      const RowIndex weak_row = layout_.rows->weak_row(end.branch);
      if (weak_row >= 0 && solution.redundancies[weak_row] >= solver::redundancy_min)
        changers.insert(end.branch);
      if (weak_row < 0 && near.size() < buses_max && std::ranges::count(near, end.far_bus) == 0)
        near.push_back(end.far_bus);
    }
  }
  // The test already covers the range of one.
  if (changers.size() < 2) return false;
  double reach_pu = 0;
  double counted_variance = 0;  // What the weak rows gave the residual's variance.
  for (const BranchIndex branch : changers) {
    const BranchModel& model = layout_.branches[branch];
    const double variance = problem.variances[layout_.rows->weak_row(branch)];
    if (variance < square(model.tap_sigma) / 2) continue;  // It is held where the readings have it.
    const double gain = size_of(solver.covariance(bus, layout_.rows->from_node(branch)) -
                                solver.covariance(bus, model.from)) /
                        variance;
    reach_pu += gain * model.tap_reach * size_of(solution.voltages_pu[model.from]);
    counted_variance += square(gain) * variance;
  }
  const Complex rest_pu{std::max(0.0, std::abs(miss_pu.real()) - reach_pu), miss_pu.imag()};
  return std::norm(rest_pu) < noise_squared &&
         square(rest_pu.real()) <= std::max(0.0, noise_squared - candidate_score * counted_variance);
}

// The solve averages a station's channels, though they may share one error. This works out what that adds to
// a residual's variance. It takes a pass over the whole grid, and so is only for a few rows that only just
// fail.
void ResidualTest::allow_for_shared_errors(const solver::Problem& problem, const solver::Solution& solution,
                                           const solver::Solver& solver) {
  constexpr std::size_t candidates_max = 12;
  const auto is_plain = [](const Suspect& suspect) { return suspect.score > 4 * alarm_score; };
  if (candidates_.empty() || candidates_.size() > candidates_max ||
      std::ranges::any_of(candidates_, is_plain) || !has_shared_errors(layout_))
    return;
  for (Suspect& suspect : candidates_) {
    if (suspect.whole_station || suspect.score <= alarm_score) continue;
    std::vector<Complex> reach(layout_.rows->node_count());
    for (const solver::Term& term : layout_.rows->terms(suspect.row)) {
      if (term.applies(problem.branch_open)) reach[term.node] += std::conj(term.coefficient);
    }
    solver.multiply_by_covariance(reach);
    const double added = variance_from_shared_errors(
        layout_, problem, solution, reach,
        [&](ChannelIndex channel) { return Complex(channel == suspect.row ? 1 : 0); });
    const double variance = solution.redundancies[suspect.row] * problem.variances[suspect.row];
    suspect.score *= variance / (variance + added);
  }
}

void ResidualTest::cast_shadow(RowIndex row, double level, int full_hops, int hops_max) {
  std::size_t next = shadowed_.size();
  const auto reach = [&](BusIndex bus) {
    if (shadows_[bus] >= level) return;
    shadows_[bus] = level;
    shadowed_.push_back(bus);
  };
  for (const solver::Term& term : layout_.rows->terms(row)) reach(term.bus);
  for (int hop = 1; hop <= hops_max; ++hop) {
    if (hop > full_hops) level *= shadow_fade;
    if (level < candidate_score) return;
    for (const std::size_t end = shadowed_.size(); next < end; ++next) {
      for (const BusIndex neighbour : layout_.neighbours_of[shadowed_[next]]) reach(neighbour);
    }
  }
}

const std::vector<ResidualTest::Suspect>& ResidualTest::find(const solver::Problem& problem,
                                                             const solver::Solution& solution,
                                                             const solver::Solver& solver, int round,
                                                             const std::function<bool(RowIndex)>& is_likely) {
  for (const BusIndex bus : shadowed_) shadows_[bus] = 0;
  shadowed_.clear();
  blamed_.clear();
  std::vector<Suspect> balances;
  std::vector<Suspect> tap_changers;
  team_.run(3, [&](int task) {
    if (task == 0) {
      gather(team_, static_cast<int>(layout_.model->stations.size()), 256, candidates_,
             [&](StationIndex station, std::vector<Suspect>& found) {
               score_station(station, problem, solution, found);
             });
    } else if (task == 1) {
      for (RowIndex row = layout_.channel_count; row < layout_.rows->size(); ++row) {
        const double score = residual_score(problem, solution, row);
        if (score > candidate_score) balances.push_back({row, score});
      }
    } else {
      for (const solver::InnerNode& inner : layout_.rows->inner_nodes())
        score_tap_changer(inner.branch, problem, solution, tap_changers);
    }
  });
  candidates_.insert(candidates_.end(), balances.begin(), balances.end());
  allow_for_shared_errors(problem, solution, solver);
  std::erase_if(candidates_,
                [&](const Suspect& one) { return is_explained_by_taps(one, problem, solution, solver); });
  candidates_.insert(candidates_.end(), tap_changers.begin(), tap_changers.end());
  if (!candidates_.empty()) {
    std::vector<Suspect> idle;
    team_.run(taps_ != nullptr ? 2 : 1, [&](int task) {
      if (task == 0) {
        return gather(team_, static_cast<int>(twice_metered_.size()), 1024, idle,
                      [&](int at, std::vector<Suspect>& found) {
                        if (may_fail_as_idle(twice_metered_[at], problem, solution))
                          score_idle_branch(layout_.places[twice_metered_[at].currents[0]], problem, solution,
                                            found);
                      });
      }
      for (const Taps::Move& move : taps_->moves(problem, solution, solver, candidate_score, team_))
        candidates_.push_back({move.row, move.score + (alarm_score - turn_score), false, move.branch});
    });
    candidates_.insert(candidates_.end(), idle.begin(), idle.end());
  }
  for (Suspect& suspect : candidates_) {
    if (is_likely && suspect.moved_tap < 0 && suspect.score > alarm_score && is_likely(suspect.row))
      suspect.score *= likely_weight;
  }
  std::ranges::sort(candidates_, [](const Suspect& a, const Suspect& b) {
    return std::tie(b.score, a.row, a.whole_station, a.moved_tap) <
           std::tie(a.score, b.row, b.whole_station, b.moved_tap);
  });

  const double tie_share = tie_shares.at(std::min<std::size_t>(round, tie_shares.size() - 1));
  for (const Suspect& suspect : candidates_) {
    double shadow = 0;
    for (const solver::Term& term : layout_.rows->terms(suspect.row))
      shadow = std::max(shadow, shadows_[term.bus]);
    if (suspect.score < tie_share * shadow - tie_margin) {
      cast_shadow(suspect.row, std::min(shadow, 2 * (suspect.score + tie_margin)), 1, 1);
    } else if (std::max(suspect.score, shadow) > alarm_score) {
      blamed_.emplace_back(suspect).in_shadow = shadow > suspect.score;
      cast_shadow(suspect.row, suspect.score, 2, shadow_hops_max);
    }
  }
  return blamed_;
}

bool ResidualTest::blame_branch(const Suspect& suspect, std::span<const Complex> values_pu,
                                Selection& selection) const {
  const auto looks_open = [&](BranchIndex branch) {
    return selection.closed(branch) && flow_on(layout_, selection, values_pu, branch) == Flow::like_open;
  };
  if (suspect.moved_tap >= 0) {
    if (selection.closed(suspect.moved_tap))
      selection.set_branch(suspect.moved_tap,
                           looks_open(suspect.moved_tap) ? BranchState::open : BranchState::in_doubt);
    return true;
  }
  if (!layout_.is_channel(suspect.row)) return false;
  const Meter& meter = layout_.meters[suspect.row];
  if (!meter.is_current()) return false;
  if (!selection.closed(meter.branch)) return true;  // For the sake of its other end, in this round.
  if (looks_open(meter.branch)) {
    selection.set_branch(meter.branch, BranchState::open);
    return true;
  }
  const EndsComparison ends = compare_ends(layout_, selection, values_pu, suspect.row);
  if (ends.power <= alarm_score || ends.score > alarm_score / 2) return false;
  selection.set_branch(meter.branch, BranchState::in_doubt);
  return true;
}

void ResidualTest::blame_row(const Suspect& suspect, Standing standing, Reason reason,
                             Selection& selection) const {
  if (!layout_.is_channel(suspect.row)) {
    selection.demote(suspect.row, Standing::excluded, Reason::model_mismatch);
    return;
  }
  const StationIndex station = layout_.meters[suspect.row].station;
  if (suspect.whole_station) {
    selection.demote_station(station, standing, reason == Reason::residual ? Reason::clock_error : reason);
    return;
  }
  selection.demote(suspect.row, standing, reason);
  const auto [first, last] = layout_.channels_of(station);
  int failed = 0;
  for (ChannelIndex channel = first; channel < last; ++channel) {
    failed += selection.standing(channel) == standing && selection.reason(channel) == reason ? 1 : 0;
  }
  if (failed > failed_channels_max) selection.demote_station(station, standing, reason);
}

}  // namespace meridian::estimation
