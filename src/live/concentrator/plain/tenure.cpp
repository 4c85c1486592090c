#include "concentrator/plain/tenure.hpp"

#include <algorithm>
#include <utility>

namespace meridian::concentrator {
namespace {

constexpr int retry_growth = 8;
constexpr Duration retry_max = 24h;
constexpr Duration absence_least = 4s;
constexpr Duration try_time = 60s;  // A try that lasts so long has succeeded.
// When a cut heals, a store may tell of a stand-in before the estimators are heard again.
constexpr Duration patience_least = 2s;
constexpr Duration return_time_max = 5s;  // If it is away for longer, another had the device.
// A rival answers each new connection with one of its own. A device that does that so often in a row by
// itself isn't working.
constexpr int evictions_to_yield = 20, losses_to_yield = 5;
constexpr int either_to_yield_again = 2;
constexpr Duration between_losses_max = 15s;  // Each reader takes 3 s to notice one.

}  // namespace

bool Tenure::Absence::has_just_ended(Duration now) const { return length > 0s && now <= until + try_time; }

void Tenure::Absence::begin(Duration now) {
  length = has_just_ended(now) ? std::min(retry_growth * length, retry_max) : absence_least;
  until = now + length;
  is_on = true;
}

// Two readers of a device that serves only its newest client would evict each other for ever. The first on
// the list never gives way, and of two that yield only the one that was evicted last does. So one reads on.
Tenure::Step Tenure::review(Duration now, const View& view) {
  yielding_.is_on &= !view.hears_estimators && now < yielding_.until;
  giving_way_.is_on &= view.is_read || now < giving_way_.until;
  count_losses(now, view);
  const bool has_a_rival =
      view.evictions >= evictions_to_yield || losses_ >= losses_to_yield ||
      (yielding_.has_just_ended(now) && std::max(view.evictions, losses_) >= either_to_yield_again);
  if (!view.hears_estimators && view.is_read && !view.is_connected && has_a_rival) {
    losses_ = 0;
    yielding_.begin(now);
    return Step::yield;
  }
  if (!view.is_first && !giving_way_.is_on && view.evictions >= 2) {
    giving_way_.begin(now);
    return Step::give_way;
  }
  return must_step_aside(now, view) ? Step::step_aside : Step::none;
}

void Tenure::count_losses(Duration now, const View& view) {
  if (view.hears_estimators || now - lost_at_ > between_losses_max) losses_ = 0;
  if (view.is_connected || !std::exchange(has_had_frames_, false) || !view.is_redirected) return;
  ++losses_;
  lost_at_ = now;
}

// The stand-in may be unable to reach the device, and each try then costs frames. So they get ever rarer.
bool Tenure::must_step_aside(Duration now, const View& view) {
  if (now - in_the_way_at_ > return_time_max) in_the_way_since_.reset();
  if (!view.is_connected || !view.is_in_the_way) return false;
  in_the_way_at_ = now;
  if (!in_the_way_since_) {
    in_the_way_since_ = now;
    patience_ = patience_least;
  }
  if (now - *in_the_way_since_ < patience_) return false;
  in_the_way_since_ = now;
  patience_ = std::min(retry_growth * patience_, retry_max);
  return true;
}

}  // namespace meridian::concentrator
