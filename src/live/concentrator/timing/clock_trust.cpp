#include "concentrator/timing/clock_trust.hpp"

namespace meridian::concentrator {
namespace {

constexpr Duration comparison_time = 1s;
constexpr Duration witness_span = 2s;
// A moment's delay hides the stations' lead, and blurs the first comparisons with the estimators.
constexpr Duration settling_time = 3s;
// Stations can share a fault too, and their frames mustn't wait for ever.
constexpr Duration outvoted_max = 60s;

}  // namespace

bool ClockTrust::has_stepped(Instant now, Duration steady) const {
  return std::chrono::abs(now - steady - zero_) > wire::feed_early_max;
}

void ClockTrust::review(Instant now, Duration steady, Duration unslewed, bool in_touch, bool is_proven,
                        std::span<const std::unique_ptr<Station>> stations) {
  const bool stepped = has_stepped(now, steady);
  zero_ = now - steady;
  int near = 0, ahead = 0, behind = 0, slightly_ahead = 0, near_confirmed = 0;
  const Duration lead = zero_ - confirmed_zero_.value_or(zero_);
  std::vector<Duration> usual_delays;
  for (const auto& station : stations) {
    const std::optional<StationClock>& clock = station->clock;
    if (!clock || steady - clock->read_at() > witness_span) continue;
    usual_delays.push_back(clock->usual_lateness(zero_));
    const Duration delay = clock->last_lateness(zero_);
    ++(delay < -wire::feed_early_max ? ahead : delay > wire::feed_late_max ? behind : near);
    near_confirmed += delay - lead >= -wire::feed_early_max && delay - lead <= wire::feed_late_max ? 1 : 0;
    slightly_ahead += delay >= -wire::feed_early_max && delay < -stamp_lead_max ? 1 : 0;
  }
  const int against = std::max(ahead, behind);
  const bool outvoted = against > 1 && 2 * against > near + ahead + behind;
  if (stepped) seemed_slow_at_ = steady;
  if (stepped || !in_touch) compared_since_ = steady;
  clock_.is_confirmed = near > ahead + behind;
  // The steady clock is a third witness. If it sides with the stations, no length of time makes them wrong.
  const bool has_strayed = !clock_.is_confirmed && 2 * near_confirmed > near + ahead + behind;
  clock_.lead = has_strayed && outvoted ? std::max(lead, 0us) : 0us;
  if (clock_.is_confirmed) confirmed_zero_ = zero_;
  if (stepped || !in_touch || !outvoted || has_strayed) outvoted_since_ = steady;
  const bool compared = steady - compared_since_ >= comparison_time;
  clock_.is_sure =
      clock_.is_confirmed || (compared && (!outvoted || steady - outvoted_since_ >= outvoted_max));
  has_been_sure_ |= clock_.is_sure;
  if (2 * slightly_ahead >= near) seemed_slow_at_ = steady;
  clock_.is_exact = steady - std::min(compared_since_, seemed_slow_at_) >= settling_time;
  const bool most_are_ahead = slightly_ahead > 1 && 2 * slightly_ahead > near;
  const bool keeps_confirmed_time =
      confirmed_zero_ && std::chrono::abs(zero_ - *confirmed_zero_) <= wire::feed_early_max;
  clock_.is_proven = is_proven || (keeps_confirmed_time && !most_are_ahead);
  std::ranges::sort(usual_delays);
  const int heard = static_cast<int>(usual_delays.size());
  slew_ = steady - unslewed;
  const Instant zero = now - unslewed;
  stations_ = {heard, heard > 0 ? zero - usual_delays[heard / 2] : zero};
  kept_time_.review(zero, unslewed, compared && clock_.is_proven, stations_);
}

}  // namespace meridian::concentrator
