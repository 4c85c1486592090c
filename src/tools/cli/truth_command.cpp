#include <fmt/ranges.h>

#include <iostream>
#include <sstream>

#include "cli/world_options.hpp"
#include "simulation/world/unshown_buses.hpp"
#include "site/folder.hpp"

namespace meridian::cli::truth_command {
namespace {

struct Options {
  std::filesystem::path folder;
  simulation::WorldChoice world;
  std::optional<Instant> from, to;
  int every = 1;
  bool binary = false;
  bool unshown = false;
};

// Answers one line of standard input, which lists the stations to do without.
void print_unshown(const simulation::World& world, Slot slot, simulation::UnshownBuses& finder) {
  const grid::Model& model = world.model();
  std::vector<bool> honest(model.channels.size(), true);
  std::string line;
  std::getline(std::cin, line);
  std::istringstream words(line);
  for (std::string word; words >> word;) {
    StationId id = 0;
    if (!CLI::detail::lexical_cast(word, id) || model.find_station(id) < 0)
      throw Error("the model has no station {}", word);
    const grid::Station& station = model.stations[model.find_station(id)];
    std::fill_n(honest.begin() + station.first_channel, station.channel_count, false);
  }
  const std::vector<bool> unshown = finder.find(world.at(slot), honest);
  std::vector<std::int32_t> numbers;
  for (std::size_t bus = 0; bus < unshown.size(); ++bus) {
    if (unshown[bus]) numbers.push_back(model.network.buses[bus].number);
  }
  fmt::print("{}\n", fmt::join(numbers, " "));
}

int run(const Options& options) {
  if (!options.world.scenario.empty() && !options.world.start) {
    throw Error("--scenario needs --start: the time that the simulator was given, or said that it chose");
  }
  const site::SitePtr site = site::open_site(options.folder);
  const SlotRate rate = site->settings.rate;
  const simulation::WorldPtr world = options.world.script_for(*site, *options.from).world();
  std::optional<simulation::UnshownBuses> finder;
  if (options.unshown) {
    finder.emplace(world->model());
    fmt::print("{}\n", simulation::unshown_share_max(world->model().network));
  }
  if (!options.binary && !options.unshown) fmt::print("time,bus,vm,va\n");
  for (Slot slot = rate.at_or_after(*options.from); slot < rate.at_or_after(*options.to); ++slot) {
    if (slot % options.every != 0) continue;
    if (options.unshown) {
      print_unshown(*world, slot, *finder);
      continue;
    }
    std::vector<Complex> voltages = world->at(slot).voltages_pu();
    voltages.resize(world->model().network.buses.size());
    if (options.binary) {
      std::cout << as_text(encode(std::int64_t{slot})) << as_text(encode(voltages));
      continue;
    }
    const std::string time = format_time(rate.time_of(slot));
    for (std::size_t bus = 0; bus < voltages.size(); ++bus) {
      fmt::print("{},{},{:.9f},{:.7f}\n", time, world->model().network.buses[bus].number,
                 std::abs(voltages[bus]), to_degrees(std::arg(voltages[bus])));
    }
  }
  return 0;
}

const Command truth(
    "truth", "Print the simulated world's true bus voltages", [](CLI::App& app) -> Command::Run {
      const auto options = std::make_shared<Options>();
      app.add_option("SITE", options->folder, "A site")->required();
      add_time_option(app, "--from", options->from, "The first time")->required();
      add_time_option(app, "--to", options->to, "Up to but not including this time")->required();
      add_world_options(app, options->world);
      app.add_option("--every", options->every, "Only slots that are a multiple of this")
          ->check(CLI::PositiveNumber);
      app.add_flag("--binary", options->binary,
                   "For each slot: int64 slot, uint32 count, then complex doubles");
      app.add_flag("--unshown", options->unshown,
                   "List the buses that no reading shows to be connected, without the stations on each line "
                   "of input")
          ->excludes("--binary");
      return [options] { return run(*options); };
    });

}  // namespace
}  // namespace meridian::cli::truth_command
