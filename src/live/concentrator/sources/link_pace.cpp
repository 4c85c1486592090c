#include "concentrator/sources/link_pace.hpp"

#include <algorithm>
#include <utility>

#include "wire/station_link.hpp"

namespace meridian::concentrator {
namespace {

constexpr double pace_least = 2;  // A credit of one isn't taken as the answer to a wish.
// Frames may be late whatever backfill does, so the pace never falls below this share of the best that the
// link has carried. Two paths then take half of it.
constexpr double share_least = 0.25;
constexpr double fall = 0.7, growth = 1.04;
constexpr double intervals_on_their_way = 2;  // So much is queued before a link shows that it is thin.
constexpr Duration slack_least = 20ms;
constexpr Duration silence_max = 3s;     // Then the station has no live frames to send.
constexpr Duration delay_creep = 100us;  // In an interval, in case the route has become longer.

}  // namespace

void LinkPace::note_live(Duration delay, Duration period) {
  next_delay_ = delay - period;
  least_delay_ = std::min(least_delay_.value_or(delay), delay);
  latest_ = std::max(latest_.value_or(delay), delay);
}

void LinkPace::begin_interval(Duration wait, bool judges) {
  const int arrived = std::exchange(arrived_, 0);
  std::optional<Duration> latest = std::exchange(latest_, std::nullopt);
  carried_ += (arrived - carried_) / 16;
  most_carried_ = std::max(most_carried_, carried_);
  // A station needn't use its credit.
  on_their_way_ = arrived > 0 ? std::max(on_their_way_ - arrived, 0.0) : on_their_way_ * 7 / 8;
  if (!least_delay_) return;
  *least_delay_ += delay_creep;
  // A frame that is still behind the backfill, which has come instead.
  if (!latest) next_delay_ += wire::link_receipt_interval;
  if (!latest && arrived > 0 && next_delay_ - *least_delay_ < silence_max) latest = next_delay_;
  if (!latest || carried_ < 0.5) return;
  const bool late = *latest - *least_delay_ > std::max((wait - *least_delay_) / 2, slack_least);
  if (late && !judges) return;
  pace_ = std::min<double>(
      std::max({pace_ * (late ? fall : growth), share_least * most_carried_, pace_least}), credit_max);
}

int LinkPace::credit_allowed() const {
  const double allowed = std::min(pace_, intervals_on_their_way * pace_ - on_their_way_);
  return allowed >= pace_least ? static_cast<int>(allowed) : 0;
}

}  // namespace meridian::concentrator
