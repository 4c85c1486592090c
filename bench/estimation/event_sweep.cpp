// Tries single trips, tap moves, short circuits, sensor errors and drifting clocks, and counts wrong values.

#include "estimation/event_sweep.hpp"

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

#include "grid/case_file.hpp"

namespace meridian::bench {
namespace {

struct Options {
  std::vector<std::string> troubles{testing::trouble_names.begin(), testing::trouble_names.end()};
  std::filesystem::path grid;
  int buses = 300;
  int seeds = 1;
  testing::SweepOptions sweep;
  bool list = false;
};

// For both placements of stations, with none and with 14% of them absent.
testing::SweepScore sweep_all(const Options& options, testing::Trouble trouble) {
  testing::SweepScore score;
  testing::SweepOptions one = options.sweep;
  one.trouble = trouble;
  for (; one.seed < options.sweep.seed + options.seeds; ++one.seed) {
    const grid::Network network = options.grid.empty() ? grid::generate_network(options.buses, one.seed)
                                                       : grid::read_case(options.grid);
    for (const bool whole_substations : {true, false}) {
      for (const double absent_share : {0.0, 0.14}) {
        std::tie(one.whole_substations, one.absent_share) = std::tie(whole_substations, absent_share);
        const testing::SweepScore part = testing::EventSweep(network, one).run();
        for (const std::string& miss : part.misses) {
          if (options.list)
            fmt::print("  {}, {} absent, {}\n", whole_substations ? "substations" : "single buses",
                       absent_share, miss);
        }
        score.add(part);
      }
    }
  }
  return score;
}

void run(const Options& options) {
  constexpr std::string_view row = "{:14} {:>7} {:>12} {:>14} {:>12} {:>15}\n";
  fmt::print(row, "trouble", "events", "with a miss", "wrong at once", "wrong later", "outside bounds");
  for (const std::string& name : options.troubles) {
    const auto trouble = std::ranges::find(testing::trouble_names, name) - testing::trouble_names.begin();
    const testing::SweepScore score = sweep_all(options, static_cast<testing::Trouble>(trouble));
    fmt::print(row, name, score.events, score.misses.size(), score.wrong_at_once, score.wrong_later,
               score.outside);
    std::fflush(stdout);
  }
}

}  // namespace
}  // namespace meridian::bench

int main(int argc, char** argv) {
  meridian::bench::Options options;
  CLI::App app("Counts the wrong values after single events, without a cluster");
  app.add_option("troubles", options.troubles, "By default, all")->check(CLI::IsMember(options.troubles));
  app.add_option("--grid", options.grid, "A case, in place of a generated grid");
  app.add_option("--buses", options.buses);
  app.add_option("--seed", options.sweep.seed);
  app.add_option("--seeds", options.seeds, "How many, from --seed on")->check(CLI::Range(1, 1000));
  app.add_option("--events", options.sweep.events_max,
                 "The most for each seed, placement and share of absent stations")
      ->check(CLI::PositiveNumber);
  app.add_flag("--signed", options.sweep.at_signed_stations,
               "Spoil the sensors and clocks of signed stations");
  app.add_flag("--list", options.list, "Print each event's first miss");
  CLI11_PARSE(app, argc, argv);
  try {
    meridian::bench::run(options);
  } catch (const std::runtime_error& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
