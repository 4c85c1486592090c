#include "simulation/script.hpp"

#include <fmt/format.h>

#include <charconv>

#include "base/disk.hpp"
#include "base/log.hpp"
#include "net/loop.hpp"

namespace meridian::simulation {
namespace {

namespace fs = std::filesystem;

constexpr const char* disturbances_name = "disturbances";

struct Shipped {
  std::string_view name;
  std::string_view text;
};

constexpr Shipped shipped[] = {
#include "shipped_scenarios.inc"
};

// So that the same disturbance strikes somewhere else each time.
std::vector<Event> salted(std::vector<Event> events, Slot start) {
  for (Event& event : events) event.salt = Dice(event.salt)(start).bits();
  return events;
}

// An attacker's process needs time to take a concentrator's place, and the stations to come back to it.
Duration notice_for(const std::vector<Event>& events, Duration preparation) {
  const bool takeover = std::ranges::count(events, What::own_concentrator, &Event::what) > 0;
  return 500ms + preparation * (takeover ? 4 : 2) + (takeover ? 4s : 0s);
}

}  // namespace

Script::Script(const site::Site& site, Scenario scenario, Links links, Instant since)
    : folder_(site.folder / disturbances_name),
      scenario_(std::move(scenario)),
      since_(site.settings.rate.nearest(since)) {
  world_ = std::make_shared<World>(
      site.model_at(since_), Scenario{},
      WorldOptions{.seed = site.settings.seed, .rate = site.settings.rate, .links = scenario_.links.value_or(links)});
  const Duration before = net::steady_clock();
  World(*world_).add(scenario_.events, since_);
  preparation_ = net::steady_clock() - before;
}

void Script::begin(Slot start) {
  auto world = std::make_shared<World>(*world_);
  world->add(scenario_.events, start);
  world_ = std::move(world);
  start_ = start;
}

Slot Script::earliest_start() const {
  return world_->rate().nearest(
      std::chrono::ceil<std::chrono::seconds>(wall_clock() + notice_for(scenario_.events, preparation_)));
}

bool Script::read_disturbances() {
  std::error_code no_folder;
  const std::set<fs::path> files(fs::directory_iterator(folder_, no_folder), {});
  const WorldPtr before = world_;
  for (const fs::path& file : files) {
    const std::string stem = file.stem();
    Slot start = 0;
    std::from_chars(stem.data(), stem.data() + stem.size(), start);
    if (start <= 0 || file.extension() != ".toml" || !seen_.insert(file).second) continue;
    try {
      std::vector<Event> events = salted(read_scenario(file).events, start);
      std::erase_if(events, [&](const Event& event) {
        return start + world_->rate().slots_in(from_seconds(event.at_s + event.for_s) + ringing_span) < since_;
      });
      auto world = std::make_shared<World>(*world_);
      world->add(events, start);
      world_ = std::move(world);
    } catch (const Error& error) {
      log::warn("{}", error.what());
    }
  }
  return world_ != before;
}

std::vector<std::shared_ptr<const Plot>> disturb(const site::Site& site, const std::string& scenario_text,
                                                 const std::string& name) {
  const Script script(site, parse_scenario(scenario_text, name), Links::lab, wall_clock());
  const Slot start = script.earliest_start();
  World world = *script.world();
  const fs::path folder = site.folder / disturbances_name;
  fs::create_directories(folder);
  open_disk(folder)->replace_whole(fmt::format("{}.toml", start), as_bytes(scenario_text));
  world.add(salted(parse_scenario(scenario_text, name).events, start), start);
  return world.plots();
}

std::string describe(const Plot& plot, const grid::Model& model) {
  const auto number_of = [&](grid::BusIndex bus) { return model.network.buses[bus].number; };
  std::string text(to_string(plot.event.what));
  if (!plot.buses.empty()) return text + fmt::format(" at bus {}", number_of(plot.buses.front()));
  for (const grid::BranchIndex index : plot.branches) {
    const grid::Branch& branch = model.network.branches[index];
    text += fmt::format("{} {}-{} circuit {}", index == plot.branches.front() ? " of" : ",", number_of(branch.from),
                        number_of(branch.to), branch.circuit);
  }
  if (plot.stations.size() == 1) return text + fmt::format(" at station {}", model.stations[plot.stations[0]].id);
  if (!plot.stations.empty()) text += fmt::format(" at {} stations", plot.stations.size());
  if (!plot.concentrator.empty()) text += fmt::format(" of {}", plot.concentrator);
  return text;
}

std::string scenario_text(const std::string& name_or_file) {
  const auto found = std::ranges::find(shipped, name_or_file, &Shipped::name);
  if (found != std::end(shipped)) return std::string(found->text);
  if (!fs::exists(name_or_file)) {
    throw Error("{} is neither a file nor one of the scenarios: {}", name_or_file, fmt::join(shipped_scenarios(), ", "));
  }
  return read_file(name_or_file);
}

std::vector<std::string_view> shipped_scenarios() {
  std::vector<std::string_view> names;
  for (const Shipped& scenario : shipped) names.push_back(scenario.name);
  return names;
}

}  // namespace meridian::simulation
