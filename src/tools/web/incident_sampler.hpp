#pragma once

#include "site/site.hpp"
#include "web/incidents.hpp"
#include "web/slow_stations.hpp"

namespace meridian::web {

// Shows a sample of the estimates to the incidents.
class IncidentSampler {
 public:
  // To be given every estimate, in order. True if it was in the sample.
  bool add(const client::Estimate& estimate, const site::Site& site, Incidents& incidents) {
    slow_stations_.note(estimate);
    if (abs(estimate.time - last_sampled_) < interval) return false;
    last_sampled_ = estimate.time;
    if (const grid::ModelPtr model = site.find_model(estimate.model, estimate.slot))
      incidents.observe(estimate, model, slow_stations_.carried());
    return true;
  }

 private:
  static constexpr Duration interval = 50ms;

  SlowStations slow_stations_;
  Instant last_sampled_;
};

}  // namespace meridian::web
