#include "concentrator/clock_trust.hpp"

#include "concentrator/frame_age.hpp"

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

void ClockTrust::review(Instant now, Duration steady, bool in_touch,
                        std::span<const std::unique_ptr<Station>> stations) {
  const bool stepped = has_stepped(now, steady);
  zero_ = now - steady;
  int near = 0, ahead = 0, behind = 0, slightly_ahead = 0;
  for (const auto& station : stations) {
    const std::optional<Station::Clock>& clock = station->clock;
    if (!clock || steady - clock->read_at > witness_span) continue;
    const Duration delay = now - (clock->stamp + (steady - clock->read_at));
    ++(delay < -wire::feed_early_max ? ahead : delay > wire::feed_late_max ? behind : near);
    slightly_ahead += judge_stamp(delay, {}) == StampVerdict::slightly_ahead ? 1 : 0;
  }
  const int against = std::max(ahead, behind);
  const bool outvoted = against > 1 && 2 * against > near + ahead + behind;
  if (stepped) seemed_slow_at_ = steady;
  if (stepped || !in_touch) compared_since_ = steady;
  if (stepped || !in_touch || !outvoted) outvoted_since_ = steady;
  confirmed_ = near > ahead + behind;
  const bool compared = steady - compared_since_ >= comparison_time;
  sure_ = confirmed_ || (compared && (!outvoted || steady - outvoted_since_ >= outvoted_max));
  if (2 * slightly_ahead >= near) seemed_slow_at_ = steady;
  exact_ = steady - std::min(compared_since_, seemed_slow_at_) >= settling_time;
  slow_ = !compared && slightly_ahead > 1 && 2 * slightly_ahead > near;
}

}  // namespace meridian::concentrator
