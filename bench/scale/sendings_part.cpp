// What a machine does with its simulator's record after a run on separate machines. docs/scale.md is the
// reference.

#include <fmt/ranges.h>

#include <iostream>
#include <nlohmann/json.hpp>
#include <ranges>

#include "cli/world_options.hpp"
#include "rig/sendings.hpp"
#include "simulation/stations/record_file.hpp"

namespace meridian::bench {
namespace {

// Those to which these stations stream while nothing fails.
std::set<std::string> machines_fed(const site::Site& site, std::span<const grid::StationIndex> stations) {
  std::set<std::string> machines;
  for (const grid::StationIndex index : stations) {
    const grid::Station& station = site.models.front().model->stations[index];
    for (const std::string& name : station.concentrators | std::views::take(station.paths))
      machines.insert(fmt::format("{}={}", site.find_node(name)->machine, site.find_node(name)->host));
  }
  return machines;
}

std::set<NodeId> owned_concentrators(const site::Site& site, const simulation::WorldChoice& choice,
                                     Instant since) {
  if (choice.scenario.empty()) return {};
  std::set<NodeId> owned;
  const simulation::WorldPtr world = choice.script_for(site, since).world();
  for (const auto& plot : world->plots()) {
    if (plot->event.what == simulation::What::own_concentrator)
      owned.insert(site.find_node(plot->concentrator)->id);
  }
  return owned;
}

}  // namespace
}  // namespace meridian::bench

int main(int argc, char** argv) try {
  using namespace meridian;
  CLI::App app("Works on one simulator's record of a run on separate machines.");
  std::filesystem::path folder, record, probes;
  bool their_machines = false, latest = false;
  std::vector<std::filesystem::path> shares;
  std::optional<Instant> time;
  double seconds = 60;
  std::pair<int, int> part;
  simulation::WorldChoice world;
  app.require_subcommand(1)->fallthrough();
  app.add_option("--site", folder)->required();
  cli::add_time_option(app, "--from", time, "The first timestamp")->required();
  app.add_option("--seconds", seconds)->capture_default_str();
  cli::add_world_options(app, world);
  const CLI::App* owned = app.add_subcommand("owned", "Print the concentrators that the attacker owns");
  CLI::App* stations = app.add_subcommand("stations", "Print a part's stations");
  stations->add_option("--part", part, "I/N")->delimiter('/')->required();
  stations->add_flag("--machines", their_machines, "In their place, their concentrators' machines");
  CLI::App* deal =
      app.add_subcommand("deal", "Deal the departures out by timestamp, for grade_bench --share-of");
  deal->add_option("RECORD", record)->required();
  deal->add_option("FILE", shares, "One for each judge")->required();
  deal->add_option("--transits", probes,
                   "The folder of transit.py. The times are then the earliest of arrival");
  deal->add_flag("--latest", latest, "The latest in their place");
  app.add_subcommand("compare",
                     "Hold the acknowledgements against `export --format frames` on standard input")
      ->add_option("RECORD", record)
      ->required();
  CLI11_PARSE(app, argc, argv);

  const site::SitePtr site = site::load_site(folder);
  const SlotRate rate = site->settings.rate;
  const Slot from = rate.at_or_after(*time), until = from + rate.slots_in(from_seconds(seconds));
  if (*owned) {
    for (const NodeId id : bench::owned_concentrators(*site, world, *time))
      fmt::print("{}\n", site->find_node(id)->name);
  } else if (*stations) {
    if (part.first < 1 || part.first > part.second) throw Error("--part I/N needs I from 1 to N");
    const grid::Model& model = *site->models.front().model;
    const auto played = simulation::stations_of_part(model, part.first, part.second);
    if (their_machines) {
      fmt::print("{}\n", fmt::join(bench::machines_fed(*site, played), "\n"));
    } else {
      for (const grid::StationIndex index : played) fmt::print("{}\n", model.stations[index].id);
    }
  } else if (*deal) {
    bench::Transits transits(latest ? bench::Transits::Bound::latest : bench::Transits::Bound::earliest);
    if (!probes.empty()) {
      for (const auto& file : std::filesystem::directory_iterator(probes))
        transits.read(*site, file.path().filename(), file);
    }
    bench::deal(*site, record, transits, from, until, shares);
  } else {
    std::ios::sync_with_stdio(false);
    bench::Sendings sendings(rate, from, until, bench::owned_concentrators(*site, world, *time));
    simulation::read_record(record, [&](const simulation::Sighting& one) { sendings.add(one); });
    const auto [acknowledged, archived, lost, doubled] = sendings.compare(std::cin);
    std::cout << nlohmann::json{{"acknowledged", acknowledged},
                                {"archived", archived},
                                {"lost", lost},
                                {"doubled", doubled},
                                {"delays_ms", sendings.delays_ms()},
                                {"unanswered", sendings.unanswered()}}
              << '\n';
  }
} catch (const meridian::Error& error) {
  fmt::print(stderr, "{}: {}\n", argv[0], error.what());
  return 2;
}
