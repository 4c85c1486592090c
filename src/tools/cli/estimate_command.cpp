#include <thread>

#include "cells/cut.hpp"
#include "cli/readings_options.hpp"
#include "estimation/disputes.hpp"
#include "estimation/files/estimate_file.hpp"

namespace meridian::cli::estimate_command {
namespace {

struct Options : ReadingsOptions {
  std::filesystem::path out;
  int cells = 1;
  bool is_steady = false;
  int threads = static_cast<int>(std::clamp(std::thread::hardware_concurrency() / 2, 1U, 4U));
};

grid::ModelPtr cut_model(const Options& options) {
  if (options.cells == 1) return options.load_model();
  grid::Model model = *options.load_model();
  cells::cut_into_cells(model.network, options.cells);
  return grid::seal(std::move(model));
}

int run(const Options& options) {
  const estimation::FileSummary summary = estimation::estimate_file(
      cut_model(options), options.readings, options.units(),
      {.model_error = options.model_error, .threads = options.threads, .is_steady = options.is_steady},
      options.out);
  fmt::print("Estimated {} timestamp{}{} into {}.\nBuses, on average:", summary.timestamps,
             summary.timestamps == 1 ? "" : "s",
             summary.units == estimation::Units::si ? " of readings in volts and amperes" : "",
             options.out.string());
  for (std::size_t status = 0; status < summary.buses.size(); ++status) {
    fmt::print("{} {:.1f} {}", status == 0 ? "" : ",",
               static_cast<double>(summary.buses.at(status)) / static_cast<double>(summary.timestamps),
               to_string(static_cast<estimation::BusStatus>(status)));
  }
  fmt::print(".\n");
  if (const auto hint =
          estimation::hint_at_sigmas(summary.disputed_share_sum / std::max<double>(summary.timestamps, 1)))
    fmt::print(stderr, "{}.\n", *hint);
  return 0;
}

const Command estimate(
    "estimate", "Run the live estimator on a file of readings", [](CLI::App& app) -> Command::Run {
      auto options = std::make_shared<Options>();
      options->declare(app);
      app.add_option("--out", options->out, "A folder for states.csv and measurements.csv")->required();
      app.add_option("--cells", options->cells,
                     "Cut the grid as `init` would, and estimate each cell by itself (1)")
          ->check(CLI::Range(1, grid::cells_max));
      app.add_flag("--steady", options->is_steady,
                   "No reading was taken during a switching or a short circuit");
      app.add_option("--threads", options->threads, "For the solver; the result is the same")
          ->check(CLI::Range(1, 64));
      return [options] { return run(*options); };
    });

}  // namespace
}  // namespace meridian::cli::estimate_command
