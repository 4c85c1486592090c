#include <set>

#include "changes/change_client.hpp"
#include "cli/command.hpp"
#include "grid/case_file.hpp"
#include "grid/finder.hpp"
#include "grid/generator.hpp"
#include "grid/model_tables.hpp"
#include "planning/report.hpp"
#include "site/history/orders.hpp"
#include "site/site.hpp"

namespace meridian::cli::plan_command {
namespace {

struct Options {
  std::filesystem::path site;
  std::filesystem::path grid;
  int buses = 0;
  std::uint64_t seed = 1;
  grid::TableFiles tables;
  std::vector<std::string> strategic;
  std::optional<double> strategic_kv;
  bool no_zero_injections = false;
  double seconds = 60;
  std::filesystem::path out;
  planning::PlanOptions plan;
};

// A plan needs no credential, so a folder without a user's will do.
site::SitePtr current_site(const std::filesystem::path& folder) {
  try {
    return changes::open_current_site(folder);
  } catch (const Error& error) {
    site::SitePtr site = site::open_site(folder);
    fmt::print(stderr, "No node was asked for the site's latest changes: {}\n", error.what());
    return site;
  }
}

grid::Model existing_model(const Options& options) {
  if (!options.site.empty()) {
    const site::SitePtr site = current_site(options.site);
    return *model_as_ordered(*site, site->slot_at(wall_clock()));
  }
  grid::Network network = options.grid.empty() ? grid::generate_network(options.buses, options.seed)
                                               : grid::read_case(options.grid);
  if (!options.tables.stations.empty()) return grid::read_model(std::move(network), options.tables);
  if (!options.tables.ranges.empty()) grid::read_ranges(network, options.tables.ranges);
  grid::Model bare{.network = std::move(network)};
  if (!options.tables.limits.empty()) grid::read_limits(options.tables.limits, bare);
  return bare;
}

std::vector<grid::BusIndex> strategic_buses(const grid::Model& model, const Options& options) {
  const grid::Network& network = model.network;
  const grid::Finder finder(model);
  const grid::Topology topology(network);
  std::set<grid::BusIndex> buses;
  for (const std::string& word : options.strategic) {
    const std::int32_t number =
        grid::as_number(word) ? *grid::as_number(word) : grid::only_match(finder.buses(word), "bus", word);
    if (topology.find_bus(number) < 0) throw Error("--strategic: the case has no bus {}", number);
    buses.insert(topology.find_bus(number));
  }
  for (grid::BusIndex bus = 0; options.strategic_kv && bus < std::ssize(network.buses); ++bus) {
    if (network.buses[bus].base_kv >= *options.strategic_kv) buses.insert(bus);
  }
  return {buses.begin(), buses.end()};
}

// Only an earlier report may be written over: a site's tables and the user's own have the same names.
void check_out_folder(const Options& options) {
  std::error_code absent;
  const bool earlier_report = std::filesystem::exists(options.out / "plan.svg", absent);
  for (const std::string_view name : planning::report_files) {
    const std::filesystem::path file = options.out / name;
    bool precious = !earlier_report && std::filesystem::exists(file, absent);
    for (const auto& input : {options.tables.stations, options.tables.channels, options.tables.breakers}) {
      precious |= std::filesystem::equivalent(input, file, absent);
    }
    if (precious) throw Error("{}: the plan would replace this file; choose another --out", file.string());
  }
}

int run(Options& options) {
  if (!options.out.empty()) check_out_folder(options);
  grid::Model model = existing_model(options);
  options.plan.strategic = strategic_buses(model, options);
  options.plan.zero_injections = !options.no_zero_injections;
  options.plan.time_limit = from_seconds(options.seconds);
  const planning::Plan plan = planning::make_plan(std::move(model), options.plan);
  fmt::print("{}", planning::format_report(plan));
  if (options.out.empty()) return 0;
  planning::write_report(plan, options.out);
  fmt::print("\nThe picture is {}, and the tables are beside it.\n", (options.out / "plan.svg").string());
  return 0;
}

const Command command(
    "plan", "Choose where to put stations and which to sign", [](CLI::App& app) -> Command::Run {
      auto options = std::make_shared<Options>();
      CLI::App* source = app.add_option_group("Grid")->require_option(1);
      CLI::Option* site = source->add_option("site", options->site, "A site, with its stations");
      source->add_option("--grid", options->grid, "A CGMES, MATPOWER or PSS/E RAW case");
      source->add_option("--buses", options->buses, "A generated grid of this size");
      app.add_option("--seed", options->seed, "Of the generated grid");
      CLI::Option* stations =
          app.add_option("--stations", options->tables.stations, "Existing stations")->excludes(site);
      stations->needs(
          app.add_option("--channels", options->tables.channels, "Their channels")->needs(stations));
      app.add_option("--breakers", options->tables.breakers, "Their breaker bits")->needs(stations);
      app.add_option("--limits", options->tables.limits, "limits.csv: what buses can inject")->excludes(site);
      app.add_option("--ranges", options->tables.ranges,
                     "ranges.csv: how far taps, phase shifters and shunts move")
          ->excludes(site);
      app.add_flag("--per-bus", options->plan.station_per_bus,
                   "A new station measures one bus, not a substation");
      app.add_flag("--no-zero-injections", options->no_zero_injections, "Count on measurements alone");
      app.add_option("--strategic", options->strategic, "Buses to anchor, by number or name, such as 8,30,65")
          ->delimiter(',');
      app.add_option("--strategic-kv", options->strategic_kv, "Anchor every bus at or above this voltage");
      app.add_option("--budget", options->plan.budget, "Stations to sign in all (default: a tenth)");
      app.add_flag("--afresh", options->plan.sign_afresh, "Disregard which stations are signed today");
      app.add_flag("--loose-bounds", options->plan.shrink_loose_bounds,
                   "Sign to shrink the loose bounds, not to anchor the backbone");
      app.add_option("--seconds", options->seconds, "Limit for each search")
          ->check(CLI::Range(0.1, 1e6))
          ->capture_default_str();
      app.add_option("--out", options->out, "A folder for the picture and the tables");
      return [options] { return run(*options); };
    });

}  // namespace
}  // namespace meridian::cli::plan_command
