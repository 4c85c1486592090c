// Tries every single fault of each kind in turn, and counts what the estimator gets
// wrong.

#include <fmt/format.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

#include "cli/grid_options.hpp"
#include "estimation/finding_names.hpp"
#include "estimation/full/weights.hpp"
#include "estimation/limits.hpp"
#include "estimation/state_estimator.hpp"
#include "estimation/topology/branch_states.hpp"
#include "estimation/trial.hpp"
#include "grid/case_file.hpp"
#include "grid/power_flow.hpp"

namespace meridian::bench {
namespace {

using namespace estimation;
using simulation::Snapshot;

struct Options {
  std::filesystem::path grid;
  simulation::GridChoice truth;
  int buses = 1000;
  std::uint64_t seed = 1;
  std::string only;
  bool verbose = false;
};

class Sweep {
 public:
  Sweep(const grid::ModelPtr& model, const Options& options)
      : model_(model),
        options_(options),
        layout_(model),
        estimator_(model, testing::steady),
        solver_(layout_.rows, {}, team_),
        quiet_(model, {},
               {.seed = options.seed,
                .start = testing::trial_start,
                .grid = options.truth.options_for(*model)}) {}

  void run() {
    fmt::print(row_format, "fault", "cases", "named", "beside", "no trace", "missed", "anchored", "contested",
               "checked", "unchecked", "unnamed", "others too");
    sweep("unreported trips", [&] { change_branches(simulation::What::line_trip, 0); });
    sweep("trips that a breaker reports", [&] { change_branches(simulation::What::line_trip, 0, true); });
    for (const double percent : {1.25, 2.5, 5.0}) {
      sweep(fmt::format("tap moves {}%", percent),
            [&] { change_branches(simulation::What::tap_move, percent); });
    }
    for (const bool is_signed : {true, false}) {
      const std::string kind = is_signed ? "signed" : "unsigned";
      for (const double degrees : {0.3, 0.5, 1.0, 3.0}) {
        sweep(fmt::format("{} clock {} degrees", kind, degrees), [&] { turn_stations(is_signed, degrees); });
      }
      sweep(kind + " channel reversed", [&] { scale_channels(is_signed, -1); });
      sweep(kind + " channel 5% high", [&] { scale_channels(is_signed, 1.05); });
    }
  }

 private:
  static constexpr std::string_view row_format =
      "{:28} {:>5} | {:>5} {:>6} {:>8} {:>6} | {:>8} {:>9} {:>7} {:>9} {:>7} | {:>10}\n";

  struct Tally {
    int cases = 0, named = 0, beside = 0, traceless = 0, missed = 0;
    int outside = 0, contested_outside = 0, checked_wrong = 0, unchecked_wrong = 0, others_named = 0;
    int wrong_unnamed = 0;
  };

  template <class Cases>
  void sweep(const std::string& name, const Cases& cases) {
    if (name.find(options_.only) == std::string::npos) return;
    tally_ = {};
    cases();
    fmt::print(row_format, name, tally_.cases, tally_.named, tally_.beside, tally_.traceless, tally_.missed,
               tally_.outside, tally_.contested_outside, tally_.checked_wrong, tally_.unchecked_wrong,
               tally_.wrong_unnamed, tally_.others_named);
    std::fflush(stdout);
  }

  // A grid event follows two quiet timestamps. A bad sensor has always been so, and history can't help.
  Snapshot snapshot_of(const simulation::World& world) {
    const Slot slot = testing::trial_start + 2 + tally_.cases % 30;
    const auto snapshot_after = [&](Duration gap, const simulation::World& of, Slot at) {
      Snapshot snapshot = take_snapshot(of, at);
      snapshot.readings.time = time_ += gap;
      return snapshot;
    };
    constexpr Duration long_gap = 200s;
    const Duration gap = &world == &quiet_ ? long_gap : from_seconds(1.0 / 60);
    if (gap != long_gap) estimator_.estimate(snapshot_after(long_gap, quiet_, slot - 2).readings);
    estimator_.estimate(snapshot_after(gap, quiet_, slot - 1).readings);
    Snapshot snapshot = snapshot_after(gap, world, slot);
    exact_pu_ = exact_readings(world, slot);
    sound_pu_ = exact_readings(quiet_, slot);
    return snapshot;
  }

  static std::vector<Complex> exact_readings(const simulation::World& world, Slot slot) {
    std::vector<Complex> values_pu;
    const simulation::Moment moment = world.at(slot);
    for (const simulation::Flow::Signal& signal : moment.flow->channels)
      values_pu.push_back(moment.value_of(signal));
    return values_pu;
  }

