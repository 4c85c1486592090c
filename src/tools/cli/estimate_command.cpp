#include <thread>

#include "analytics/detectors.hpp"
#include "analytics/event_table.hpp"
#include "base/disk.hpp"
#include "cells/cut.hpp"
#include "cli/analog_options.hpp"
#include "cli/readings_options.hpp"
#include "estimation/disputes.hpp"
#include "estimation/files/estimate_file.hpp"
#include "scan/file_scan.hpp"

namespace meridian::cli::estimate_command {
namespace {

struct Options : ReadingsOptions {
  std::filesystem::path out, alarms;
  AnalogOptions analogs;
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

// The newest version of each event in a file.
class FileEvents {
 public:
  FileEvents(grid::ModelPtr model, const std::filesystem::path& alarms, double model_error)
      : model_(std::move(model)), model_error_(model_error) {
    if (!alarms.empty()) table_ = {read_file(alarms), alarms.string(), &model_->network};
  }

  void add(std::int64_t count, Instant time, std::span<const estimation::State> states) {
    if (count == 0) {
      detectors_.emplace(table_, model_error_);
      by_id_.clear();
      blind_spots_.clear();
    }
    for (CellId cell = 1; cell <= static_cast<CellId>(states.size()); ++cell) {
      for (const analytics::Event& event : detectors_->add(model_, time, cell, states[cell - 1]))
        by_id_[event.id] = event;
    }
    analytics::widen(blind_spots_, detectors_->blind_spots());
  }

  void write(const std::filesystem::path& path) const {
    std::vector<analytics::Event> events;
    events.reserve(by_id_.size());
    for (const auto& [id, event] : by_id_) events.push_back(event);
    write_file(path, analytics::event_table(events));
    if (!events.empty())
      fmt::print("{} has {} event{}.\n", path.string(), events.size(), events.size() == 1 ? "" : "s");
    write_file(path.parent_path() / "blind_spots.csv", analytics::blind_spot_table(blind_spots_));
    for (const analytics::BlindSpot& spot : blind_spots_) fmt::print("{}\n", describe(spot, model_->network));
  }

 private:
  grid::ModelPtr model_;
  double model_error_;
  analytics::AlarmTable table_;
  std::optional<analytics::Detectors> detectors_;
  std::map<std::string, analytics::Event> by_id_;
  std::vector<analytics::BlindSpot> blind_spots_;
};

int run(const Options& options) {
  const grid::ModelPtr model = cut_model(options);
  FileEvents events(model, options.alarms, options.model_error);
  std::optional<scan::FileScan> scan;
  if (!options.analogs.file.empty())
    scan.emplace(model, options.analogs.file, options.analogs.with(options.model_error));
  const estimation::FileSummary summary = estimation::estimate_file(
      model, options.readings, options.units(),
      {.model_error = options.model_error, .threads = options.threads, .is_steady = options.is_steady},
      options.out, std::bind_front(&FileEvents::add, &events),
      [&](Instant time, const estimation::State& state) {
        if (scan) scan->add(time, state);
      });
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
  events.write(options.out / "events.csv");
  if (scan) {
    const scan::ScanState state = scan->finish();
    write_tables(options.out, state);
    fmt::print("{}", describe(state));
  }
  if (const auto hint =
          estimation::hint_at_sigmas(summary.disputed_share_sum / std::max<double>(summary.timestamps, 1)))
    fmt::print(stderr, "{}.\n", *hint);
  return 0;
}

const Command estimate(
    "estimate", "Run the live estimator on a file of readings", [](CLI::App& app) -> Command::Run {
      auto options = std::make_shared<Options>();
      options->declare(app);
      app.add_option("--out", options->out, "A folder for states.csv, measurements.csv and events.csv")
          ->required();
      app.add_option("--alarms", options->alarms,
                     "alarms.csv: limits on voltages, angles, flows and frequency");
      options->analogs.declare(app, "for scan.csv at the last timestamp");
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
