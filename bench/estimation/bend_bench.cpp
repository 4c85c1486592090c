// What the limits on injections and the loose bounds achieve by themselves. Every timestamp goes to a new
// estimator, so history has no part in it: it is as if the trouble had always been there.

#include <fmt/format.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

#include "cli/grid_options.hpp"
#include "estimation/analysis.hpp"
#include "estimation/state_estimator.hpp"
#include "estimation/trial.hpp"
#include "grid/case_file.hpp"
#include "rig/grade.hpp"
#include "simulation/script.hpp"

namespace meridian::bench {
namespace {

using estimation::BusStatus;

constexpr double moved_pu = 0.02;

struct Options {
  std::vector<std::string> scenarios;
  std::string beneath;
  std::filesystem::path grid;
  simulation::GridChoice truth;
  int buses = 11'000;
  std::uint64_t seed = 1;
  int seeds = 1;
  std::vector<double> times_s{3};
  bool each = false;
};

struct Tally {
  Grade grade;
  int moved = 0;    // Buses that the readings, all believed, would move by moved_pu,
  int trusted = 0;  // and those of them that are still that far off, and neither contested nor bounded.
  double trusted_share_max = 0;  // At one timestamp with 50 moved or more.
  int named = 0;                 // Honest channels that the test of injections named.
  int named_max = 0;
  int buses_named = 0;
  int refused = 0;                // Seeds that the scenario didn't fit.
  std::vector<double> shifts_pu;  // Of the trusted.
  std::vector<double> loose_bounds_pu;
  double used_share_max = 0;  // Of a loose bound.
};

double quantile(std::vector<double>& values, double share) {
  std::ranges::sort(values);
  return values.empty() ? 0 : values[std::lround(share * static_cast<double>(values.size() - 1))];
}

void count_names(const grid::Model& model, const simulation::Snapshot& truth, estimation::State state,
                 Tally& tally) {
  std::erase_if(state.findings, [](const estimation::Finding& finding) {
    return finding.reason != estimation::Reason::impossible_injection;
  });
  testing::Score score;
  score.add(model, truth, state);
  tally.named += score.honest_excluded + score.honest_flagged;
  tally.named_max = std::max(tally.named_max, score.honest_excluded + score.honest_flagged);
  tally.buses_named += score.model_findings;
}

void add_timestamp(const grid::ModelPtr& model, const simulation::World& world, Slot slot, Tally& tally) {
  const simulation::Snapshot truth = take_snapshot(world, slot);
  estimation::StateEstimator estimator(model, testing::steady);
  const estimation::State state = estimator.estimate(truth.readings);
  const estimation::State believed = estimator.recompute(truth.readings, {});
  tally.grade.add(Grader(*model, 20ms, nullptr).grade(world, slot, Answer(state, *model)));
  count_names(*model, truth, state, tally);
  int moved = 0;
  int trusted = 0;
  for (std::size_t index = 0; index < state.buses.size(); ++index) {
    const estimation::BusState& bus = state.buses[index];
    const double error = std::abs(bus.voltage_pu - truth.voltages_pu[index]);
    if (!std::isnan(bus.loose_bound_pu)) {
      tally.loose_bounds_pu.push_back(bus.loose_bound_pu);
      tally.used_share_max = std::max(tally.used_share_max, error / bus.loose_bound_pu);
    }
    if (!(std::abs(believed.buses[index].voltage_pu - truth.voltages_pu[index]) > moved_pu)) continue;
    ++moved;
    if (error <= moved_pu || (bus.status != BusStatus::checked && bus.status != BusStatus::unchecked))
      continue;
    ++trusted;
    tally.shifts_pu.push_back(error);
  }
  tally.moved += moved;
  tally.trusted += trusted;
  if (moved >= 50) tally.trusted_share_max = std::max(tally.trusted_share_max, 1.0 * trusted / moved);
}

void print_row(const std::string& name, Tally& tally) {
  const Grade& grade = tally.grade;
  const double slots = std::max<double>(grade.slots, 1);
  fmt::print(
      "| {} | {}/{} | {:.0f} | {:.1f}% ({:.1f}%) | {:.3f}, {:.3f} | {:.1f} | {:.3f}% ({}) | {:.1f} | {:.3f}, "
      "{:.3f} | "
      "{:.2f} | {} |{}\n",
      name, grade.unusable_slots, grade.slots, tally.moved / slots,
      100.0 * tally.trusted / std::max(tally.moved, 1), 100 * tally.trusted_share_max,
      quantile(tally.shifts_pu, 0.5), quantile(tally.shifts_pu, 1), grade.lost / slots,
      100.0 * tally.named / std::max<double>(grade.honest, 1), tally.named_max, tally.buses_named / slots,
      quantile(tally.loose_bounds_pu, 0.5), quantile(tally.loose_bounds_pu, 0.9), tally.used_share_max,
      grade.outside_bound,

      tally.refused > 0 ? fmt::format(" {} seeds had no power flow", tally.refused) : "");
  std::fflush(stdout);
}

void add_seed(const Options& options, const grid::ModelPtr& model, const std::string& scenario,
              std::uint64_t seed, Tally& tally) {
  std::string text = simulation::scenario_text(scenario);
  if (!options.beneath.empty()) text += "\n" + simulation::scenario_text(options.beneath);
  const simulation::Scenario parsed = simulation::parse_scenario(text, scenario);
  const simulation::GridOptions truth = options.truth.options_for(*model);
  std::optional<simulation::World> world;
  try {
    world.emplace(model, parsed,
                  simulation::WorldOptions{.seed = seed, .start = testing::trial_start, .grid = truth});
  } catch (const Error&) {
    ++tally.refused;
    return;
  }
  for (const double time_s : options.times_s)
    add_timestamp(model, *world, testing::trial_start + std::lround(time_s * 60), tally);
}

void run_all(const Options& options) {
  fmt::print(
      "| Scenario | Unusable | Buses moved | Still trusted (worst) | Their error: median, worst | Buses lost "
      "| Honest "
      "channels named (most) | Buses named | Loose bound: median, 90% | Most of one used | Outside a bound "
      "|\n"
      "|---|---|---|---|---|---|---|---|---|---|---|\n");
  double share_max = 0;
  std::vector<Tally> tallies(options.scenarios.size());
  for (std::uint64_t seed = options.seed; seed < options.seed + options.seeds; ++seed) {
    const grid::ModelPtr model = testing::trial_model(
        options.grid.empty() ? grid::generate_network(options.buses, seed) : grid::read_case(options.grid),
        seed);
    share_max = simulation::unshown_share_max(model->network);
    const auto shared = estimation::analysis_of(model, estimation::EstimatorOptions{}.model_error);
    for (std::size_t index = 0; index < tallies.size(); ++index) {
      Tally own;
      add_seed(options, model, options.scenarios[index], seed, options.each ? own : tallies[index]);
      if (options.each) print_row(fmt::format("{} {}", seed, options.scenarios[index]), own);
      tallies[index].grade.add(own.grade);
    }
  }
  for (std::size_t index = 0; !options.each && index < tallies.size(); ++index)
    print_row(std::filesystem::path(options.scenarios[index]).stem(), tallies[index]);
  for (std::size_t index = 0; index < tallies.size(); ++index)
    fmt::print(stderr, "{}: {}\n", options.scenarios[index], tallies[index].grade.unshown_text(share_max));
}

}  // namespace
}  // namespace meridian::bench

int main(int argc, char** argv) {
  meridian::bench::Options options;
  CLI::App app("Grades the test of injections and the loose bounds, with no help from history");
  app.add_option("scenarios", options.scenarios, "Names or files")->required();
  app.add_option("--beneath", options.beneath, "A file of further events, for every scenario");
  app.add_option("--grid", options.grid, "A case, in place of a generated grid");
  app.add_option("--buses", options.buses);
  app.add_option("--seed", options.seed);
  app.add_option("--seeds", options.seeds, "How many, from --seed on")->check(CLI::Range(1, 1000));
  app.add_option("--at", options.times_s, "Seconds into the scenario, with commas between")
      ->delimiter(',')
      ->allow_extra_args(false);
  app.add_flag("--each", options.each, "A row for each seed");
  meridian::cli::add_grid_options(app, options.truth);
  CLI11_PARSE(app, argc, argv);
  try {
    meridian::bench::run_all(options);
  } catch (const meridian::Error& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
