#pragma once

#include "age/report.hpp"
#include "rig/trial.hpp"

namespace meridian::bench {

struct MeasurementOptions {
  std::filesystem::path running_site;  // Empty: a trial of its own.
  TrialOptions trial;                  // With `keep_every_frame`, the archive is read back at the end.
  AudienceOptions audience;
  double warm_up_s = 3;
};

// One timed run of a site, with its subscribers and their judge. Every call may throw Error.
class Measurement {
 public:
  // Returns once every subscriber has been served, and the warm-up is over.
  explicit Measurement(const MeasurementOptions& options);

  [[nodiscard]] const site::SitePtr& site() const { return site_; }
  [[nodiscard]] Trial& trial() { return trial_.value(); }

  // Starts the scenario, waits for its first slot, and returns that.
  Slot begin();
  void pass_time(Instant until);
  Usage usage() { return take_usage(*site_, status_links_); }
  // Since begin(). Only for a trial.
  const simulation::FleetFigures& fleet_figures();
  // Waits until the slots before `until` have been delivered and graded.
  Run finish(Slot until);

 private:
  [[nodiscard]] const simulation::Script& script() {
    return trial_ ? trial_->simulation().script() : *running_script_;
  }
  void audit_archive(Slot until);

  bool checks_archive_;
  std::optional<Trial> trial_;
  site::SitePtr site_;
  std::optional<simulation::Script> running_script_;
  node::StatusLinks status_links_;
  Judge judge_;
  Audience audience_;
  simulation::FleetFigures fleet_figures_;
  Run run_;
};

}  // namespace meridian::bench
