// Moves a grid's taps and shunts, lets honest stations read it, and grades the estimator.

#include <fmt/format.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

#include "estimation/moved_controls.hpp"
#include "estimation/state_estimator.hpp"
#include "estimation/trial.hpp"
#include "grid/case_file.hpp"

namespace meridian::bench {
namespace {

struct Options {
  std::filesystem::path grid;
  int buses = 11'000;
  std::uint64_t seed = 1;
  bool single_bus = false;
  double absent = 0;
  double tap = testing::ControlMoves{}.tap;
  int timestamps = 60;
  bool reasons = false;
};

double median_of(const estimation::State& state, double estimation::BusState::* field) {
  std::vector<double> values;
  for (const estimation::BusState& bus : state.buses) {
    if (!std::isnan(bus.*field)) values.push_back(bus.*field);
  }
  std::ranges::sort(values);
  return values.empty() ? no_value : values[values.size() / 2];
}

void run(const Options& options, const grid::ModelPtr& model, double share) {
  std::mt19937_64 random(options.seed);
  const auto truth =
      testing::solved_truth(testing::with_moved_controls(*model, {share, options.tap}, random));
  estimation::StateEstimator estimator(model, {.is_steady = true});
  testing::ControlScore score;
  estimation::State state;
  std::vector<double> cpu_ms;
  std::map<std::string, int> reasons;
  for (int slot = 0; slot < options.timestamps; ++slot) {
    estimation::Readings readings = testing::read_truth(*model, truth, random);
    readings.time += slot * from_seconds(1.0 / 60);
    for (estimation::StationReading& station : readings.stations) {
      if (std::bernoulli_distribution(options.absent)(random)) station = {};
    }
    const std::clock_t before = std::clock();
    state = estimator.estimate(readings);
    cpu_ms.push_back(1e3 * static_cast<double>(std::clock() - before) / CLOCKS_PER_SEC);
    score.add(*model, truth, state);
    for (const estimation::Finding& finding : state.findings)
      ++reasons[fmt::format("{}: {}", to_string(finding.verdict), to_string(finding.reason))];
  }
  std::ranges::sort(cpu_ms);
  const auto mean = [&](double sum) { return sum / options.timestamps; };
  fmt::print("{:5.2f}", share);
  for (const int count : score.buses)
    fmt::print(" {:5.1f}", 100 * mean(count) / static_cast<double>(state.buses.size()));
  fmt::print(" {:7.2f} {:7.2f} {:8.1f} {:6.0f} {:6.2f} {:6.4f} {:6.4f} {:6.3f} {:6.2f}\n", mean(score.wrong),
             mean(score.outside), mean(score.accused), mean(score.flows), mean(score.wrong_flows),
             median_of(state, &estimation::BusState::sigma_pu),
             median_of(state, &estimation::BusState::bound_pu),
             median_of(state, &estimation::BusState::loose_bound_pu), cpu_ms[cpu_ms.size() / 2]);
  if (!options.reasons) return;
  for (const auto& [reason, count] : reasons) fmt::print("    {:8.1f} {}\n", mean(count), reason);
}

void run_all(const Options& options) {
  const grid::ModelPtr model =
      testing::trial_model(options.grid.empty() ? grid::generate_network(options.buses, options.seed)
                                                : grid::read_case(options.grid),
                           options.seed, {.whole_substations = !options.single_bus});
  fmt::print(
      "{} buses, {} tap changers. Statuses in percent, counts as means for one timestamp, and the rest as "
      "medians.\n",
      model->network.buses.size(), model->tap_changers.size());
  fmt::print(
      "moved  anch check  unch  cont unobs   wrong outside  accused  flows  wrong  sigma  bound  loose "
      "cpu ms\n");
  for (const double share : {0.0, 0.25, 1.0}) run(options, model, share);
}

}  // namespace
}  // namespace meridian::bench

int main(int argc, char** argv) {
  meridian::bench::Options options;
  CLI::App app("Grades the estimator on a grid with none, a quarter and all of its taps and shunts moved");
  app.add_option("--grid", options.grid, "A case, in place of a generated grid");
  app.add_option("--buses", options.buses);
  app.add_option("--seed", options.seed);
  app.add_flag("--single-bus", options.single_bus, "A station measures at one bus, not a whole substation");
  app.add_option("--absent", options.absent, "Share of stations dropped, afresh at each timestamp")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--tap", options.tap, "The largest move, as a share of the ratio");
  app.add_option("--timestamps", options.timestamps)->check(CLI::PositiveNumber);
  app.add_flag("--reasons", options.reasons, "Count the findings by reason");
  CLI11_PARSE(app, argc, argv);
  try {
    meridian::bench::run_all(options);
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
