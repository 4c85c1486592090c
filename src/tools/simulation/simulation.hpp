#pragma once

#include "simulation/analog_feed.hpp"
#include "simulation/scada_feed.hpp"
#include "simulation/script.hpp"
#include "simulation/stations/fleet.hpp"
#include "simulation/stations/record_file.hpp"

namespace meridian::simulation {

// Which world: the same for the stations, for an attacker's process and for whoever asks for the truth.
struct WorldChoice {
  std::string scenario;  // A shipped one's name, or a file; empty for none.
  Links links = Links::lab;
  std::optional<Instant> start;
  GridChoice grid;

  [[nodiscard]] Scenario read_scenario() const;  // Throws Error.
  // With the scenario begun if `start` is given, and with the disturbances so far. Throws Error.
  [[nodiscard]] Script script_for(const site::Site& site, Instant since) const;
};

// An attacker's process that should take a concentrator's place.
struct Takeover {
  std::string concentrator;
  std::vector<std::string> arguments;  // Of `meridian`.
};

// A site's simulated world, running: the fleet, kept in step with the script and with changes to the site.
class Simulation {
 public:
  Simulation(site::SitePtr site, WorldChoice choice, const FleetOptions& options);  // Throws Error.

  void play_analogs() { analogs_.emplace(site_, script_.world()); }  // Throws Error.
  // As soon as it can, unless it has begun already.
  void begin_scenario();
  // Call it a few times a second. It logs each event as it is planned.
  std::vector<Takeover> tend();

  [[nodiscard]] const site::SitePtr& site() const { return site_; }
  [[nodiscard]] Fleet& fleet() { return fleet_; }
  [[nodiscard]] const Script& script() const { return script_; }

 private:
  void follow_script();
  void follow_site();
  [[nodiscard]] Takeover takeover_of(const std::string& concentrator) const;

  site::SitePtr site_;
  WorldChoice choice_;
  Script script_;
  Fleet fleet_;
  std::optional<ScadaFeed> scada_;
  std::optional<AnalogFeed> analogs_;
  std::filesystem::file_time_type changes_seen_;
  std::size_t plots_announced_ = 0;
  std::set<std::string> taken_over_;
};

}  // namespace meridian::simulation