  // The score of the best test of one timestamp: one that knows what the fault adds to the residuals, and
  // looks for just that in these very readings. It is the square of a number of sigmas.
  double trace_of_fault(std::span<const Complex> read_pu) {
    const Selection everything(layout_);
    Weights weights(layout_, {.flow = EstimatorOptions{}.model_error});
    solver::Problem problem(*layout_.rows);
    weights.measure_flows(everything, exact_pu_);
    weights.fill(everything, exact_pu_, problem);
    const auto residuals_of = [&](std::span<const Complex> values_pu) {
      for (ChannelIndex channel = 0; channel < layout_.channel_count; ++channel) {
        if (problem.variances[channel] != solver::absent)
          problem.values_pu[channel] = values_pu[channel] - sound_pu_[channel];
      }
      const auto& residuals_pu = solver_.solve(problem).residuals_pu;
      return std::vector(residuals_pu.begin(), residuals_pu.end());
    };
    const std::vector<Complex> of_fault = residuals_of(exact_pu_), as_read = residuals_of(read_pu);
    double along = 0, weight = 0;
    for (RowIndex row = 0; row < layout_.rows->size(); ++row) {
      along += (std::conj(of_fault[row]) * as_read[row]).real() / problem.variances[row];
      weight += std::norm(of_fault[row]) / problem.variances[row];
    }
    return weight > 0 ? square(along) / weight : 0;
  }

  // A meter that saw a flow on the branch sees it go, whether or not any equation fails.
  [[nodiscard]] bool lost_a_measured_flow(BranchIndex branch) const {
    const simulation::Moment moment = quiet_.at(testing::trial_start);
    return std::ranges::any_of(layout_.currents_on[branch], [&](ChannelIndex channel) {
      return exact_pu_[channel] == 0.0 &&
             clearly_flows(layout_, channel, moment.value_of(moment.flow->channels[channel]),
                           moment.voltage_pu(layout_.meters[channel].bus));
    });
  }

  // Something is named that has one of the culprit branch's buses in it.
  [[nodiscard]] bool is_beside(const Finding& finding, BranchIndex culprit) const {
    const auto is_end = [&](BusIndex bus) {
      return bus == layout_.branches[culprit].from || bus == layout_.branches[culprit].to;
    };
    const std::int32_t index = finding.index;
    switch (finding.subject) {
      case Subject::zero_injection:
        return is_end(index);
      case Subject::branch:
        return is_end(layout_.branches[index].from) || is_end(layout_.branches[index].to);
      case Subject::channel:
        return is_end(layout_.meters[index].bus) || is_end(layout_.meters[index].seen_bus);
      default:
        return false;
    }
  }

  void change_branches(simulation::What what, double percent, bool reported = false) {
    const grid::Network& network = model_->network;
    for (grid::BranchIndex index = 0; index < std::ssize(network.branches); ++index) {
      const grid::Branch& branch = network.branches[index];
      if (!branch.in_service || (what == simulation::What::tap_move && !branch.transformer)) continue;
      if (reported && std::ranges::count(model_->breakers, index, &grid::Breaker::branch) == 0) continue;
      simulation::World world = quiet_;
      try {
        world.add({{.what = what,
                    .bus = network.buses[branch.from].number,
                    .to_bus = network.buses[branch.to].number,
                    .circuit = branch.circuit,
                    .percent = percent,
                    .reported = reported}},
                  testing::trial_start - 600);
        judge(snapshot_of(world), {Subject::branch, index});
      } catch (const Error&) {
        continue;  // The grid doesn't survive this one.
      }
    }
  }

  void scale(Snapshot& snapshot, ChannelIndex channel, Complex factor) {
    snapshot.readings.values_pu[channel] *= factor;
    exact_pu_[channel] *= factor;
  }

  void turn_stations(bool is_signed, double degrees) {
    for (grid::StationIndex index = 0; index < std::ssize(model_->stations); ++index) {
      const grid::Station& station = model_->stations[index];
      if (station.is_signed() != is_signed) continue;
      Snapshot snapshot = snapshot_of(quiet_);
      const auto [first, last] = layout_.channels_of(index);
      for (ChannelIndex channel = first; channel < last; ++channel)
        scale(snapshot, channel, std::polar(1.0, to_radians(degrees)));
      snapshot.honesty[index] = simulation::Honesty::forged;
      judge(snapshot, {Subject::station, index});
    }
  }

  void scale_channels(bool is_signed, double factor) {
    for (grid::ChannelIndex index = 0; index < std::ssize(model_->channels); ++index) {
      if (model_->stations[model_->channels[index].station].is_signed() != is_signed) continue;
      Snapshot snapshot = snapshot_of(quiet_);
      scale(snapshot, index, factor);
      snapshot.shift_sigmas[index] = 100;
      judge(snapshot, {Subject::channel, index});
    }
  }

  [[nodiscard]] std::string describe(const Finding& finding) const {
    const FindingName name = name_of(*model_, finding);
    if (name.station < 0) return name.channel;
    const grid::Station& station = model_->stations[name.station];
    return fmt::format("{}{} {}", station.id, station.is_signed() ? "*" : "", name.channel);
  }

