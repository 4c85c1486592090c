#include "estimation/signed/signed_solve.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "estimation/analysis.hpp"
#include "estimation/full/error_sizes.hpp"
#include "estimation/limits.hpp"

namespace meridian::estimation {
namespace {

constexpr int rounds_max = 4;

// A multiple of the model error. At the default, five sigmas are one and a half times a branch's flow.
constexpr double unproven_branch_error = 15;

// An inferred flow this near to zero may be an open line's.
constexpr double open_flow_score = 16;
constexpr double leverage_max = 1000;
// Signed data backs a current if it puts the error that others see in it this far out.
constexpr double backing_score = 16;

// By bus. The solve averages a station's channels, but not the error that they share. A bus that no channel
// touches may have any station's.
std::vector<double> shared_variances(const Layout& layout) {
  double largest = 0;
  std::vector<double> variances(layout.bus_count, -1);
  for (const Meter& meter : layout.meters) {
    const double common = layout.common_variances[meter.station];
    largest = std::max(largest, common);
    for (const BusIndex bus : {meter.bus, meter.seen_bus}) variances[bus] = std::max(variances[bus], common);
  }
  std::ranges::replace(variances, -1, largest);
  return variances;
}

SignedState unknown_state(const Layout& whole) {
  return {Stream<Complex>(whole.bus_count, {no_value, no_value}),
          Stream<double>(whole.bus_count, solver::absent)};
}

}  // namespace

SignedSolve::SignedSolve(const Analysis& analysis, double model_error, Team& team)
    : model_error_(model_error),
      team_(team),
      part_(*analysis.signed_part),
      layout_(part_.layout),
      branches_(layout_),
      empty_stubs_(empty_stubs(layout_)),
      variances_min_(model_error > 0 ? shared_variances(layout_) : std::vector<double>(layout_.bus_count)),
      words_(layout_.words),
      untouched_(layout_, words_),
      selection_(layout_),
      view_weights_(layout_, {.flow = model_error}, &team),
      weights_(layout_, {model_error, tap_error * model_error, shunt_error * model_error}, &team),
      settled_(layout_.branches.size()),
      view_problem_(*layout_.rows),
      problem_(*layout_.rows),
      flow_solver_(layout_.rows, {.exact_zero_injections = model_error == 0}, team),
      solver_(layout_.rows, {.exact_zero_injections = model_error == 0}, team),
      held_solver_(layout_.rows, {.exact_zero_injections = model_error == 0}, team),
      neighbour_test_(layout_, team),
      residual_test_(layout_, team),
      impossible_moves_(layout_),
      state_(unknown_state(analysis.layout)),
      undisputed_problem_(*layout_.rows),
      undisputed_state_(state_),
      observability_(layout_.rows) {
  const Layout& whole = analysis.layout;
  for (RowIndex row = 0; row < layout_.rows->size(); ++row) {
    const RowIndex original = part_.rows.at(row);
    whole_rows_.push_back(layout_.is_channel(row)
                              ? original
                              : whole.rows->zero_injection_row(part_.buses[layout_.rows->bus_of(row)]));
    if (!layout_.is_channel(row) || whole.meters[original].is_current()) continue;
    const BusIndex bus = whole.meters[original].bus;
    const BusIndex section = bus - analysis.base().layout.bus_count;
    if (section >= 0 && analysis.structure.sections[section].node == grid::node_of(*analysis.model, original))
      read_sections_.emplace_back(bus, row);
  }
  if (model_error > 0) {
    proof_.emplace(part_, model_error);
    state_.circles.resize(whole.bus_count);
  }
  for (BranchIndex branch = 0; branch < std::ssize(layout_.branches); ++branch) {
    const BranchModel& model = layout_.branches[branch];

    if (layout_.rows->zero_injection_row(model.from) >= 0 || layout_.rows->zero_injection_row(model.to) >= 0)
      balanced_branches_.push_back(branch);
  }
}

bool SignedSolve::Inputs::operator==(const Inputs& other) const {
  return same_bits(values_pu, other.values_pu) && bits == other.bits &&
         silent_breakers == other.silent_breakers && undelivered == other.undelivered &&
         nearby == other.nearby && switched == other.switched && joins == other.joins;
}

SignedSolve::Inputs SignedSolve::pick(std::span<const Complex> values_pu, BranchReader::Bits bits,
                                      std::span<const grid::BreakerIndex> silent_breakers,
                                      const Selection& delivered, std::vector<Nearby> nearby,
                                      const Positions& positions) const {
  Inputs inputs{.values_pu = std::vector<Complex>(layout_.channel_count),
                .bits = std::vector<BreakerReading>(part_.breakers.size()),
                .nearby = std::move(nearby)};
  for (ChannelIndex channel = 0; channel < layout_.channel_count; ++channel) {
    const RowIndex row = whole_rows_[channel];
    inputs.values_pu[channel] = values_pu[row];
    // No bound may rest on a reading that came in flagged.
    if (const Standing standing = delivered.standing(row); standing != Standing::used)
      inputs.undelivered.emplace_back(channel, std::max(standing, Standing::excluded), delivered.reason(row));
  }
  std::ranges::transform(part_.breakers, inputs.bits.begin(),
                         [&](grid::BreakerIndex breaker) { return bits[breaker]; });
  for (const grid::BreakerIndex breaker : silent_breakers) {
    if (const auto own = SignedPart::find(part_.breakers, breaker); own >= 0)
      inputs.silent_breakers.push_back(own);
  }
  for (const BranchIndex branch : positions.arrangement->switched) {
    if (const auto own = SignedPart::find(part_.branches, branch); own >= 0) inputs.switched.push_back(own);
  }
  if (!positions.signed_yards) return inputs;
  inputs.joins = find_signed_joins(*positions.signed_yards, delivered, values_pu);
  for (RowIndex& row : inputs.joins.unjoined) row = part_.own_rows[row];
  std::erase(inputs.joins.unjoined, -1);
  for (auto& [bus, spread_pu] : inputs.joins.spreads_pu) bus = SignedPart::find(part_.buses, bus);
  for (auto& [branch, variance] : inputs.joins.gap_variances)
    branch = SignedPart::find(part_.branches, branch);
  std::erase_if(inputs.joins.gap_variances, [](const auto& gap) { return gap.first < 0; });
  return inputs;
}

void SignedSolve::start_selection() {
  selection_ = untouched_;
  for (const auto& [channel, standing, reason] : inputs_.undelivered)
    selection_.demote(channel, standing, reason);
}

// With no allowance for taps, so that one that has moved far is found here, and not blamed on a sensor later.
void SignedSolve::compare_neighbours(Selection& selection) {
  view_weights_.measure_flows(selection, inputs_.values_pu);
  for (const auto& [branch, variance] : inputs_.joins.gap_variances) view_weights_.loosen(branch, variance);
  view_weights_.fill(selection, inputs_.values_pu, view_problem_);
  neighbour_test_.among_signed(view_problem_, selection);
}

// An open line reads as no current, and its far bus then seems to have the near bus's voltage. Only a
// current shows a branch closed: a breaker bit can be stuck, and says nothing of a broken conductor.
void SignedSolve::cut_measured_branches(BranchIndex begin, BranchIndex end) {
  for (BranchIndex branch = begin; branch < end; ++branch) {
    const double flow_squared = weights_.measured_flow(branch);
    settled_[branch] = !selection_.closed(branch) || flow_squared >= 0 ? 1 : 0;
    if (!selection_.closed(branch) || flow_squared < 0) continue;
    const auto currents = layout_.currents_on[branch];
    if (may_be_open(flow_on(layout_, selection_, inputs_.values_pu, branch))) {
      weights_.cut(branch, flow_squared + layout_.meters[currents.front()].variance_fixed);
    } else if (layout_.branches[branch].has_fixed_tap() && currents.size() > 1) {
      // A moved tap is one error in both ends' rows, so they mustn't average it down.
      weights_.scale_error(branch, std::numbers::sqrt2);
    }
  }
}

// Returns |I|² of a branch that is still to be shown closed, or deals with it and returns nothing.
std::optional<double> SignedSolve::infer_flow(BranchIndex branch, const solver::Solution& first) {
  if (settled_[branch] != 0) return std::nullopt;
  const BranchModel& model = layout_.branches[branch];
  if (first.variances[model.from] == solver::absent || first.variances[model.to] == solver::absent) {
    weights_.scale_error(branch, unproven_branch_error);
    return std::nullopt;
  }
  const EndModel& from = layout_.end_model(branch, grid::End::from);
  const double into_from = std::norm(from.current_at(first.voltages_pu));
  const double into_to = std::norm(layout_.end_model(branch, grid::End::to).current_at(first.voltages_pu));
  const double noise = variance_of_current(from, first, flow_solver_.covariance_across(branch));
  const double flow_squared = std::max(into_from, into_to) + noise;
  // The flow into an empty stub is only what the model's shunts would draw if it were live.
  const bool assumed = empty_stubs_[model.from] != 0 || empty_stubs_[model.to] != 0;
  if (!assumed && std::min(into_from, into_to) >= open_flow_score * noise) return flow_squared;
  weights_.cut(branch, flow_squared);
  settled_[branch] = 1;
  return std::nullopt;
}

// By how much the loss of an unproven branch may exceed its allowance. A bus that only its own zero injection
// shows sits between its neighbours, nearest to the stiffest. If that branch opens, the others alone hold it.
// If a measured flow there has stopped, more than one may have opened, and nothing holds it.
double SignedSolve::leverage_at(BusIndex bus, BranchIndex branch) const {
  constexpr double covered = 1.3;  // Five sigmas are one and a half flows.
  constexpr double telling_flow_pu = 0.1;
  const auto shows_bus = [&](ChannelIndex viewer) {
    const BranchIndex across = layout_.meters[viewer].branch;
    return selection_.in_use(viewer) && (across < 0 || !weights_.is_open(across));
  };
  if (layout_.rows->zero_injection_row(bus) < 0 || std::ranges::any_of(layout_.viewers_of[bus], shows_bus))
    return 1;
  Complex others;
  Complex own;
  for (const grid::BranchEnd& end : layout_.topology.ends_at(bus)) {
    if (!weights_.is_open(end.branch)) {
      (end.branch == branch ? own : others) += layout_.end_model(end.branch, end.end).own;
    } else if (!layout_.currents_on[end.branch].empty() && words_.open[end.branch] == 0 &&
               layout_.branches[end.branch].usual_flow_squared > square(telling_flow_pu)) {
      return leverage_max;
    }
  }
  return std::max(1.0, std::sqrt(std::norm(own + others) / std::norm(others)) / covered);
}

// Zero injections reach across branches that no signed station measures, and any of those may be open. The
// first solve gives their flows. One that is lost in its own noise is cut. One that must carry what the
// settled branches bring to a zero-injection bus is thereby shown closed. For the rest, the flow may be
// anything from nothing to more than it seems, which goes into the model's error.
void SignedSolve::weigh_unmeasured_branches(const solver::Solution& first) {
  const auto balances = [&](BusIndex bus) {
    const RowIndex row = layout_.rows->zero_injection_row(bus);
    return row >= 0 && first.used[row] != 0;
  };
  unproven_.assign(balanced_branches_.size(), {});
  team_.run_ranges(static_cast<int>(unproven_.size()), 512, [&](int begin, int end) {
    for (int index = begin; index < end; ++index) {
      const BranchIndex branch = balanced_branches_[index];
      if (const auto flow_squared = infer_flow(branch, first)) unproven_[index] = {branch, *flow_squared};
    }
  });
  std::erase_if(unproven_, [](const Inferred& inferred) { return inferred.branch < 0; });

  std::vector<std::int32_t> ways_out(layout_.bus_count);  // Of a zero-injection bus: its unsettled branches.
  const auto count_way = [&](BranchIndex branch, int change) {
    ways_out[layout_.rows->ends_of(branch).first] += change;
    ways_out[layout_.rows->ends_of(branch).second] += change;
  };
  for (const BranchIndex branch : balanced_branches_) count_way(branch, 1 - settled_[branch]);
  const auto has_one_way_out = [&](BusIndex bus) { return ways_out[bus] == 1 && balances(bus); };
  const auto prove = [&](const Inferred& inferred) {
    const auto [from, to] = layout_.rows->ends_of(inferred.branch);
    if (!has_one_way_out(from) && !has_one_way_out(to)) return false;
    count_way(inferred.branch, -1);
    weights_.set_flow(inferred.branch, inferred.flow_squared, model_error_);
    settled_[inferred.branch] = 1;
    return true;
  };
  constexpr int chain_length_max = 4;
  for (int pass = 0; pass < chain_length_max; ++pass) {
    if (std::erase_if(unproven_, prove) == 0) break;
  }
  // A flow that no branch could carry means that the grid has parted there, along any number of branches.
  constexpr double absurd_flow = 10;  // Times the case's, or 1 pu.
  std::vector<BusIndex> parted;
  for (const Inferred& inferred : unproven_) {
    const BranchModel& model = layout_.branches[inferred.branch];
    if (inferred.flow_squared > square(absurd_flow) * std::max(model.usual_flow_squared, 1.0))
      parted.insert(parted.end(), {model.from, model.to});
  }
  std::ranges::sort(parted);
  for (const Inferred& inferred : unproven_) {
    const BranchModel& model = layout_.branches[inferred.branch];
    const auto leverage_of = [&](BusIndex bus) {
      return std::ranges::binary_search(parted, bus) ? leverage_max : leverage_at(bus, inferred.branch);
    };
    const double leverage = std::max(leverage_of(model.from), leverage_of(model.to));
    if (leverage < leverage_max) {
      weights_.set_flow(inferred.branch, inferred.flow_squared,
                        leverage * unproven_branch_error * model_error_);
    } else {
      weights_.cut(inferred.branch, inferred.flow_squared);
    }
  }
}

void SignedSolve::publish(const solver::Solution& solution, SignedState& state) const {
  team_.run_ranges(layout_.bus_count, 2048, [&](BusIndex begin, BusIndex end) {
    for (BusIndex bus = begin; bus < end; ++bus) {
      state.voltages_pu[part_.buses[bus]] = solution.voltages_pu[bus];
      state.variances[part_.buses[bus]] = std::max(solution.variances[bus], variances_min_[bus]);
    }
  });
}

void SignedSolve::prove() {
  if (!proof_) return;
  proof_->run(selection_, inputs_.values_pu, inputs_.nearby, inputs_.joins.spreads_pu);
  for (BusIndex bus = 0; bus < layout_.bus_count; ++bus)
    state_.circles[part_.buses[bus]] = proof_->circle_of(bus);
}

// A section goes by its first node, so this holds even if there has been no split.
void SignedSolve::anchor_sections() {
  for (const auto& [bus, channel] : read_sections_) {
    const bool is_read = selection_.in_use(channel);
    const Complex value_pu = is_read ? inputs_.values_pu[channel] : Complex{no_value, no_value};
    const double variance = is_read ? layout_.meters[channel].variance_of(value_pu) : solver::absent;
    state_.voltages_pu[bus] = undisputed_state_.voltages_pu[bus] = value_pu;
    state_.variances[bus] = undisputed_state_.variances[bus] = variance;
    if (proof_)
      state_.circles[bus] = is_read ? Circle{value_pu, alarm_sigmas * std::sqrt(variance)} : Circle{};
  }
}

void SignedSolve::solve(const std::stop_token& stop) {
  team_.run(2, [&](int task) { task == 0 ? fit(stop) : prove(); });
}

void SignedSolve::fit(const std::stop_token& stop) {
  weights_.measure_flows(selection_, inputs_.values_pu);
  team_.run_ranges(layout_.rows->branch_count(), 512,
                   [&](BranchIndex begin, BranchIndex end) { cut_measured_branches(begin, end); });
  weights_.fill(selection_, inputs_.values_pu, problem_);
  if (stop.stop_requested()) return;
  first_solution_ = &flow_solver_.solve(problem_, solver::Want::buses_only);
  if (stop.stop_requested()) return;
  weigh_unmeasured_branches(*first_solution_);
  if (stop.stop_requested()) return;
  for (const auto& [branch, variance] : inputs_.joins.gap_variances) weights_.loosen(branch, variance);
  weights_.fill(selection_, inputs_.values_pu, problem_);
  const solver::Solution& solution = solver_.solve(problem_);
  publish(solution, state_);
  used_ = solution.used;
  residuals_pu_.assign(solution.residuals_pu.begin(), solution.residuals_pu.begin() + layout_.channel_count);
  redundancies_.assign(solution.redundancies.begin(), solution.redundancies.begin() + layout_.channel_count);
  disputed_rows_.clear();
}

const std::vector<ResidualTest::Suspect>& SignedSolve::find_suspects(int round) {
  const solver::Solution& solution = solver_.solution();
  if (const std::vector<BranchIndex> branches = impossible_moves_.find(solution); !branches.empty()) {
    solver::Problem held = problem_;
    impossible_moves_.hold(branches, solution, held);
    const auto& suspects = residual_test_.find(held, held_solver_.solve(held), held_solver_, round);
    if (!suspects.empty()) return suspects;
  }
  return residual_test_.find(problem_, solution, solver_, round);
}

void SignedSolve::solve_and_test(const std::stop_token& stop) {
  // Where the neighbours agreed last time, the solve needn't wait to hear that they do this time.
  const bool beside = neighbours_agreed_ && team_.threads() > 1;
  Selection compared = selection_;
  team_.run(beside ? 2 : 1,
            [&](int task) { task == 0 && beside ? solve(stop) : compare_neighbours(compared); });
  neighbours_agreed_ = compared.changes() == selection_.changes();
  selection_ = std::move(compared);
  for (int round = 0; round < rounds_max; ++round) {
    if (round > 0 || !beside || !neighbours_agreed_) solve(stop);
    if (stop.stop_requested()) return;
    const auto& suspects = find_suspects(round);
    if (suspects.empty()) return;
    for (const ResidualTest::Suspect& suspect : suspects) {
      if (round + 1 == rounds_max) {
        selection_.mark_unfinished(suspect.row);
      } else if (!residual_test_.blame_branch(suspect, inputs_.values_pu, selection_)) {
        residual_test_.blame_row(suspect, Standing::excluded, Reason::outvoted_by_signed, selection_);
      }
    }
  }
}

const SignedSolve::Verdicts& SignedSolve::run(const Inputs& inputs) {
  run_ahead(inputs, {});
  MERIDIAN_CHECK(verdicts_.has_value());
  return *verdicts_;
}

const std::optional<SignedSolve::Verdicts>& SignedSolve::run_ahead(const Inputs& inputs,
                                                                   const std::stop_token& stop) {
  if (verdicts_ && inputs == inputs_) return verdicts_;
  verdicts_.reset();
  if (inputs.switched != inputs_.switched) {
    words_ = layout_.words.with(*layout_.model, inputs.switched);
    untouched_ = Selection(layout_, words_);
  }
  inputs_ = inputs;
  start_selection();
  anchor_sections();
  Selection delivered = selection_;
  branches_.read(inputs_.bits, inputs_.silent_breakers, inputs_.values_pu, selection_);
  // Nothing is held against these, so the full solve keeps them.
  for (const RowIndex row : inputs_.joins.unjoined) {
    for (Selection* selection : {&selection_, &delivered})
      selection->demote(row, Standing::missing, Reason::disconnected);
  }
  solve_and_test(stop);
  if (stop.stop_requested()) return verdicts_;
  Verdicts& verdicts = verdicts_.emplace();
  selection_.for_each_demoted([&](RowIndex row) {
    if (delivered.in_use(row))
      verdicts.rows.emplace_back(whole_rows_[row], selection_.standing(row), selection_.reason(row));
  });
  verdicts.branches = switched_branches();
  return verdicts_;
}

std::vector<std::pair<BranchIndex, BranchState>> SignedSolve::switched_branches() const {
  std::vector<std::pair<BranchIndex, BranchState>> branches;
  selection_.for_each_switched(
      [&](BranchIndex branch) { branches.emplace_back(part_.branches[branch], selection_.branch(branch)); });
  return branches;
}

void SignedSolve::follow_exclusions(const Selection& all) {
  const int changes = selection_.changes();
  for (ChannelIndex channel = 0; channel < layout_.channel_count; ++channel) {
    const RowIndex row = whole_rows_[channel];
    if (all.standing(row) >= Standing::excluded)
      selection_.demote(channel, all.standing(row), all.reason(row));
  }
  if (selection_.changes() == changes) return;
  verdicts_.reset();
  solve();
}

void SignedSolve::Verdicts::apply_to(Selection& all) const {
  for (const auto& [row, standing, reason] : rows) {
    all.demote(row, standing, reason);
    if (reason == Reason::checks_unfinished) all.mark_unfinished(row);
  }
  for (const auto& [branch, state] : branches) all.set_branch(branch, state);
}

bool SignedSolve::rests_on(RowIndex row) const {
  return used_[row] != 0 || (!layout_.is_channel(row) && first_solution_->used[row] != 0);
}

bool SignedSolve::uses(RowIndex row) const {
  const RowIndex own = SignedPart::find(whole_rows_, row);
  return own >= 0 && rests_on(own);
}

// Left out, the row would be predicted by the others with a variance of its own over its redundancy.
bool SignedSolve::rules_out(ChannelIndex current, Complex error_pu) const {
  const RowIndex row = SignedPart::find(whole_rows_, current);
  const double redundancy = redundancies_[row];
  return redundancy >= solver::redundancy_min &&
         std::norm(error_pu - residuals_pu_[row] / redundancy) * redundancy >
             backing_score * problem_.variances[row];
}

// This goes by the equations as a reader of the record has them, with no branch cut. A cut drops a term from
// a zero injection, on the word of rows that may be the very ones excluded.
void SignedSolve::mark_lapsed(const Selection& all) {
  undisputed_state_.lapsed.clear();
  const auto is_excluded = [&](RowIndex row) {
    return !layout_.is_channel(row) && !all.in_use(whole_rows_[row]);
  };
  if (std::ranges::none_of(disputed_rows_, is_excluded)) return;
  Flags accepted(layout_.rows->size());
  for (RowIndex row = 0; row < layout_.rows->size(); ++row)
    accepted[row] = selection_.in_use(row) && !is_excluded(row) ? 1 : 0;
  Flags open(layout_.branches.size());
  for (BranchIndex branch = 0; branch < std::ssize(open); ++branch) {
    if (selection_.closed(branch)) continue;
    open[branch] = 1;
    for (const ChannelIndex current : layout_.currents_on[branch]) accepted[current] = 0;
  }
  const Flags& observable = observability_.analyse(accepted, open);
  undisputed_state_.lapsed.resize(state_.variances.size());
  for (BusIndex bus = 0; bus < layout_.bus_count; ++bus)
    undisputed_state_.lapsed[part_.buses[bus]] = 1 - observable[bus];
}

const SignedState& SignedSolve::undisputed(const Selection& all) {
  std::vector<RowIndex> disputed;
  const auto dispute = [&](RowIndex row) {
    if (row >= 0 && rests_on(row)) disputed.push_back(row);
  };
  for (RowIndex row = 0; row < layout_.rows->size(); ++row) {
    if (all.standing(whole_rows_[row]) != Standing::used) dispute(row);
  }
  const auto compare = [&](BranchIndex branch) {
    if (branch < 0) return;
    const BranchState seen = all.branch(part_.branches[branch]);
    if (seen == selection_.branch(branch) || (seen == BranchState::open && problem_.branch_open[branch] != 0))
      return;
    std::ranges::for_each(layout_.currents_on[branch], dispute);
    dispute(layout_.rows->zero_injection_row(layout_.branches[branch].from));
    dispute(layout_.rows->zero_injection_row(layout_.branches[branch].to));
  };
  selection_.for_each_switched(compare);
  all.for_each_switched([&](BranchIndex branch) { compare(SignedPart::find(part_.branches, branch)); });
  if (disputed.empty()) return state_;
  if (disputed != disputed_rows_) {
    if (disputed_rows_.empty()) undisputed_problem_ = problem_;
    for (const RowIndex row : disputed_rows_) undisputed_problem_.variances[row] = problem_.variances[row];
    for (const RowIndex row : disputed) undisputed_problem_.variances[row] = solver::absent;
    disputed_rows_ = std::move(disputed);
    // Rows only come and go, and the solver sees that for itself.
    publish(
        solver_.solve_again(undisputed_problem_, Flags(problem_.variances.size()), solver::Want::buses_only),
        undisputed_state_);
  }
  mark_lapsed(all);
  return undisputed_state_;
}

}  // namespace meridian::estimation
