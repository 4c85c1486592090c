#include "simulation/analog_feed.hpp"

#include "base/log.hpp"
#include "base/precedence.hpp"
#include "scans/stored_analogs.hpp"
#include "site/folder.hpp"

namespace meridian::simulation {

AnalogFeed::AnalogFeed(const site::SitePtr& site, WorldPtr world)
    : site_(site),
      world_(std::move(world)),
      thread_(std::bind_front(&AnalogFeed::play, this), site::user_credential(*site)) {}

void AnalogFeed::play(const std::stop_token& stop, const Credential& credential) {
  name_thread("analogs");
  AnalogMeters meters;
  std::optional<archive::ArchiveReader> stores;
  for (Instant due; !stop.stop_requested(); std::this_thread::sleep_for(50ms)) {
    if (wall_clock() < due) continue;
    due = wall_clock() + analog_period;
    try {
      if (const site::SitePtr site = site_; !stores || stores->site() != site)
        stores.emplace(site, archive::dial_with(site, credential));
      const WorldPtr world = world_;
      const std::vector<scan::Analog> analogs = meters.read(*world, wall_clock());
      if (scans::save_analogs(*stores, world->model(), wall_clock, analogs) != archive::AnalogsFate::saved)
        log::warn("three stores have not saved SCADA's analogs");
    } catch (const Error& error) {
      log::warn("SCADA's analogs are not played: {}", error.what());
    }
  }
}

}  // namespace meridian::simulation
