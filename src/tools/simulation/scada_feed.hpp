#pragma once

#include <atomic>
#include <thread>

#include "simulation/world/world.hpp"
#include "switching/feed.hpp"

namespace meridian::simulation {

// Plays a control centre's SCADA on a thread of its own: a scan of every switch, and then the changes.
class ScadaFeed {
 public:
  // The world's model must have equipment. Throws Error if this machine has no operator's credential.
  ScadaFeed(const site::SitePtr& site, WorldPtr world);

  void set_site(site::SitePtr site) { feed_.set_site(std::move(site)); }
  void set_world(WorldPtr world) { world_ = std::move(world); }

 private:
  void pass_on();

  std::atomic<WorldPtr> world_;
  switching::Feed feed_;
  std::optional<Switches> saved_;  // Nothing while a scan is due.
  Instant last_saved_;
  std::jthread thread_;
};

}  // namespace meridian::simulation
