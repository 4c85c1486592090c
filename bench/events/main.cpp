// Runs the estimator and the detectors through scenarios in one process. It prints what the simulated grid
// did, what was told, and what the detectors cost.

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <ctime>
#include <map>

#include "analytics/scenario_run.hpp"
#include "cells/cut.hpp"
#include "cli/grid_options.hpp"
#include "grid/case_file.hpp"
#include "grid/synthetic/substations.hpp"
#include "simulation/script.hpp"

namespace meridian::bench {
namespace {

struct Options {
  std::vector<std::string> scenarios;
  std::filesystem::path grid;
  int buses = 1000, cells = 1, seconds = 30, repeat_s = 0, rate = 60;
  std::uint64_t seed = 1;
  bool substations = false;
  simulation::GridChoice truth;
};

double thread_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

void print_truth(const grid::ModelPtr& model, const simulation::World& world) {
  const analytics::Equipment equipment(model);
  const simulation::FlowPtr flow = world.at(testing::trial_start).flow;
  for (const auto& plot : world.plots()) {
    if (!plot->buses.empty())
      fmt::print("  true: {} buses from {}\n", plot->buses.size(), equipment.number_of(plot->buses.front()));
    for (const grid::Generator& unit : flow->network.generators) {
      if (plot->event.what == simulation::What::generator_trip && unit.bus == plot->buses.front())
        fmt::print("  true: about {:.0f} MW\n", unit.power_pu.real() * model->network.base_mva);
    }
    if (plot->event.what != simulation::What::line_trip) continue;
    for (const grid::BranchIndex branch : plot->branches)
      fmt::print("  true: {} opens\n", equipment.name_of(branch));
  }
}

void run(const Options& options, const grid::ModelPtr& model, const std::string& name) {
  const simulation::Scenario scenario = simulation::parse_scenario(simulation::scenario_text(name), name);
  simulation::World world(model, scenario,
                          {.seed = options.seed,
                           .rate = {options.rate},
                           .start = testing::trial_start,
                           .grid = options.truth.options_for(*model)});
  const SlotRate rate = world.rate();
  estimation::CellEstimators estimators(model, {});
  analytics::Detectors detectors;
  std::map<std::string, analytics::Event> events;
  double busy_s = 0;
  for (Slot offset = -rate.slots_in(3s); offset < Slot{options.seconds} * rate.per_second; ++offset) {
    const Slot slot = testing::trial_start + offset;
    if (options.repeat_s > 0 && offset > 0 && offset % (Slot{options.repeat_s} * rate.per_second) == 0) {
      std::vector<simulation::Event> again = scenario.events;
      for (simulation::Event& event : again) event.for_s = std::min<double>(event.for_s, options.repeat_s);
      world.add(again, slot);
    }
    const auto [states, switched] = analytics::Published(
        estimators, world, slot, options.substations ? reported_state(world, slot) : grid::SwitchingState{});
    busy_s -= thread_seconds();
    for (CellId cell = 1; cell <= static_cast<CellId>(states.size()); ++cell) {
      for (const analytics::Event& event :
           detectors.add(model, rate.time_of(slot), cell, states[cell - 1], switched))
        events[event.id] = event;
    }
    busy_s += thread_seconds();
  }
  fmt::print("{}: {} events, {:.3f} cores\n", name, events.size(), busy_s / (options.seconds + 3));
  print_truth(model, world);
  const Instant start = rate.time_of(testing::trial_start);
  for (const auto& [id, event] : events) {
    fmt::print("  {:.2f} s, told at {:.2f}, {}: {}\n", to_seconds(event.began - start),
               to_seconds(event.raised - start), to_string(event.evidence), event.text);
  }
  std::fflush(stdout);
}

}  // namespace
}  // namespace meridian::bench

int main(int argc, char** argv) {
  using namespace meridian;
  bench::Options options;
  CLI::App app("Lists the events that are told in simulated scenarios, without a cluster");
  app.add_option("scenarios", options.scenarios, "Names or files")->required();
  app.add_option("--grid", options.grid, "A case, in place of a generated grid");
  app.add_option("--buses", options.buses);
  app.add_flag("--substations", options.substations, "With switches, and SCADA's reports")
      ->excludes(app.add_option("--cells", options.cells));
  app.add_option("--seed", options.seed);
  app.add_option("--rate", options.rate, "Frames a second");
  app.add_option("--seconds", options.seconds);
  app.add_option("--repeat", options.repeat_s,
                 "Set the scenario off again every so many seconds, with new draws");
  cli::add_grid_options(app, options.truth);
  CLI11_PARSE(app, argc, argv);
  try {
    grid::Network network = options.grid.empty() ? grid::generate_network(options.buses, options.seed)
                                                 : grid::read_case(options.grid);
    if (options.substations) grid::add_substations(network);
    if (options.cells > 1) cells::cut_into_cells(network, options.cells);
    const grid::ModelPtr model = testing::trial_model(std::move(network), options.seed);
    for (const std::string& name : options.scenarios) bench::run(options, model, name);
  } catch (const Error& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
