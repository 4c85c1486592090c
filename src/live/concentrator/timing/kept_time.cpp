#include "concentrator/timing/kept_time.hpp"

#include "concentrator/timing/verdict.hpp"

namespace meridian::concentrator {
namespace {

constexpr Duration clocks_noise = 5ms;  // By which a frame from next door can seem early on a sound site.
constexpr int creep_divisor = 5'000;    // Two free-running crystals part by at most 200 ppm.

}  // namespace

bool KeptTime::is_contradicted(Instant zero) const {
  const Duration lateness = zero - stations_.zero;
  return stations_.count > 0 && (lateness < -clocks_noise || lateness > wait_);
}

void KeptTime::review(Instant zero, Duration steady, bool is_proven, Witnesses stations) {
  const Duration creep = (steady - std::exchange(reviewed_at_, steady)) / creep_divisor;
  const auto follow = [&](Instant& kept, Instant now) { kept = std::clamp(now, kept - creep, kept + creep); };
  const auto is_borne_out = [&](Instant own) {
    return own - stations.zero >= -clocks_noise && own - stations.zero <= wait_ + wire::late_past_wait;
  };
  stations_ = stations;
  if (stations.count == 0) {
    if (kept_) follow(kept_->own, zero);
    return;
  }
  // Delay can make stations seem to fall behind, but only their clocks can move them ahead.
  const bool have_moved = kept_ && stations.zero - kept_->stations > stamp_lead_max;
  if (have_moved || (kept_ && !is_borne_out(kept_->own) && is_borne_out(zero))) kept_.reset();
  if (kept_) follow(kept_->stations, stations.zero);
  if (!is_borne_out(zero)) return;
  if (!kept_ && is_proven) kept_ = {zero, stations.zero};
  if (kept_) follow(kept_->own, zero);
}

KeptTime::Error KeptTime::error_of(Instant zero) const {
  const bool has_strayed = kept_ && is_contradicted(zero) && !is_contradicted(kept_->own);
  if (has_strayed) return {.shown = zero - kept_->own};
  // A time that has gone back may as well have been put right. And stations that are ahead of it may share
  // a fault, though one alone says nothing against the estimators.
  const Duration gone_back = kept_ ? kept_->own - zero : 0us;
  const bool most_are_ahead = stations_.count > 1 && zero - stations_.zero < -clocks_noise;
  return {.lag_max = std::max({0us, gone_back, most_are_ahead ? stations_.zero + wait_ - zero : 0us})};
}

}  // namespace meridian::concentrator
