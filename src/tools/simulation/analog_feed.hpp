#pragma once

#include <atomic>
#include <thread>

#include "simulation/world/analogs.hpp"
#include "site/site.hpp"

namespace meridian::simulation {

// Plays SCADA's analogs on a thread of its own, and saves them as a gateway would.
class AnalogFeed {
 public:
  // Throws Error if this machine has no operator's credential.
  AnalogFeed(const site::SitePtr& site, WorldPtr world);

  void set_site(site::SitePtr site) { site_ = std::move(site); }
  void set_world(WorldPtr world) { world_ = std::move(world); }

 private:
  void play(const std::stop_token& stop, const Credential& credential);

  std::atomic<site::SitePtr> site_;
  std::atomic<WorldPtr> world_;
  std::jthread thread_;
};

}  // namespace meridian::simulation
