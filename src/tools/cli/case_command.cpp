#include <thread>

#include "cases/solved_case.hpp"
#include "cli/analog_options.hpp"
#include "cli/archive_options.hpp"
#include "cli/readings_options.hpp"
#include "estimation/files/estimate_file.hpp"
#include "grid/captions.hpp"
#include "operations/temporary_folder.hpp"
#include "scan/file_scan.hpp"
#include "scans/past_snapshots.hpp"
#include "scans/scan_reader.hpp"

namespace meridian::cli::case_command {
namespace {

constexpr int incomplete_exit_code = 3;

struct Options {
  ArchiveOptions archive;
  ReadingsOptions files;
  AnalogOptions analogs;
  bool is_steady = false, is_estimate_only = false;
  std::string at;
  std::filesystem::path out;
};

int write(const cases::Snapshot& snapshot, const std::filesystem::path& file) {
  const cases::SolvedCase solved = cases::solve_case(snapshot);
  const grid::Network& network = solved.network;
  const grid::Captions captions(network);
  const auto left_out = std::ranges::count(network.buses, grid::BusType::isolated, &grid::Bus::type);
  if (left_out == std::ssize(network.buses)) {
    fmt::print(stderr, "meridian: no case was written, as no branch has values at both ends at {}\n",
               format_time(solved.time));
  } else {
    cases::write_solved_case(file, solved);
    fmt::print("{} is the state at {}, with {} of {} buses in service.\n", file.string(),
               format_time(solved.time), std::ssize(network.buses) - left_out, network.buses.size());
  }
  if (solved.stray_bus >= 0) {
    fmt::print("Of the buses with no load or generator, bus {} injects the most, {:.1f} MVA.\n",
               captions.bus(network.buses[solved.stray_bus].number), solved.stray_mva);
  }
  if (!solved.unshown_taps.empty()) {
    fmt::print(stderr,
               "meridian: no reading shows the taps of {} transformers, so they are as last reported:\n",
               solved.unshown_taps.size());
    for (const grid::BranchIndex branch : solved.unshown_taps)
      fmt::print(stderr, "  {}\n", captions.branch(branch));
  }
  if (solved.dark_buses.empty()) return left_out == std::ssize(network.buses) ? incomplete_exit_code : 0;
  fmt::print(stderr,
             "meridian: {} buses have no value. They are isolated, and what flowed to them is load:\n",
             solved.dark_buses.size());
  for (const grid::BusIndex bus : solved.dark_buses)
    fmt::print(stderr, "  bus {}\n", captions.bus(network.buses[bus].number));
  return incomplete_exit_code;
}

cases::Snapshot told(scan::ScanState state) {
  fmt::print("{}", describe(state));
  return std::move(state.snapshot);
}

cases::Snapshot from_site(Options& options) {
  archive::ArchiveReader& stores = options.archive.reader();
  const Instant now = wall_clock(), time = parse_time_option("--at", options.at, now);
  const auto require = [&](bool has_estimate) {
    if (!has_estimate)
      throw Error("the stores that answer have no estimate of the second up to {}", format_time(time));
  };
  require(time < now + 1s);
  std::this_thread::sleep_for(time + scans::scan_delay - now);
  std::optional<cases::Snapshot> estimate = scans::archived_snapshot(stores, time);
  require(estimate.has_value());
  if (options.is_estimate_only) return *std::move(estimate);
  std::optional<scans::AnalogBatch> given;
  if (const std::filesystem::path& file = options.analogs.file; !file.empty())
    given = {estimate->whole->hash,
             scan::read_analogs({file, scan::required_analog_columns}, estimate->whole->network)};
  scans::Scan scan =
      scans::ScanReader(from_seconds(options.analogs.age_s)).scan_at(stores, time, given ? &*given : nullptr);
  require(scan.state.has_value());
  const bool has_analogs = given || scan.state->analogs_used > 0 || !scan.state->findings.empty();
  // Missing analogs can only cost values, which the case then names.
  std::ignore = report(scan.completeness);
  return has_analogs ? told(*std::move(scan.state)) : *std::move(estimate);
}

cases::Snapshot from_files(const Options& options) {
  const ReadingsOptions& files = options.files;
  const grid::ModelPtr model = files.load_model();
  std::optional<scan::FileScan> scan;
  if (!options.analogs.file.empty())
    scan.emplace(model, options.analogs.file, options.analogs.with(files.model_error));
  std::optional<std::pair<Instant, estimation::State>> last;
  const operations::TemporaryFolder tables("meridian-case");
  estimation::estimate_file(model, files.readings, files.units(),
                            {.model_error = files.model_error, .is_steady = options.is_steady}, tables.path,
                            {}, [&](Instant time, const estimation::State& state) {
                              last = {time, state};
                              if (scan) scan->add(time, state);
                            });
  if (!last) throw Error("{} has no readings", files.readings.string());
  return scan ? told(scan->finish()) : cases::snapshot_of(model, last->first, last->second);
}

Command::Run define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  options->archive.add_site(app);
  CLI::Option* at =
      app.add_option("--at", options->at, "UTC, 'now', or before now, as in --at=-10s")->type_name("TIME");
  app.add_option("--out", options->out, "The case: .m for MATPOWER, .raw for PSS/E or .zip for CGMES")
      ->required();
  options->files.declare(app);
  options->analogs.declare(app, "in place of any that a site has");
  app.add_flag("--steady", options->is_steady, "No reading was taken during a switching or a short circuit");
  // Either a site and a time, or the files, whose last timestamp it takes.
  CLI::Option* site = app.get_option("site")->required(false)->needs(at);
  CLI::Option* readings = app.get_option("--readings")->required(false)->excludes(site);
  at->needs(site);
  app.add_flag("--no-analogs", options->is_estimate_only,
               "The estimate alone, though the site has fresh analogs")
      ->needs(site)
      ->excludes("--analogs");
  for (const char* name : {"--grid", "--stations", "--channels"})
    readings->needs(app.get_option(name)->required(false)->excludes(site));
  for (const char* name : {"--breakers", "--limits", "--ranges", "--units", "--model-error", "--steady"})
    app.get_option(name)->excludes(site);
  return [options, site, readings] {
    if (site->empty() && readings->empty())
      throw Error("give a site with --at, or --grid, --stations, --channels and --readings");
    cases::check_case_ending(options->out);
    return write(site->empty() ? from_files(*options) : from_site(*options), options->out);
  };
}

const Command command("case", "Write the state at a time as a solved power flow case", define);

}  // namespace
}  // namespace meridian::cli::case_command
