#include <fmt/format.h>

#include <utility>

#include "base/log.hpp"
#include "cli/world_options.hpp"
#include "operations/local/children.hpp"
#include "simulation/treachery.hpp"
#include "site/folder.hpp"

namespace meridian::cli::simulate_command {
namespace {

using simulation::FleetFigures;

constexpr Duration report_period = 10s;
constexpr Duration patience_for_answers = 2s;

struct Options {
  std::filesystem::path folder;
  simulation::WorldChoice world;
  simulation::FleetOptions fleet;
  std::vector<int> part{1, 1};
  std::filesystem::path record;
  bool only_departures = false, has_analogs = false;
  std::optional<double> seconds;
  std::string concentrator;
};

void report(const FleetFigures& figures, Duration span) {
  log::info(
      "{} of {} stations heard, {:.0f} frames/s, {} unanswered, {} refused, {} dropped, {} left out; "
      "acknowledged after: "
      "{}; "
      "sent late by: {}",
      figures.stations_heard, figures.stations, figures.made / to_seconds(span), figures.unsettled,
      figures.refused, figures.dropped, figures.left_out, figures.acknowledgement_delay.text(),
      figures.lateness.text());
}

// False if an attacker's process failed, so that the scenario was not played as written.
bool play(const site::SitePtr& site, const Options& options, operations::Children& children) {
  for (const CellId cell : options.fleet.cells) {
    if (cell < 1 || cell > site->cell_count()) throw Error("the site has no cell {}", cell);
  }
  simulation::Simulation simulation(site, options.world, options.fleet);
  if (options.has_analogs) simulation.play_analogs();
  const Duration began = net::steady_clock();
  Duration reported = began;
  FleetFigures recent;
  bool attacks_ran = true;
  while (!children.told_to_stop() &&
         !(options.seconds && to_seconds(net::steady_clock() - began) >= *options.seconds)) {
    for (const operations::Children::Exit& exit : children.wait(200ms)) {
      log::warn("the attacker's process for {} {}", exit.name, exit.how);
      attacks_ran = attacks_ran && (exit.clean || exit.how.starts_with("was killed"));
    }
    const bool report_due = net::steady_clock() - reported >= report_period;
    if (report_due || !simulation.script().start()) {
      recent.add(simulation.fleet().take_figures());
      if (recent.stations_heard >= 0.9 * recent.stations) simulation.begin_scenario();
    }
    if (report_due)
      report(std::exchange(recent, {}), net::steady_clock() - std::exchange(reported, net::steady_clock()));
    for (const simulation::Takeover& takeover : simulation.tend()) {
      if (site->trial && options.fleet.part == 1) {
        children.start(takeover.concentrator, takeover.arguments);
      } else if (options.fleet.part == 1) {
        log::info("on the machine of {}, run: meridian {}", takeover.concentrator,
                  fmt::join(takeover.arguments, " "));
      }
    }
  }
  const Duration span = net::steady_clock() - reported;
  recent.add(simulation.fleet().finish(patience_for_answers));
  report(recent, span);
  return attacks_ran;
}

int run(Options options) {
  log::configure("simulator");
  options.fleet.part = options.part[0];
  options.fleet.parts = options.part[1];
  if (options.fleet.part > options.fleet.parts) throw Error("--part I/N needs I from 1 to N");
  if (options.fleet.parts > 1 && !options.world.scenario.empty() && !options.world.start) {
    throw Error("the parts of a scenario must agree on when it starts: give each the same --start");
  }
  const site::SitePtr site = site::open_site(options.folder);
  if (!options.concentrator.empty()) {
    simulation::run_owned_concentrator(site, options.concentrator, options.world);
    return 0;
  }

  operations::Children children;
  std::optional<simulation::RecordFile> record;
  if (!options.record.empty()) {
    record.emplace(options.record, site->settings.rate, options.only_departures);
    options.fleet.make_witness = [&record] { return record->make_witness(); };
  }
  const bool as_written = play(site, options, children);
  if (record) record->close();
  return as_written ? 0 : 1;
}

const Command simulate("simulate", "Play a site's stations and attackers", [](CLI::App& app) -> Command::Run {
  const auto options = std::make_shared<Options>();
  app.add_option("SITE", options->folder, "A site")->required();
  add_world_options(app, options->world);
  app.add_option("--cells", options->fleet.cells, "Play only the stations that these cells use: 2,3")
      ->delimiter(',');
  app.add_option("--part", options->part, "Play one block of neighbouring stations: I/N, with I from 1")
      ->delimiter('/')
      ->expected(2)
      ->allow_extra_args(false)
      ->check(CLI::PositiveNumber);
  app.add_flag("--analogs", options->has_analogs, "Also play SCADA's MW, Mvar and kV, for scan states");
  app.add_option("--seconds", options->seconds, "Stop after this long")->check(CLI::PositiveNumber);
  app.add_option("--record", options->record, "Write what becomes of every frame to this file");
  app.add_flag("--only-departures", options->only_departures, "Record only when each frame leaves")
      ->needs("--record");
  app.add_option("--threads", options->fleet.threads, "Default: one for 300 stations")
      ->check(CLI::Range(1, 256));
  app.add_flag("!--no-datagrams", options->fleet.datagrams, "Send live frames over TCP too");
  app.add_flag("--share-packets", options->fleet.share_packets,
               "Stations share packets, as behind one agent");
  app.add_option("--as-concentrator", options->concentrator,
                 "Be the attacker who owns this concentrator, and nothing else");
  return [options] { return run(*options); };
});

}  // namespace
}  // namespace meridian::cli::simulate_command
