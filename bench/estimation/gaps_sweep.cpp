// Looks for `checked` buses that are wrong while an attack meets the gaps of an overloaded site, and finds
// how few of the liars each one takes.

#include <fmt/format.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <map>
#include <random>

#include "cells/against_whole.hpp"

namespace meridian::bench {
namespace {

struct Options {
  std::string scenario = "replay";
  int buses = 1500;
  int cells = 1;
  std::uint64_t seed = 1;
  int seeds = 10;
  double seconds = 12;
};

// The shares that are lost, afresh at each timestamp. They change every half second.
struct Gaps {
  double stations = 0;
  double copies = 0;
  double concentrators = 0;
};

struct Tally {
  std::int64_t timestamps = 0;
  std::int64_t checked = 0;
  std::int64_t wrong = 0;
  double worst_pu = 0;
  std::map<std::size_t, int> timestamps_by_liars;
};

simulation::Snapshot snapshot_with(const Gaps& gaps, const simulation::World& world, Slot slot) {
  std::mt19937_64 random(slot);
  const auto draw = [&](double share) { return std::bernoulli_distribution(share)(random); };
  std::map<NodeId, bool> is_late;
  std::map<grid::StationIndex, bool> is_absent;
  return take_snapshot(world, slot, 20ms, [&](grid::StationIndex station, NodeId via) {
    return is_absent.try_emplace(station, draw(gaps.stations)).first->second ||
           is_late.try_emplace(via, draw(gaps.concentrators)).first->second || draw(gaps.copies);
  });
}

// 0 unless it is checked.
double checked_error_pu(const estimation::State& state, const simulation::Snapshot& truth, std::size_t bus) {
  const bool is_checked = state.buses[bus].status == estimation::BusStatus::checked;
  return is_checked ? std::abs(state.buses[bus].voltage_pu - truth.voltages_pu[bus]) : 0;
}

// Makes one liar after another honest, as long as the bus stays checked and wrong. A timestamp that is
// estimated again counts as a correction, and changes no history.
std::vector<grid::StationIndex> needed_liars(estimation::CellEstimators& estimators,
                                             const simulation::World& world, Slot slot,
                                             simulation::Snapshot snapshot, std::size_t bus) {
  std::vector<grid::StationIndex> liars;
  for (grid::StationIndex station = 0; station < std::ssize(snapshot.honesty); ++station) {
    if (snapshot.honesty[station] == simulation::Honesty::forged) liars.push_back(station);
  }
  const auto is_needless = [&](grid::StationIndex station) {
    simulation::Report honest;
    world.measure(world.at(slot), station, honest);
    estimation::Readings truthful = snapshot.readings;
    std::ranges::copy(honest.values_pu,
                      truthful.values_pu.begin() + world.model().stations[station].first_channel);
    estimation::Readings silent = snapshot.readings;
    silent.stations[station] = {};
    for (const estimation::Readings& readings : {truthful, silent}) {
      if (checked_error_pu(estimators.estimate(readings).state, snapshot, bus) <= 0.02) continue;
      snapshot.readings = readings;
      return true;
    }
    return false;
  };
  while (std::erase_if(liars, is_needless) > 0) {
  }
  return liars;
}

void sweep(const Options& options, std::uint64_t seed, Tally& tally) {
  grid::ModelPtr model = testing::trial_model(grid::generate_network(options.buses, seed), seed);
  if (options.cells > 1) model = testing::cut_model(*model, options.cells);
  const simulation::World world(
      model, simulation::parse_scenario(simulation::scenario_text(options.scenario), options.scenario),
      {.seed = seed, .start = testing::trial_start, .grid = {.ordinary = true}});
  estimation::CellEstimators estimators(model, {});
  std::mt19937_64 random(seed);
  const auto share = [&] { return std::max(0.0, std::uniform_real_distribution(-0.8, 0.8)(random)); };
  Gaps gaps;
  for (Slot step = 60; step < std::lround(options.seconds * 60); step += 3) {
    if (step % 30 == 0) gaps = {share(), share(), share()};
    const Slot slot = testing::trial_start + step;
    const simulation::Snapshot snapshot = snapshot_with(gaps, world, slot);
    const estimation::State state = estimators.estimate(snapshot.readings).state;
    ++tally.timestamps;
    std::size_t worst = 0;
    for (std::size_t bus = 0; bus < state.buses.size(); ++bus) {
      tally.checked += state.buses[bus].status == estimation::BusStatus::checked ? 1 : 0;
      tally.wrong += checked_error_pu(state, snapshot, bus) > 0.02 ? 1 : 0;
      if (checked_error_pu(state, snapshot, bus) > checked_error_pu(state, snapshot, worst)) worst = bus;
    }
    const double error_pu = checked_error_pu(state, snapshot, worst);
    tally.worst_pu = std::max(tally.worst_pu, error_pu);
    if (error_pu <= 0.02) continue;
    const auto liars = needed_liars(estimators, world, slot, snapshot, worst);
    ++tally.timestamps_by_liars[liars.size()];
    const auto absent = std::ranges::count_if(
        snapshot.readings.stations, [](const auto& station) { return station.unusable.has_value(); });
    fmt::print("seed {} at {:.2f} s, {}% absent: bus row {} is {:.3f} pu off by station rows {}\n", seed,
               static_cast<double>(step) / 60, 100 * absent / std::ssize(model->stations), worst, error_pu,
               fmt::join(liars, " "));
  }
}

}  // namespace
}  // namespace meridian::bench

int main(int argc, char** argv) {
  meridian::bench::Options options;
  CLI::App app("Looks for wrong checked buses under an attack among heavy gaps, without a cluster");
  app.add_option("scenario", options.scenario, "A name or a file");
  app.add_option("--buses", options.buses);
  app.add_option("--cells", options.cells)->check(CLI::Range(1, meridian::grid::cells_max));
  app.add_option("--seed", options.seed);
  app.add_option("--seeds", options.seeds, "How many, from --seed on")->check(CLI::Range(1, 1000));
  app.add_option("--seconds", options.seconds)->check(CLI::Range(2.0, 600.0));
  CLI11_PARSE(app, argc, argv);
  meridian::bench::Tally tally;
  try {
    for (int i = 0; i < options.seeds; ++i) meridian::bench::sweep(options, options.seed + i, tally);
  } catch (const meridian::Error& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
  fmt::print("{} timestamps: {} of {} checked values were over 0.02 pu off, and the worst {:.3f}.\n",
             tally.timestamps, tally.wrong, tally.checked, tally.worst_pu);
  for (const auto& [liars, count] : tally.timestamps_by_liars)
    fmt::print("In {} timestamps the worst took {} liars.\n", count, liars);
}
