#include "estimation/status/open_disputes.hpp"

#include <atomic>
#include <map>
#include <set>

#include "estimation/full/weights.hpp"
#include "estimation/limits.hpp"
#include "estimation/memory/dispute_memory.hpp"

namespace meridian::estimation {
namespace {

// No test need be sharper than the comparison with one other sensor like the channel's own.
constexpr double sharpest_variance_factor = 2;
constexpr double equal_variance_factor = 1.5;  // Weights follow the flows, so no two tests are quite equal.

// Noise goes this far once in an hour of estimates, so the usual test lets an error of alarm_sigmas plus this
// pass now and then. A blunter test is held to a closer fit, so that it lets no larger error pass.
constexpr double lucky_sigmas = 3.5;

// A neighbourhood stands for the whole grid if its test has no more than this times that one's variance.
constexpr double nearby_variance_factor = 1.25;
// Each is twice the last. Nearly all trials need only the first, and one that two don't settle seldom stops
// short of the whole grid.
constexpr int neighbourhoods_max = 2;

bool is_cleared(const FaultSize& size, double usual_variance) {
  if (size.variance <= equal_variance_factor * usual_variance)
    return true;  // It has passed the ordinary tests.
  const double usual_sigma = std::sqrt(usual_variance);
  return size_of(size.error) + lucky_sigmas * (std::sqrt(size.variance) - usual_sigma) <=
         alarm_sigmas * usual_sigma;
}

}  // namespace

// A test for one fault. Its yardstick is the same test with everything heard. Those are the very same weights
// once all is mended, so that ends every dispute.
struct OpenDisputes::Trial : Fault {
  enum class Outcome : std::uint8_t { open, passed, failed };

  std::vector<ChannelIndex> at_stake;
  Reason reason = Reason::quarantined;
  double sharpest_variance = 0;
  FaultSize size{};  // By the rows that nothing is held against: a flagged reading is no witness.
  double yardstick_variance = 0;
  Outcome outcome = Outcome::open;

  [[nodiscard]] bool passes() const {
    return is_cleared(size, std::max(sharpest_variance, yardstick_variance));
  }
  static bool is_decided(const Trial* trial) { return trial->outcome != Outcome::open; }
};

struct OpenDisputes::Evidence {
  const solver::Problem& problem;
  const solver::Solution& solution;
  const Selection& selection;
  Flags usually_open;  // By branch: open both now and in the model.

