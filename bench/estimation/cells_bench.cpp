// Holds cells against the global estimate, and both against the simulated truth, in one process.

#include <fmt/format.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

#include "cells/against_whole.hpp"
#include "cli/grid_options.hpp"
#include "grid/case_file.hpp"
#include "rig/grade.hpp"

namespace meridian::bench {
namespace {

struct Options {
  std::vector<std::string> scenarios{"quiet"};
  std::filesystem::path grid;
  simulation::GridChoice truth;
  int buses = 11'000;
  int cells = 4;
  std::uint64_t seed = 1;
  double from_s = 4;
  double seconds = 0.5;
};

void describe_cut(const grid::ModelPtr& model) {
  std::size_t stations = 0;
  std::size_t most_buses = 0;
  for (CellId cell = 1; cell <= model->cells.count(); ++cell) {
    const grid::ModelPtr part = grid::make_cell_model(model, cell);
    stations += part->stations.size();
    most_buses = std::max(most_buses, part->network.buses.size());
  }
  fmt::print(
      "{} buses in {} cells. With halos the largest has {} buses, and they take {:.0f}% more frames.\n",
      model->network.buses.size(), model->cells.count(), most_buses,
      100.0 * static_cast<double>(stations) / static_cast<double>(model->stations.size()) - 100);
  fmt::print(
      "Each pair is global/cells, as a mean for one timestamp. Events that could be anywhere are on a "
      "border.\n");
  fmt::print("{:20} {:>15} {:>6} {:>9} {:>11} {:>11} {:>13} {:>11} {:>13} {:>13} {:>13} {:>11}\n", "scenario",
             "sigmas p99.9,max", "growth", "unusable", "off bound", "needl. dark", "contested", "wrong chk",
             "wrong unchk", "bad kept", "honest out", "ties MVA");
}

void compare(const grid::ModelPtr& model, const std::string& name, const Options& options) {
  const auto world =
      testing::world_on_the_border(model, name, options.seed, options.truth.options_for(*model));
  Grader grader(*model, 20ms, nullptr);
  Grade global;
  Grade cells;
  testing::Departure departure =
      testing::compare_with_whole(model, *world, options.from_s, options.seconds,
                                  [&](Slot slot, const auto&, const auto& whole, const auto& joined) {
                                    global.add(grader.grade(*world, slot, Answer(whole, *model)));
                                    cells.add(grader.grade(*world, slot, Answer(joined, *model)));
                                  });
  const auto pair = [&](auto count_of) {
    const auto slots = static_cast<double>(global.slots);
    return fmt::format("{:.1f}/{:.1f}", count_of(global) / slots, count_of(cells) / slots);
  };
  const auto tie_mva = [&](double squares) {
    return model->network.base_mva * std::sqrt(squares / std::max(departure.ties, 1));
  };
  fmt::print(
      "{:20.20} {:8.2f} {:7.2f} {:6.2f} {:>9} {:>11} {:>11} {:>13} {:>11} {:>13} {:>13} {:>13} {:>11}\n",
      std::filesystem::path(name).stem().string(), departure.quantile(0.999), departure.quantile(1),
      departure.sigma_growth, fmt::format("{}/{}", global.unusable_slots, cells.unusable_slots),
      pair(std::mem_fn(&Grade::outside_bound)), pair(std::mem_fn(&Grade::lost)),
      pair([](const Grade& grade) { return grade.buses[3]; }),
      pair([](const Grade& grade) { return grade.wrong[0] + grade.wrong[1]; }),
      pair([](const Grade& grade) { return grade.wrong[2]; }), pair(std::mem_fn(&Grade::bad_kept)),
      pair(std::mem_fn(&Grade::honest_excluded)),
      fmt::format("{:.2f}/{:.2f}", tie_mva(departure.global_tie_squares_pu),
                  tie_mva(departure.tie_squares_pu)));
  fmt::print(stderr, "{}: {}\n", name, cells.unshown_text(simulation::unshown_share_max(model->network)));
  std::fflush(stdout);
}

void run(const Options& options) {
  grid::Network network = options.grid.empty() ? grid::generate_network(options.buses, options.seed)
                                               : grid::read_case(options.grid);
  const grid::ModelPtr model =
      testing::cut_model(*testing::trial_model(std::move(network), options.seed), options.cells);
  describe_cut(model);
  for (const std::string& name : options.scenarios) compare(model, name, options);
}

}  // namespace
}  // namespace meridian::bench

int main(int argc, char** argv) {
  meridian::bench::Options options;
  CLI::App app("Holds cells against the global estimate, without a cluster");
  app.add_option("scenarios", options.scenarios, "Names or files, or 'quiet'");
  app.add_option("--grid", options.grid, "A case, in place of a generated grid");
  app.add_option("--buses", options.buses);
  app.add_option("--cells", options.cells)->check(CLI::Range(2, meridian::grid::cells_max));
  app.add_option("--seed", options.seed);
  app.add_option("--from", options.from_s, "The second of the scenario at which scoring starts");
  app.add_option("--seconds", options.seconds)->check(CLI::Range(0.1, 600.0));
  meridian::cli::add_grid_options(app, options.truth);
  CLI11_PARSE(app, argc, argv);
  try {
    meridian::bench::run(options);
  } catch (const meridian::Error& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
