// What a switching state costs a replica's three estimators: to arrange it, and to follow a bus split.

#include <fmt/format.h>
#include <unistd.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <ctime>
#include <fstream>

#include "estimation/trial.hpp"
#include "grid/synthetic/substations.hpp"
#include "simulation/world/scada.hpp"

namespace meridian::bench {
namespace {

double resident_mb() {
  std::ifstream file("/proc/self/statm");
  double pages = 0;
  file >> pages >> pages;
  return pages * getpagesize() / 1e6;
}

void measure(std::string_view name, const std::function<void()>& work) {
  const double before_mb = resident_mb();
  const std::clock_t before = std::clock();
  work();
  fmt::print("  {:24} {:6.1f} ms of processor time {:+5.0f} MB\n", name,
             1e3 * static_cast<double>(std::clock() - before) / CLOCKS_PER_SEC, resident_mb() - before_mb);
}

void run(int buses, int splits) {
  grid::Network network = grid::generate_network(buses, 1);
  grid::add_substations(network);
  fmt::print("{} buses, {} switches\n", buses, network.equipment->switches.size());
  const grid::ModelPtr model = testing::trial_model(std::move(network), 1);
  std::string scenario = "[[event]]\nwhat='switching'\n";
  for (int split = 1; split <= splits; ++split)
    scenario += fmt::format("[[event]]\nwhat='bus-split'\nat_s={}\n", 2 * split);
  const simulation::World world(model, simulation::parse_scenario(scenario, "splits"),
                                {.start = testing::trial_start});
  std::array<std::unique_ptr<estimation::StateEstimator>, 3> estimators;
  for (int split = 0; split <= splits; ++split) {
    fmt::print("{} buses split\n", 2 * split);
    const Slot slot = testing::trial_start + 60 * (2 * split + 1);
    const estimation::Readings readings = take_snapshot(world, slot).readings;
    const estimation::Readings next_readings = take_snapshot(world, slot + 1).readings;
    measure("arranging", [&] { grid::arrange(*model, reported_state(world, slot)); });
    for (auto& estimator : estimators) {
      auto old = std::move(estimator);
      measure("building an estimator", [&] {
        estimator =
            std::make_unique<estimation::StateEstimator>(model, testing::steady, readings.arrangement);
      });
      if (old) measure("  taking over", [&] { estimator->take_over_from(*old); });
      measure("  its first check", [&] { estimator->estimate(readings); });
      measure("  its second", [&] { estimator->estimate(next_readings); });
    }
  }
}

}  // namespace
}  // namespace meridian::bench

int main(int argc, char** argv) {
  int buses = 11'000;
  int splits = 2;
  CLI::App app("Times the estimator through bus splits");
  app.add_option("--buses", buses)->check(CLI::Range(1000, 100'000));
  app.add_option("--splits", splits)->check(CLI::Range(0, 50));
  CLI11_PARSE(app, argc, argv);
  meridian::bench::run(buses, splits);
}
