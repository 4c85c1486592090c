#include "estimation/signed_solve.hpp"

#include <algorithm>

#include "estimation/limits.hpp"

namespace meridian::estimation {
namespace {

constexpr int rounds_max = 4;

// These are multiples of the model error, so that a model declared exact has none. At the default of 2%,
// five sigmas cover a tap that moved by 2.5%, a shunt that was switched out, and the loss of a branch
// that nothing shows to be closed.
constexpr double tap_error = 0.25;
constexpr double shunt_error = 12.5;
constexpr double unproven_branch_error = 15;

// An inferred flow this near to zero may be an open line's.
constexpr double open_flow_score = 16;
// A reversed current, or a station turned by a degree, would fail a test at these redundancies.
constexpr double backed_current_redundancy = 0.01;
constexpr double backed_voltage_redundancy = 0.2;

solver::SolverOptions options_for(const Layout& layout, double model_error) {
  return {.subset = layout.signed_rows, .exact_zero_injections = model_error == 0};
}

}  // namespace

SignedSolve::SignedSolve(const Layout& layout, const BranchReader& branches, double model_error, solver::Team& team)
    : layout_(layout),
      branches_(branches),
      model_error_(model_error),
      weights_(layout, {model_error, tap_error * model_error, shunt_error * model_error}),
      problem_(*layout.rows),
      solver_(layout.rows, options_for(layout, model_error), team),
      neighbour_test_(layout),
      residual_test_(layout),
      backed_rows_(layout.rows->size()),
      settled_(layout.branches.size()),
      undisputed_problem_(*layout.rows),
      undisputed_solver_(layout.rows, options_for(layout, model_error), team) {}

// An open line reads as no current, and its far bus then seems to have the near bus's voltage.
void SignedSolve::cut_measured_branches(const Readings& readings, std::span<const Complex> values_pu,
                                        const Selection& selection) {
  for (BranchIndex branch = 0; branch < std::ssize(settled_); ++branch) {
    settled_[branch] = !selection.closed(branch) || weights_.is_measured(branch) ? 1 : 0;
    if (!selection.closed(branch) || !weights_.is_measured(branch)) continue;
    if (flow_on(layout_, selection, values_pu, branch) != Flow::like_open) continue;
    if (branches_.shown_closed(readings, branch)) continue;
    double flow_squared = 0;
    for (const ChannelIndex channel : layout_.currents_on[branch]) {
      if (!selection.in_use(channel)) continue;
      const Complex current = values_pu[channel];
      flow_squared = std::max(flow_squared, std::norm(current) + layout_.meters[channel].variance_of(current));
    }
    weights_.cut(branch, flow_squared);
  }
}

bool SignedSolve::is_only_way_out(BranchIndex branch, BusIndex bus) const {
  const RowIndex row = layout_.rows->zero_injection_row(bus);
  return row >= 0 && solution_->used[row] != 0 &&
         std::ranges::all_of(layout_.topology.ends_at(bus), [&](const grid::BranchEnd& end) {
           return end.branch == branch || settled_[end.branch] != 0;
         });
}

// Zero injections reach across branches that no signed station measures, and any of those may be open. The
// first solve gives their flows. One that is lost in its own noise is cut. One that must carry what the settled
// branches bring to a zero-injection bus is thereby shown closed. For the rest, the flow may be anything from
// nothing to more than it seems, which goes into the model's error.
void SignedSolve::weigh_unmeasured_branches(const Readings& readings) {
  struct Inferred {
    BranchIndex branch;
    double flow_squared;
  };
  const solver::Solution& first = *solution_;
  const auto balances = [&](BusIndex bus) {
    const RowIndex row = layout_.rows->zero_injection_row(bus);
    return row >= 0 && first.used[row] != 0;
  };

  std::vector<Inferred> unproven;
  for (BranchIndex branch = 0; branch < std::ssize(settled_); ++branch) {
    const BranchModel& model = layout_.branches[branch];
    if (settled_[branch] != 0 || !(balances(model.from) || balances(model.to))) continue;
    const bool shown_closed = branches_.shown_closed(readings, branch);
    if (first.variances[model.from] == solver::absent || first.variances[model.to] == solver::absent) {
      weights_.scale_error(branch, shown_closed ? 1 : unproven_branch_error);
      continue;
    }
    const EndModel& from = layout_.end_model(branch, grid::End::from);
    const EndModel& to = layout_.end_model(branch, grid::End::to);
    const Complex v_from = first.voltages_pu[model.from];
    const Complex v_to = first.voltages_pu[model.to];
    const double into_from = std::norm(from.own * v_from + from.mutual * v_to);
    const double into_to = std::norm(to.own * v_to + to.mutual * v_from);
    const double noise = std::max(
        0.0, std::norm(from.own) * first.variances[model.from] + std::norm(from.mutual) * first.variances[model.to] +
                 2 * (from.own * std::conj(from.mutual) * solver_.covariance(model.from, model.to)).real());
    const double flow_squared = std::max(into_from, into_to) + noise;
    if (shown_closed) {
      weights_.set_flow(branch, flow_squared, model_error_);
      settled_[branch] = 1;
    } else if (std::min(into_from, into_to) < open_flow_score * noise) {
      weights_.cut(branch, flow_squared);
      settled_[branch] = 1;
    } else {
      unproven.push_back({branch, flow_squared});
    }
  }

  const auto prove = [&](const Inferred& inferred) {
    const BranchModel& model = layout_.branches[inferred.branch];
    if (!is_only_way_out(inferred.branch, model.from) && !is_only_way_out(inferred.branch, model.to)) return false;
    weights_.set_flow(inferred.branch, inferred.flow_squared, model_error_);
    settled_[inferred.branch] = 1;
    return true;
  };
  constexpr int chain_length_max = 4;
  for (int pass = 0; pass < chain_length_max && std::erase_if(unproven, prove) > 0; ++pass) {
  }
  for (const Inferred& inferred : unproven) {
    weights_.set_flow(inferred.branch, inferred.flow_squared, unproven_branch_error * model_error_);
  }
}

void SignedSolve::solve(const Readings& readings, std::span<const Complex> values_pu, const Selection& selection) {
  weights_.measure_flows(selection, values_pu);
  cut_measured_branches(readings, values_pu, selection);
  weights_.fill(selection, values_pu, problem_);
  solution_ = &solver_.solve(problem_);
  weigh_unmeasured_branches(readings);
  weights_.fill(selection, values_pu, problem_);
  solution_ = &solver_.solve(problem_);
  undisputed_ = solution_;
  disputed_rows_.clear();
}

void SignedSolve::run(const Readings& readings, std::span<const Complex> values_pu, Selection& selection) {
  weights_.measure_flows(selection, values_pu);
  weights_.fill(selection, values_pu, problem_);
  neighbour_test_.among_signed(problem_, selection);

  for (int round = 0;; ++round) {
    solve(readings, values_pu, selection);
    const auto& suspects = residual_test_.find(problem_, *solution_, round);
    if (suspects.empty()) break;
    for (const ResidualTest::Suspect& suspect : suspects) {
      if (round + 1 == rounds_max) {
        selection.mark_unfinished(suspect.row);
      } else if (!residual_test_.blame_branch(suspect, values_pu, selection)) {
        residual_test_.blame_row(suspect, Standing::excluded, Reason::outvoted_by_signed, selection);
      }
    }
    if (round + 1 == rounds_max) break;
  }

  for (ChannelIndex channel = 0; channel < layout_.channel_count; ++channel) {
    const double redundancy = solution_->redundancies[channel];
    backed_rows_[channel] = redundancy > backed_current_redundancy ? 1 : 0;
    if (backed_rows_[channel] == 0 || layout_.meters[channel].is_current()) continue;
    const bool station_backed = neighbour_test_.backed_stations()[layout_.meters[channel].station] != 0;
    backed_rows_[channel] = station_backed && redundancy > backed_voltage_redundancy ? 1 : 0;
  }
}

const solver::Solution& SignedSolve::undisputed(const Selection& own, const Selection& all) {
  std::vector<RowIndex> disputed;
  const auto dispute = [&](RowIndex row) {
    if (row >= 0 && solution_->used[row] != 0) disputed.push_back(row);
  };
  for (RowIndex row = 0; row < layout_.rows->size(); ++row) {
    if (all.standing(row) != Standing::used) dispute(row);
  }
  for (BranchIndex branch = 0; branch < std::ssize(settled_); ++branch) {
    if (all.branch(branch) == own.branch(branch)) continue;
    if (problem_.branch_open[branch] != 0 && all.branch(branch) == BranchState::open) continue;
    for (const ChannelIndex channel : layout_.currents_on[branch]) dispute(channel);
    dispute(layout_.rows->zero_injection_row(layout_.branches[branch].from));
    dispute(layout_.rows->zero_injection_row(layout_.branches[branch].to));
  }
  if (disputed == disputed_rows_) return *undisputed_;

  undisputed_problem_ = problem_;
  for (const RowIndex row : disputed) undisputed_problem_.variances[row] = solver::absent;
  disputed_rows_ = std::move(disputed);
  undisputed_ = &undisputed_solver_.solve(undisputed_problem_);
  return *undisputed_;
}

}  // namespace meridian::estimation
