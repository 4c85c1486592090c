// What a machine does with its simulator's record after a run on separate machines. docs/scale.md is the
// reference.

#include <fmt/ranges.h>

#include <iostream>
#include <list>
#include <nlohmann/json.hpp>

#include "cli/world_options.hpp"
#include "rig/sendings.hpp"
#include "simulation/stations/record_file.hpp"

namespace meridian::bench {
namespace {

// Each judge gets the departures that can have been in time for the timestamps that it grades.
void deal(const site::Site& site, const std::filesystem::path& record, Slot from, Slot until,
          const std::vector<std::filesystem::path>& shares) {
  std::list<simulation::RecordFile> files;
  std::vector<std::unique_ptr<simulation::Witness>> clerks;
  clerks.reserve(shares.size());
  for (const std::filesystem::path& share : shares)
    clerks.push_back(files.emplace_back(share, site.settings.rate, true).make_witness());
  simulation::read_record(record, [&](const simulation::Sighting& one) {
    if (one.slot >= from && one.slot < until &&
        one.time <= site.settings.rate.time_of(one.slot) + site.settings.wait)
      clerks[one.slot % clerks.size()]->see(one);
  });
  clerks.clear();
  for (simulation::RecordFile& file : files) file.close();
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
  std::filesystem::path folder, record;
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
  CLI::App* deal =
      app.add_subcommand("deal", "Deal the departures out by timestamp, for grade_bench --share-of");
  deal->add_option("RECORD", record)->required();
  deal->add_option("FILE", shares, "One for each judge")->required();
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
    for (const grid::StationIndex index : simulation::stations_of_part(model, part.first, part.second))
      fmt::print("{}\n", model.stations[index].id);
  } else if (*deal) {
    bench::deal(*site, record, from, until, shares);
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
