// Runs the estimator through scenario files in one process, and scores it against the simulated truth.

#include <fmt/format.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <ctime>
#include <map>
#include <random>

#include "estimation/state_estimator.hpp"
#include "estimation/trial.hpp"
#include "grid/case_file.hpp"
#include "largest_residual.hpp"

namespace meridian::bench {
namespace {

using testing::Score;

struct Options {
  std::vector<std::filesystem::path> scenarios;
  std::filesystem::path grid;
  int buses = 11'000;
  std::uint64_t seed = 1;
  int threads = 1;
  double from_s = 2;
  double seconds = 1;
  double absent = 0;
  bool baseline = false;
  bool reasons = false;
};

struct Result {
  Score first, all;
  std::vector<double> wall_ms;
  double cpu_ms = 0;
  int solves = 0;
  std::map<std::string, int> reasons;
};

void print_heading() {
  fmt::print(
      "Means for one timestamp. Wrong is over 0.01 pu and 6 sigmas; 'first' is the first timestamp alone.\n");
  fmt::print("{:26} {:^29} {:^23} {:^11} {:^22} {:^13} {:>5} {:>6} {:^20}\n", "", "buses", "wrong",
             "off bound", "bad channels", "honest", "", "", "ms");
  fmt::print(
      "{:26} {:>5} {:>5} {:>5} {:>5} {:>5} {:>5} {:>5} {:>5} {:>5} {:>5} {:>5} {:>6} {:>7} {:>7} {:>6} {:>6} "
      "{:>5} {:>6} {:>6} {:>6} {:>6}\n",
      "scenario", "anch", "check", "unch", "cont", "unobs", "anch", "check", "unch", "cont", "anch", "cont",
      "count", "named%", "first%", "out", "flag", "model", "solves", "median", "worst", "cpu");
}

void print_row(const std::string& name, Result& result) {
  const Score& all = result.all;
  const auto mean = [&](double sum) { return sum / all.timestamps; };
  const auto named = [](const Score& score) {
    return score.bad_channels == 0 ? 100 : 100.0 * score.bad_named / score.bad_channels;
  };
  std::ranges::sort(result.wall_ms);
  fmt::print("{:26.26}", name);
  for (const int count : all.buses) fmt::print(" {:5.0f}", mean(count));
  for (const int count : std::span(all.wrong).first(4)) fmt::print(" {:5.1f}", mean(count));
  fmt::print(
      " {:5.2f} {:5.1f} {:6.0f} {:7.1f} {:7.1f} {:6.1f} {:6.1f} {:5.1f} {:6.2f} {:6.2f} {:6.2f} {:6.2f}\n",
      mean(all.outside_bound), mean(all.contested_outside), mean(all.bad_channels), named(all),
      named(result.first), mean(all.honest_excluded), mean(all.honest_flagged), mean(all.model_findings),
      mean(result.solves), result.wall_ms[result.wall_ms.size() / 2], result.wall_ms.back(),
      mean(result.cpu_ms));
  for (const auto& [reason, count] : result.reasons) fmt::print("    {:8.1f} {}\n", mean(count), reason);
  std::fflush(stdout);
}

template <class Estimator>
Result run(const simulation::World& world, Estimator& estimator, const Options& options, Slot first,
           Slot last) {
  const Slot scored_from = testing::trial_start + std::lround(options.from_s * 60);
  std::mt19937_64 random(options.seed);
  Result result;
  for (Slot slot = scored_from + first; slot < scored_from + last; ++slot) {
    if (slot % 5 >= 2) continue;  // As one replica sees them.
    simulation::Snapshot snapshot = take_snapshot(world, slot);
    for (estimation::StationReading& station : snapshot.readings.stations) {
      if (std::bernoulli_distribution(options.absent)(random)) station = {};
    }
    const std::clock_t cpu_before = std::clock();
    const auto before = std::chrono::steady_clock::now();
    const estimation::State state = estimator.estimate(snapshot.readings);
    const std::chrono::duration<double, std::milli> took = std::chrono::steady_clock::now() - before;
    if (slot < scored_from) continue;
    result.cpu_ms += 1e3 * static_cast<double>(std::clock() - cpu_before) / CLOCKS_PER_SEC;
    result.wall_ms.push_back(took.count());
    result.solves += estimator.solves();
    result.all.add(world.model(), snapshot, state);
    if (result.first.timestamps == 0) result.first = result.all;
    if (!options.reasons) continue;
    constexpr std::array subjects{"station", "channel", "zero injection",
                                  "branch",  "breaker", "concentrator"};
    for (const estimation::Finding& finding : state.findings) {
      ++result.reasons[fmt::format("{} {}: {}", subjects.at(static_cast<int>(finding.subject)),
                                   to_string(finding.verdict), to_string(finding.reason))];
    }
  }
  return result;
}

void run_all(const Options& options) {
  const grid::ModelPtr model =
      testing::trial_model(options.grid.empty() ? grid::generate_network(options.buses, options.seed)
                                                : grid::read_case(options.grid),
                           options.seed);
  fmt::print("{} buses, {} stations, {} channels; seed {}, {} threads\n", model->network.buses.size(),
             model->stations.size(), model->channels.size(), options.seed, options.threads);
  print_heading();
  for (const std::filesystem::path& path : options.scenarios) {
    const simulation::World world(model,
                                  path.empty() ? simulation::Scenario{} : simulation::read_scenario(path),
                                  {.seed = options.seed, .start = testing::trial_start});
    estimation::StateEstimator estimator(model, {.threads = options.threads});
    Result result = run(world, estimator, options, -20, std::max(5L, std::lround(options.seconds * 60)));
    print_row(path.empty() ? "quiet" : path.stem().string(), result);
    if (!options.baseline) continue;
    LargestResidual baseline(model, 0.02, options.threads);
    result = run(world, baseline, options, 0, 1);
    print_row("  largest residual", result);
  }
}

}  // namespace
}  // namespace meridian::bench

int main(int argc, char** argv) {
  meridian::bench::Options options;
  CLI::App app("Scores the estimator against simulated trouble, without a cluster");
  app.add_option("scenarios", options.scenarios, "Scenario files; none for a quiet grid");
  app.add_option("--grid", options.grid, "A case, in place of a generated grid");
  app.add_option("--buses", options.buses);
  app.add_option("--seed", options.seed);
  app.add_option("--threads", options.threads)->check(CLI::Range(1, 64));
  app.add_option("--from", options.from_s, "The second of the scenario at which scoring starts");
  app.add_option("--seconds", options.seconds);
  app.add_option("--absent", options.absent, "Share of stations missing, afresh at each timestamp")
      ->check(CLI::Range(0.0, 1.0));
  app.add_flag("--baseline", options.baseline, "Also run largest-residual removal on the first timestamp");
  app.add_flag("--reasons", options.reasons, "Count the findings by reason");
  CLI11_PARSE(app, argc, argv);
  if (options.scenarios.empty()) options.scenarios.emplace_back();
  try {
    meridian::bench::run_all(options);
  } catch (const meridian::Error& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
