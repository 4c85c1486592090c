#include "simulation/simulation.hpp"

#include <utility>

#include "base/log.hpp"
#include "site/folder.hpp"

namespace meridian::simulation {
namespace {

std::filesystem::file_time_type last_change(const site::Site& site) {
  std::error_code none_yet;
  return std::filesystem::last_write_time(site.folder / site::changes_name, none_yet);
}

}  // namespace

Scenario WorldChoice::read_scenario() const {
  return scenario.empty() ? Scenario{} : parse_scenario(scenario_text(scenario), scenario);
}

Script WorldChoice::script_for(const site::Site& site, Instant since) const {
  Script script(site, grid, read_scenario(), links, since);
  if (start) script.begin(site.settings.rate.nearest(*start));
  script.read_disturbances();
  return script;
}

Simulation::Simulation(site::SitePtr site, WorldChoice choice, const FleetOptions& options)
    : site_(std::move(site)),
      choice_(std::move(choice)),
      script_(choice_.script_for(*site_, wall_clock())),
      fleet_(site_, script_.world(), options),
      changes_seen_(last_change(*site_)) {
  if (options.part != 1 || !script_.world()->model().network.equipment) return;
  try {
    scada_.emplace(site_, script_.world());
  } catch (const Error& error) {
    log::warn("no SCADA feed is played: {}", error.what());
  }
}

void Simulation::begin_scenario() {
  if (script_.start()) return;
  script_.begin(script_.earliest_start());
  follow_script();
  choice_.start = site_->settings.rate.time_of(*script_.start());
  if (!choice_.scenario.empty()) log::info("the scenario starts at {}", format_time(*choice_.start));
}

std::vector<Takeover> Simulation::tend() {
  follow_site();
  if (script_.read_disturbances()) follow_script();
  std::vector<Takeover> takeovers;
  const World& world = *script_.world();
  world.prepare(world.rate().nearest(wall_clock()));
  for (; plots_announced_ < world.plots().size(); ++plots_announced_) {
    const Plot& plot = *world.plots()[plots_announced_];
    log::info("from {}: {}", format_time(world.rate().time_of(plot.from)), describe(plot, world.model()));
    if (plot.event.what == What::own_concentrator && taken_over_.insert(plot.concentrator).second) {
      takeovers.push_back(takeover_of(plot.concentrator));
    }
  }
  return takeovers;
}

Takeover Simulation::takeover_of(const std::string& concentrator) const {
  Takeover takeover{concentrator, {"simulate", site_->folder, "--as-concentrator", concentrator}};
  if (choice_.start && !choice_.scenario.empty()) {
    takeover.arguments.insert(takeover.arguments.end(),
                              {"--scenario", choice_.scenario, "--start", format_time(*choice_.start)});
  }
  std::ranges::copy(choice_.grid.arguments(), std::back_inserter(takeover.arguments));
  return takeover;
}

void Simulation::follow_script() {
  fleet_.set_world(script_.world());
  if (scada_) scada_->set_world(script_.world());
  if (analogs_) analogs_->set_world(script_.world());
}

void Simulation::follow_site() {
  const auto changed = last_change(*site_);
  if (std::exchange(changes_seen_, changed) == changed) return;
  try {
    site_ = site::load_site(site_->folder);
    fleet_.set_site(site_);
    if (scada_) scada_->set_site(site_);
    if (analogs_) analogs_->set_site(site_);
  } catch (const Error& error) {
    log::warn("{}", error.what());
  }
}

}  // namespace meridian::simulation
