#include "cases/solved_case.hpp"
#include "cli/archive_options.hpp"
#include "grid/captions.hpp"
#include "scans/past_snapshots.hpp"

namespace meridian::cli::case_command {
namespace {

constexpr int incomplete_exit_code = 3;

struct Options {
  ArchiveOptions archive;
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

int run(Options& options) {
  cases::check_case_ending(options.out);
  const Instant time = parse_time_option("--at", options.at, wall_clock());
  const std::optional<cases::Snapshot> snapshot = scans::archived_snapshot(options.archive.reader(), time);
  if (!snapshot)
    throw Error("the stores that answer have no estimate of the second up to {}", format_time(time));
  return write(*snapshot, options.out);
}

Command::Run define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  options->archive.add_site(app);
  app.add_option("--at", options->at, "UTC, 'now', or before now, as in --at=-10s")
      ->type_name("TIME")
      ->required();
  app.add_option("--out", options->out, "The case: .m for MATPOWER, .raw for PSS/E or .zip for CGMES")
      ->required();
  return [options] { return run(*options); };
}

const Command command("case", "Write the state at a time as a solved power flow case", define);

}  // namespace
}  // namespace meridian::cli::case_command
