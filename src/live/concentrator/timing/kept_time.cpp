#include "concentrator/timing/kept_time.hpp"

#include "concentrator/timing/verdict.hpp"

namespace meridian::concentrator {
namespace {

constexpr int creep_divisor = 5'000;  // Two free-running crystals part by at most 200 ppm.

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

Duration KeptTime::error_of(Instant zero) const {
  return kept_ && is_contradicted(zero) && !is_contradicted(kept_->own) ? zero - kept_->own : 0us;
}

}  // namespace meridian::concentrator