  [[nodiscard]] bool is_witness(RowIndex row, const Layout& layout) const {
    return solution.used[row] != 0 &&
           (row >= layout.rows->size() || selection.standing(row) == Standing::used);
  }
};

OpenDisputes::OpenDisputes(const Layout& layout, double model_error, Team& team)
    : layout_(layout),
      usual_(usual_problem(layout, model_error)),
      team_(team),
      usual_solver_(layout.rows, {.exact_zero_injections = model_error == 0}, team),
      whole_solver_(layout.rows, {.exact_zero_injections = model_error == 0}, team),
      neighbourhoods_(team.threads(), Neighbourhood(layout)),
      adjourned_selection_(layout) {
  std::vector<Complex> voltages_pu = layout.usual_voltages_pu;
  voltages_pu.resize(layout.bus_count, 1);
  for (ChannelIndex channel = 0; channel < layout.channel_count; ++channel)
    usual_.values_pu[channel] = layout.rows->evaluate(channel, voltages_pu, usual_.branch_open);
  usual_solution_ = &usual_solver_.solve(usual_);
}

OpenDisputes::~OpenDisputes() = default;

// Stations that could bear each other out are also tried together.
std::vector<OpenDisputes::Trial> OpenDisputes::trials_for(std::span<const ChannelIndex> disputed) const {
  std::vector<Trial> trials;
  std::map<StationIndex, std::vector<ChannelIndex>> by_station;
  for (const ChannelIndex channel : disputed) by_station[layout_.owners[channel]].push_back(channel);
  grid::DisjointSets patches(layout_.bus_count);
  const auto home_of = [&](StationIndex station) {
    return layout_.meters[layout_.channels_of(station).first].bus;
  };
  for (const auto& [station, channels] : by_station) {
    for (const ChannelIndex channel : channels) trials.push_back({{.channel = channel}, {channel}});
    trials.push_back({{{station}}, channels});
    for (auto [channel, last] = layout_.channels_of(station); channel < last; ++channel) {
      const BusIndex seen = layout_.meters[channel].seen_bus;
      patches.join(home_of(station), seen);
      if (layout_.rows->zero_injection_row(seen) < 0) continue;
      for (const BusIndex beyond : layout_.neighbours_of[seen]) patches.join(seen, beyond);
    }
  }
  std::map<BusIndex, Trial> groups;
  for (const auto& [station, channels] : by_station) {
    Trial& group = groups[patches.find(home_of(station))];
    group.at_stake.insert(group.at_stake.end(), channels.begin(), channels.end());
    group.stations.push_back(station);
  }
  for (auto& [bus, group] : groups) {
    if (group.stations.size() > 1) trials.push_back(std::move(group));
  }
  return trials;
}

// The neighbourhood's rows as if every station were heard and sound.
std::vector<Neighbourhood::Reading> OpenDisputes::heard_in(const Neighbourhood& nearby,
                                                           const Evidence& evidence) const {
  const solver::Solution& usual = *usual_solution_;
  std::vector<Neighbourhood::Reading> readings;
  readings.reserve(nearby.rows().size());
  for (const RowIndex row : nearby.rows()) {
    Neighbourhood::Reading& reading = readings.emplace_back();
    if (evidence.is_witness(row, layout_)) {
      reading.variance = evidence.problem.variances[row];
    } else if (usual.used[row] != 0) {
      reading.variance = usual_.variances[row];
    }
    if (readings.size() > nearby.own_rows()) continue;
    const Complex fitted_pu =
        layout_.rows->evaluate_at_nodes(row, evidence.solution.voltages_pu, evidence.usually_open);
    reading.fitted_pu = std::isnan(fitted_pu.real()) ? usual_.values_pu[row] : fitted_pu;
  }
  return readings;
}

// Too small a neighbourhood has a blunt yardstick, which anything would pass. So a pass counts only if the
// rest of the grid would add little to the test, with the case's weights.
void OpenDisputes::confirm_yardsticks(Trials& trials, Neighbourhood& nearby) const {
  const solver::Solution& usual = *usual_solution_;
  std::vector<FaultSize> sizes;
  for (std::size_t at = 0; at < trials.size(); ++at) {
    Trial& trial = *trials[at];
    const double enough =
        nearby_variance_factor * size_on_whole_grid(trial, usual_, usual, usual_solver_).variance;
    if (trial.yardstick_variance > enough && sizes.empty()) {
      std::vector<Neighbourhood::Reading> readings;
      for (const RowIndex row : nearby.rows()) {
        readings.push_back({.variance = usual.used[row] != 0 ? usual_.variances[row] : solver::absent,
                            .fitted_pu = usual_.values_pu[row] - usual.residuals_pu[row]});
      }
      sizes = nearby.measure({trials.begin(), trials.end()}, readings, usual_.branch_open);
    }
    if (trial.yardstick_variance <= enough || sizes[at].variance <= enough)
      trial.outcome = Trial::Outcome::passed;
  }
  std::erase_if(trials, Trial::is_decided);
}

// For the trials of one station, or the one of a group. Leaves open those that need too much of the grid.
void OpenDisputes::try_nearby(Trials trials, const Evidence& evidence, Neighbourhood& nearby) const {
  for (int count = 0; count < neighbourhoods_max; ++count) {
    if (!(count == 0 ? nearby.begin(trials.back()->stations) : nearby.grow())) return;
    std::vector<Neighbourhood::Reading> readings(nearby.rows().size());
    std::ranges::transform(nearby.rows(), readings.begin(), [&](RowIndex row) -> Neighbourhood::Reading {
      if (!evidence.is_witness(row, layout_)) return {};
      const Complex residual_pu = evidence.solution.residuals_pu[row];
      return {evidence.problem.variances[row], residual_pu, evidence.problem.values_pu[row] - residual_pu};
    });
    std::vector<FaultSize> sizes =
        nearby.measure({trials.begin(), trials.end()}, readings, evidence.problem.branch_open);
    for (std::size_t at = 0; at < trials.size(); ++at) {
      trials[at]->size = sizes[at];
      if (is_cleared(sizes[at], trials[at]->sharpest_variance)) trials[at]->outcome = Trial::Outcome::passed;
    }
    std::erase_if(trials, Trial::is_decided);
    if (trials.empty()) return;

    sizes = nearby.measure({trials.begin(), trials.end()}, heard_in(nearby, evidence), evidence.usually_open);
    for (std::size_t at = 0; at < trials.size(); ++at) {
      trials[at]->yardstick_variance = sizes[at].variance;
      if (!trials[at]->passes()) trials[at]->outcome = Trial::Outcome::failed;
    }
    std::erase_if(trials, Trial::is_decided);
    confirm_yardsticks(trials, nearby);
    if (trials.empty()) return;
  }
}

void OpenDisputes::try_batches(std::vector<Trials> batches, const Evidence& evidence) {
  std::atomic<int> left = static_cast<int>(batches.size());
  team_.run(std::min(team_.threads(), left.load()), [&](int thread) {
    for (int batch = --left; batch >= 0; batch = --left)
      try_nearby(std::move(batches[batch]), evidence, neighbourhoods_[thread]);
  });
}

// One failure keeps a channel in dispute, so a trial with nothing else at stake is needless.
void OpenDisputes::drop_needless(std::vector<Trial>& trials) {
  std::set<ChannelIndex> lost;
  for (const Trial& trial : trials) {
    if (trial.outcome == Trial::Outcome::failed) lost.insert(trial.at_stake.begin(), trial.at_stake.end());
  }
  for (Trial& trial : trials) {
    if (trial.reason == Reason::quarantined &&
        std::ranges::all_of(trial.at_stake, [&](ChannelIndex channel) { return lost.contains(channel); }))
      trial.outcome = Trial::Outcome::failed;
  }
}

// A station's own trial follows those of its channels. Then come the groups, which take longest. The
// unvouched stations come last, and are too many.
void OpenDisputes::try_all_nearby(std::vector<Trial>& trials, const Evidence& evidence) {
  std::vector<Trials> stations, groups;
  Trials together;
  for (Trial& trial : trials) {
    together.push_back(&trial);
    if (!trial.stations.empty())
      (trial.stations.size() == 1 ? stations : groups).push_back(std::exchange(together, {}));
  }
  try_batches(std::move(stations), evidence);
  drop_needless(trials);
  std::erase_if(groups, [](const Trials& group) { return Trial::is_decided(group.front()); });
  try_batches(std::move(groups), evidence);
  drop_needless(trials);
}

// An error e·h in the readings has the weight P = hᴴWh − gᴴCg, where g = HᴴWh and C is the state's
// covariance. Then e = hᴴWr / P, with a variance of 1 / P.
FaultSize OpenDisputes::size_on_whole_grid(const Fault& fault, const solver::Problem& problem,
                                           const solver::Solution& solution,
                                           const solver::Solver& solver) const {
  if (fault.stations.empty()) {
    const double weight = 1 / problem.variances[fault.channel];
    return FaultSize::of(weight, weight * solution.redundancies[fault.channel],
                         weight * solution.residuals_pu[fault.channel]);
  }
  std::vector<std::pair<NodeIndex, Complex>> pull;
  double weight = 0;
  Complex misfit;
  for (const StationIndex station : fault.stations) {
    for (auto [channel, last] = layout_.channels_of(station); channel < last; ++channel) {
      if (solution.used[channel] == 0) continue;
      const Complex fitted_pu = problem.values_pu[channel] - solution.residuals_pu[channel];
      const Complex weighted = fitted_pu / problem.variances[channel];
      weight += std::norm(fitted_pu) / problem.variances[channel];
      misfit += std::conj(weighted) * solution.residuals_pu[channel];
      for (const solver::Term& term : layout_.rows->terms(channel)) {
        if (term.applies(problem.branch_open))
          pull.emplace_back(term.node, std::conj(term.coefficient) * weighted);
      }
    }
  }
  return FaultSize::of(weight, weight - solver.covariance_along(pull), misfit);
}

void OpenDisputes::try_on_whole_grid(std::vector<Trial>& all, const Evidence& evidence) {
  Trials trials;
  for (Trial& trial : all) {
    if (!Trial::is_decided(&trial)) trials.push_back(&trial);
  }
  if (trials.empty()) return;
  solver::Problem rows = evidence.problem;
  evidence.selection.for_each_demoted([&](RowIndex row) { rows.variances[row] = solver::absent; });
  const solver::Solution& sound = whole_solver_.solve(rows);
  for (Trial* trial : trials) {
    trial->size = size_on_whole_grid(*trial, rows, sound, whole_solver_);
    if (is_cleared(trial->size, trial->sharpest_variance)) trial->outcome = Trial::Outcome::passed;
  }
  std::erase_if(trials, Trial::is_decided);
  if (trials.empty()) return;

  rows.values_pu = usual_.values_pu;
  evidence.selection.for_each_demoted([&](RowIndex row) { rows.variances[row] = usual_.variances[row]; });
  solver::for_each_difference(rows.branch_open, evidence.usually_open, [&](BranchIndex branch) {
    for (const ChannelIndex current : layout_.currents_on[branch])
      rows.variances[current] = usual_.variances[current];
  });
  rows.branch_open = evidence.usually_open;
  const solver::Solution& whole = whole_solver_.solve(rows);
  for (Trial* trial : trials) {
    trial->yardstick_variance = size_on_whole_grid(*trial, rows, whole, whole_solver_).variance;
    trial->outcome = trial->passes() ? Trial::Outcome::passed : Trial::Outcome::failed;
  }
}

OpenDisputes::Evidence OpenDisputes::evidence_of(const solver::Problem& problem,
                                                 const solver::Solution& solution,
                                                 const Selection& selection) const {
  Evidence evidence{problem, solution, selection, usual_.branch_open};
  solver::for_each_flag(usual_.branch_open, 1, [&](BranchIndex branch) {
    evidence.usually_open[branch] = problem.branch_open[branch];
  });
  return evidence;
}

void OpenDisputes::set_sharpest_variances(std::vector<Trial>& trials, const solver::Problem& problem) const {
  for (Trial& trial : trials) {
    const ChannelIndex voltage = layout_.meters[trial.at_stake.front()].voltage;
    if (trial.stations.empty()) {
      trial.sharpest_variance = sharpest_variance_factor * problem.variances[trial.channel];
    } else if (voltage >= 0) {
      trial.sharpest_variance = sharpest_variance_factor * layout_.meters[voltage].variance_of(1);
    }
  }
}

void OpenDisputes::flag(Instant time, const Remembered& remembered, const solver::Problem& problem,
                        const solver::Solution& solution, Selection& selection) {
  adjourned_.clear();
  // An open branch's current shows only that, and its finding keeps the dispute for later.
  const auto is_believed = [&](ChannelIndex channel) {
    const Meter& meter = layout_.meters[channel];
    return selection.standing(channel) == Standing::used &&
           !(meter.is_current() && selection.branch(meter.branch) == BranchState::open);
  };
  std::vector<ChannelIndex> disputed;
  for (std::size_t at = 0; at < remembered.disputed.size(); ++at) {
    const Acquittal wanted{remembered.disputed[at], remembered.contradicted_at.at(at)};
    const bool is_acquitted = time > latest_ && std::ranges::count(acquittals_, wanted) > 0;
    if (!is_acquitted && is_believed(wanted.channel)) disputed.push_back(wanted.channel);
  }
  const bool tries = std::ranges::any_of(remembered.on_trial, is_believed);
  std::vector<Trial> trials = tries ? trials_for(disputed) : std::vector<Trial>();
  for (const ChannelIndex channel : tries ? std::vector<ChannelIndex>() : disputed)
    selection.demote(channel, Standing::flagged, Reason::quarantined);
  // Too many for a pass over the grid each. A station's shared error shows in the channels at its edge.
  for (const StationIndex station : remembered.unvouched) {
    for (auto [channel, last] = layout_.channels_of(station); channel < last; ++channel) {
      if (is_believed(channel)) trials.push_back({{.channel = channel}, {channel}, Reason::untested});
    }
  }
  if (trials.empty()) return;
  const Evidence evidence = evidence_of(problem, solution, selection);
  set_sharpest_variances(trials, problem);
  try_all_nearby(trials, evidence);
  // Under attack some dispute is always new. One that needs the whole grid must not cost every timestamp two
  // more solves, so it stays open until all are due.
  const bool all_are_due = remembered.on_trial.size() == remembered.disputed.size();
  // Just after a start, most signed stations would be flagged otherwise. And an old timestamp isn't
  // remembered.
  if (!remembered.unvouched.empty() || (all_are_due && time <= latest_)) {
    try_on_whole_grid(trials, evidence);
  } else if (all_are_due && std::ranges::count(trials, Trial::Outcome::open, &Trial::outcome) > 0) {
    adjourned_ = trials;
    adjourned_selection_ = selection;
  }
  for (const Trial& trial : trials) {
    if (trial.outcome == Trial::Outcome::passed) continue;
    std::vector<ChannelIndex> channels = trial.at_stake;
    for (auto [channel, last] = layout_.channels_of(layout_.owners[channels.front()]);
         trial.reason == Reason::untested && channel < last; ++channel) {
      if (is_believed(channel)) channels.push_back(channel);
    }
    for (const ChannelIndex channel : channels) selection.demote(channel, Standing::flagged, trial.reason);
  }
}

// A channel that passes would have been believed at this timestamp, which would have ended its dispute. So to
// believe it at a later one claims no more, unless it has been contradicted since.
void OpenDisputes::remember(Instant time, const Remembered& remembered, const solver::Problem& problem,
                            const solver::Solution& solution) {
  acquittals_.clear();
  latest_ = time;
  std::vector<Trial> trials = std::exchange(adjourned_, {});
  if (trials.empty()) return;
  try_on_whole_grid(trials, evidence_of(problem, solution, adjourned_selection_));
  std::map<ChannelIndex, bool> passed;
  for (const Trial& trial : trials) {
    for (const ChannelIndex channel : trial.at_stake)
      passed.try_emplace(channel, true).first->second &= trial.outcome == Trial::Outcome::passed;
  }
  for (std::size_t at = 0; at < remembered.disputed.size(); ++at) {
    const ChannelIndex channel = remembered.disputed[at];
    if (passed[channel] && remembered.contradicted_at[at] < time)
      acquittals_.push_back({channel, remembered.contradicted_at[at]});
  }
}

void name_hidden_disputes(std::span<const ChannelIndex> disputed, const Selection& selection,
                          std::vector<Finding>& findings) {
  for (const ChannelIndex channel : disputed) {
    const Reason reason = selection.reason(channel);
    if (selection.standing(channel) != Standing::used && !begins_dispute(reason) &&
        reason != Reason::quarantined)
      findings.push_back(
          {Subject::channel, channel, verdict_of(selection.standing(channel)), Reason::quarantined});
  }
}

}  // namespace meridian::estimation
