#include "simulation/script.hpp"

#include <fmt/format.h>

#include <regex>

#include "base/disk.hpp"
#include "base/log.hpp"
#include "grid/captions.hpp"
#include "grid/equipment/directory.hpp"
#include "net/loop.hpp"
#include "site/history/orders.hpp"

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

std::vector<Event> as_disturbance(std::vector<Event> events, Slot start, Slot end, SlotRate rate,
                                  std::optional<std::uint32_t> seed) {
  const double end_s = static_cast<double>(end - start) / rate.per_second;
  for (Event& event : events) {
    event.salt = Dice(event.salt)(seed ? Slot{*seed} : start).bits();  // Or somewhere else each time.
    event.for_s = std::min(event.for_s, end_s - event.at_s);
  }
  std::erase_if(events, [](const Event& event) { return event.for_s <= 0; });
  return events;
}

// An attacker's process needs time to take a concentrator's place, and the stations to come back to it.
Duration notice_for(const std::vector<Event>& events, Duration preparation) {
  const bool takeover = std::ranges::count(events, What::own_concentrator, &Event::what) > 0;
  return 500ms + 3 * preparation + (takeover ? 4s : 0s);
}

}  // namespace

Script::Script(const site::Site& site, const GridChoice& grid, Scenario scenario, Links links, Instant since)
    : folder_(site.folder / disturbances_name),
      scenario_(std::move(scenario)),
      since_(site.settings.rate.nearest(since)) {
  world_ = std::make_shared<World>(model_as_ordered(site, since_), Scenario{},
                                   WorldOptions{.seed = site.settings.seed,
                                                .rate = site.settings.rate,
                                                .links = scenario_.links.value_or(links),
                                                .grid = grid.options_for(*site.model_at(since_))});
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
    static const std::regex form(R"((\d{1,12})-(\d{1,12})-[0-9a-z]+(?:_(\d{1,10}))?\.toml)");
    const std::string name = file.filename();
    std::smatch parts;
    if (!seen_.insert(file).second || !std::regex_match(name, parts, form)) continue;
    const Slot start = std::stoll(parts[1]);
    const Slot end = std::stoll(parts[2]);
    if (end + world_->rate().slots_in(ringing_span) < since_) continue;
    try {
      auto world = std::make_shared<World>(*world_);
      std::optional<std::uint32_t> seed;
      if (parts[3].matched) seed = std::stoul(parts[3]);
      world->add(as_disturbance(read_scenario(file).events, start, end, world->rate(), seed), start);
      world_ = std::move(world);
    } catch (const Error& error) {
      log::warn("{}", error.what());
    }
  }
  return world_ != before;
}

std::vector<std::shared_ptr<const Plot>> disturb(const site::Site& site, const GridChoice& grid,
                                                 const std::string& scenario_text, const std::string& name,
                                                 Duration span, std::optional<std::uint32_t> seed) {
  const Scenario scenario = parse_scenario(scenario_text, name);
  if (scenario.events.empty()) throw Error("{}: it has no events", name);
  const SlotRate rate = site.settings.rate;
  const Script script(site, grid, scenario, Links::lab, wall_clock());
  const Slot start = script.earliest_start();
  const double first_s = std::ranges::min(scenario.events, {}, &Event::at_s).at_s;
  const Slot end = start + rate.slots_in(from_seconds(first_s) + span);
  World world = *script.world();
  world.add(as_disturbance(scenario.events, start, end, rate, seed), start);
  open_disk(site.folder / disturbances_name)
      ->replace_whole(fmt::format("{}-{}-{:.8}{}.toml", start, end, to_hex(sha256(as_bytes(scenario_text))),
                                  seed ? fmt::format("_{}", *seed) : ""),
                      as_bytes(scenario_text));
  return world.plots();
}

std::string describe(const Plot& plot, const grid::Model& model) {
  const auto number_of = [&](grid::BusIndex bus) { return model.network.buses[bus].number; };
  std::string text(to_string(plot.event.what));
  // A scenario's own words are numbers, unless those mean nothing to its reader.
  const auto is_made_up = [&](grid::BusIndex bus) { return number_of(bus) >= grid::made_up_number_least; };
  if (!plot.buses.empty()) {
    const std::int32_t bus = number_of(plot.buses.front());
    return text + " at bus " +
           (is_made_up(plot.buses.front()) ? grid::Captions(model.network).bus(bus) : std::to_string(bus));
  }
  for (const grid::BranchIndex index : plot.branches) {
    const grid::Branch& branch = model.network.branches[index];
    text += index == plot.branches.front() ? " of " : ", ";
    text += is_made_up(branch.from) ? grid::Captions(model.network).branch(index)
                                    : fmt::format("{}-{} circuit {}", number_of(branch.from),
                                                  number_of(branch.to), branch.circuit);
  }
  if (plot.stations.size() == 1)
    return text + fmt::format(" at station {}", model.stations[plot.stations[0]].id);
  if (!plot.stations.empty()) text += fmt::format(" at {} stations", plot.stations.size());
  if (!plot.concentrator.empty()) text += fmt::format(" of {}", plot.concentrator);
  return text;
}

std::string scenario_text(const std::string& name_or_file) {
  const auto found = std::ranges::find(shipped, name_or_file, &Shipped::name);
  if (found != std::end(shipped)) return std::string(found->text);
  if (!fs::exists(name_or_file)) {
    throw Error("{} is neither a file nor one of the scenarios: {}", name_or_file,
                fmt::join(shipped_scenarios(), ", "));
  }
  return read_file(name_or_file);
}

std::vector<std::string_view> shipped_scenarios() {
  std::vector<std::string_view> names;
  for (const Shipped& scenario : shipped) names.push_back(scenario.name);
  return names;
}

}  // namespace meridian::simulation
