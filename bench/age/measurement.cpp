#include "age/measurement.hpp"

#include "base/log.hpp"
#include "site/folder.hpp"

namespace meridian::bench {
namespace {

constexpr Duration settling = 1s;  // For the last timestamp's records, after its deadline.

}  // namespace

Measurement::Measurement(const MeasurementOptions& options)
    : checks_archive_(options.trial.keep_every_frame),
      trial_(options.running_site.empty() ? std::make_optional<Trial>(options.trial) : std::nullopt),
      site_(trial_ ? trial_->site() : site::load_site(options.running_site)),
      running_script_(trial_ ? std::nullopt
                             : std::optional(options.trial.world.script_for(*site_, wall_clock()))),
      status_links_(std::make_shared<net::Tls>(site::user_credential(*site_))),
      judge_(script().world(), *site_, trial_ ? &trial_->ledger() : nullptr),
      audience_(site_, options.audience, judge_) {
  audience_.wait_until_served([this] { pass_time(wall_clock() + 100ms); });
  pass_time(wall_clock() + from_seconds(options.warm_up_s));
}

Slot Measurement::begin() {
  run_ = {.rate = site_->settings.rate, .usage_before = usage()};
  if (trial_) trial_->simulation().begin_scenario();
  const Slot start = script().start().value_or(0);
  run_.from = trial_ ? start : std::max(start, run_.rate.at_or_after(wall_clock() + 500ms));
  log::info("measuring from {}", format_time(run_.rate.time_of(run_.from)));
  pass_time(run_.rate.time_of(run_.from));
  if (trial_) trial_->simulation().fleet().take_figures();
  return run_.from;
}

void Measurement::pass_time(Instant until) {
  do {
    const Duration step = std::clamp<Duration>(until - wall_clock(), 0ms, 100ms);
    if (trial_) {
      trial_->tend(step);
      judge_.set_site(trial_->simulation().site());
    } else {
      std::this_thread::sleep_for(step);
      running_script_->read_disturbances();
    }
    judge_.set_world(script().world());
  } while (wall_clock() < until);
}

const simulation::FleetFigures& Measurement::fleet_figures() {
  fleet_figures_.add(trial().simulation().fleet().take_figures());
  return fleet_figures_;
}

Run Measurement::finish(Slot until) {
  pass_time(run_.rate.time_of(until));
  if (trial_) run_.fleet = fleet_figures();
  pass_time(run_.rate.time_of(until) + site_->settings.deadline + settling);

  run_.usage_after = usage();
  run_.receptions = audience_.receptions(run_.from, until);
  run_.out_of_order = audience_.out_of_order();
  run_.grades = judge_.grades(run_.from, until);
  run_.samples_compared = judge_.samples_compared();
  run_.samples_differing = judge_.samples_differing();
  run_.data_was_sound = has_only_link_trouble(*script().world());
  run_.unshown_share_max = simulation::unshown_share_max(script().world()->model().network);
  if (checks_archive_) audit_archive(until);
  if (trial_) run_.crashes = trial_->crashes();
  return run_;
}

void Measurement::audit_archive(Slot until) {
  fleet_figures_.add(trial().simulation().fleet().finish(10s));
  // With a retention time, only what is surely still kept.
  const Duration retention = site_->settings.retention;
  const Slot oldest = retention > 0s ? run_.rate.nearest(wall_clock() - retention / 2) : 0;
  run_.audit = trial().ledger().audit(site_, std::clamp(oldest, run_.from, until), until);
}

}  // namespace meridian::bench
