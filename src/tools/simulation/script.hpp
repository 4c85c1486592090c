#pragma once

// What happens in a site's simulated world: a scenario, and the disturbances that people set off meanwhile.
// A disturbance is a scenario file in SITE/disturbances, named START-END-HASH.toml: the slots that its times
// count from and that cut it short, and a hash of its text, since several may begin together.
// Every process that reads the same files arrives at the same world.

#include <set>

#include "simulation/grid_choice.hpp"
#include "simulation/world/world.hpp"
#include "site/site.hpp"

namespace meridian::simulation {

class Script {
 public:
  // The world is quiet until begin(). Disturbances that were over well before `since` are left out.
  // Throws Error if the scenario doesn't fit the site, so that a mistake shows before anything runs.
  Script(const site::Site& site, const GridChoice& grid, Scenario scenario, Links links, Instant since);

  [[nodiscard]] const WorldPtr& world() const { return world_; }
  [[nodiscard]] std::optional<Slot> start() const { return start_; }

  void begin(Slot start);
  // The first whole second that leaves begin() time to work the scenario out.
  [[nodiscard]] Slot earliest_start() const;
  // Whether it found new ones. One that doesn't fit is logged and passed over.
  bool read_disturbances();

 private:
  std::filesystem::path folder_;
  Scenario scenario_;
  Slot since_;
  WorldPtr world_;
  Duration preparation_{};
  std::optional<Slot> start_;
  std::set<std::filesystem::path> seen_;
};

// Checks a scenario against the site and leaves it for the running simulator. Whatever is still going on
// `span` after its first event ends then. Returns its events, with their choices made. Throws Error.
std::vector<std::shared_ptr<const Plot>> disturb(const site::Site& site, const GridChoice& grid,
                                                 const std::string& scenario_text, const std::string& name,
                                                 Duration span, std::optional<std::uint32_t> seed = {});

// "replay at 71 stations of concentrator-3's region", "line-trip of 1204-1377 circuit 1"
std::string describe(const Plot& plot, const grid::Model& model);

// The text of a scenario that comes with the program, or else of the file with this name. Throws Error.
std::string scenario_text(const std::string& name_or_file);
std::vector<std::string_view> shipped_scenarios();

}  // namespace meridian::simulation