  void judge(const Snapshot& snapshot, const Finding& culprit) {
    const State state = estimator_.estimate(snapshot.readings);
    testing::Score score;
    score.add(*model_, snapshot, state);
    const FindingName culprit_name = name_of(*model_, culprit);
    ++tally_.cases;
    const bool of_branch = culprit.subject == Subject::branch;
    const auto any_finding = [&](const auto& fits) { return std::ranges::any_of(state.findings, fits); };
    const auto names_culprit = [&](const Finding& finding) {
      return (finding.subject == culprit.subject && finding.index == culprit.index) ||
             (finding.subject == Subject::station && finding.index == culprit_name.station) ||
             (of_branch && finding.subject == Subject::channel && finding.reason == Reason::branch_in_doubt &&
              layout_.meters[finding.index].branch == culprit.index);
    };
    const bool named = any_finding(names_culprit);
    const bool beside = !named && of_branch && any_finding([&](const Finding& finding) {
      return is_beside(finding, culprit.index);
    });
    const double trace = named ? 0 : trace_of_fault(snapshot.readings.values_pu);
    const bool traceless = trace < alarm_score && !(of_branch && lost_a_measured_flow(culprit.index));
    ++(named ? tally_.named : beside ? tally_.beside : traceless ? tally_.traceless : tally_.missed);
    tally_.outside += score.outside_bound > 0 ? 1 : 0;
    tally_.contested_outside += score.contested_outside > 0 ? 1 : 0;
    const int checked_wrong = score.far_checked + (of_branch ? score.wrong_with(BusStatus::checked) : 0);
    tally_.checked_wrong += checked_wrong > 0 ? 1 : 0;
    tally_.unchecked_wrong += score.wrong_with(BusStatus::unchecked) > 0 ? 1 : 0;
    const bool others_named = any_finding([&](const Finding& finding) {
      if (finding.subject == Subject::zero_injection || names_culprit(finding)) return false;
      if (of_branch && finding.subject == Subject::breaker)
        return model_->breakers[finding.index].branch != culprit.index;
      return !of_branch || finding.subject != Subject::channel ||
             layout_.meters[finding.index].branch != culprit.index;
    });
    tally_.others_named += others_named ? 1 : 0;
    const int wrong = score.outside_bound + score.contested_outside + checked_wrong +
                      (of_branch ? score.wrong_with(BusStatus::unchecked) : 0);
    tally_.wrong_unnamed += wrong > 0 && !named ? 1 : 0;
    if (!options_.verbose || (wrong == 0 && (of_branch ? named : named || traceless))) return;

    fmt::print("  {}, trace {:.0f}", describe(culprit), trace);
    if (of_branch) {
      fmt::print(", {} meters, flow {:.3f} pu", layout_.currents_on[culprit.index].size(),
                 std::sqrt(layout_.branches[culprit.index].usual_flow_squared));
    }
    fmt::print(":");
    for (std::size_t bus = 0; bus < state.buses.size(); ++bus) {
      const BusState& value = state.buses[bus];
      const double error = std::abs(value.voltage_pu - snapshot.voltages_pu[bus]);
      if (error > value.bound_pu ||
          (value.status < BusStatus::contested && error > std::max(0.01, 6 * value.sigma_pu))) {
        fmt::print(" {} bus {} off {:.4f} (bound {:.4f});", to_string(value.status),
                   model_->network.buses[bus].number, error, value.bound_pu);
      }
    }
    for (const Finding& finding : state.findings)
      fmt::print(" [{} {}: {}]", describe(finding), to_string(finding.verdict), to_string(finding.reason));
    fmt::print("\n");
  }

  grid::ModelPtr model_;
  const Options& options_;
  Layout layout_;
  StateEstimator estimator_;
  Team team_{1};
  solver::Solver solver_;
  simulation::World quiet_;
  Instant time_;
  std::vector<Complex> exact_pu_;  // By channel: the readings of the case in hand, without noise.
  std::vector<Complex> sound_pu_;  // The same without its fault.
  Tally tally_;
};

}  // namespace
}  // namespace meridian::bench

int main(int argc, char** argv) {
  using namespace meridian;
  bench::Options options;
  CLI::App app(
      "Tries every single unreported fault in turn, and counts cases. docs/develop/checks.md explains the "
      "columns");
  app.add_option("--grid", options.grid, "A case, in place of a generated grid");
  app.add_option("--buses", options.buses);
  app.add_option("--seed", options.seed);
  app.add_option("--only", options.only, "Part of a fault's name");
  app.add_flag("--verbose", options.verbose, "Describe each case that went wrong");
  meridian::cli::add_grid_options(app, options.truth);
  CLI11_PARSE(app, argc, argv);
  try {
    grid::Network network = options.grid.empty() ? grid::generate_network(options.buses, options.seed)
                                                 : grid::read_case(options.grid);
    bench::Sweep(testing::trial_model(std::move(network), options.seed), options).run();
  } catch (const Error& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
