#include "concentrator/plain/tenure.hpp"

#include <algorithm>
#include <utility>

namespace meridian::concentrator {
namespace {

constexpr int retry_growth = 8;
constexpr Duration retry_max = 24h;
constexpr Duration give_way_least = 4s;
// A try by one that is cut off costs a working reader some frames, and helps only if that has died.
constexpr Duration yield_least = 5min;
constexpr Duration try_time = 60s;  // A try that lasts so long has succeeded.
// By then the estimators have asked for a stand-in, and that is dialling.
constexpr Duration patience_least = 2s;
constexpr Duration return_time_max = 5s;  // If it is away for longer, another had the device.
// More than it takes those further down the list to give way, so that not all do when all are cut off.
constexpr int evictions_to_yield = 5;
constexpr Duration between_losses_max = 15s;  // Each reader takes 3 s to notice one.

}  // namespace

void Tenure::Absence::begin(Duration now, Duration least) {
  if (!is_on && now > until + try_time) length = {};
  length = std::clamp(retry_growth * length, least, retry_max);
  until = now + length;
  is_on = true;
}

Tenure::Step Tenure::review(Duration now, const View& view) {
  yielding_.is_on &= view.is_cut_off && now < yielding_.until;
  giving_way_.is_on &= view.is_read || now < giving_way_.until;
  count_losses(now, view);
  // It may have been banned or replaced, and would never be told.
  if (view.is_cut_off && view.is_read && std::max(view.evictions, losses_) >= evictions_to_yield) {
    losses_ = 0;
    yielding_.begin(now, yield_least);
    return Step::yield;
  }
  // Two readers of a device that serves only its newest client would evict each other for ever. The first on
  // the list never gives way, so one always reads it.
  if (!view.is_first && view.evictions >= (giving_way_.is_on ? 1 : 2)) {
    giving_way_.begin(now, give_way_least);
    return Step::give_way;
  }
  return must_step_aside(now, view) ? Step::step_aside : Step::none;
}

void Tenure::count_losses(Duration now, const View& view) {
  if (!view.is_cut_off || now - lost_at_ > between_losses_max) losses_ = 0;
  if (view.is_connected || !std::exchange(has_had_frames_, false) || !view.is_redirected) return;
  ++losses_;
  lost_at_ = now;
}

// Stores that are away are no reason. The estimators ask for no stand-in while they get the frames, and the
// spool keeps those, so hanging up could only lose some. Nor are estimators that no stand-in reaches either.
bool Tenure::must_step_aside(Duration now, const View& view) {
  if (view.reaches_estimators || !view.is_only_path || now - connected_at_ > return_time_max)
    useless_since_.reset();
  if (!view.is_connected) return false;
  connected_at_ = now;
  if (!useless_since_) {
    useless_since_ = now;
    patience_ = patience_least;
  }
  if (now - *useless_since_ < patience_ || !view.may_be_awaited) return false;
  useless_since_ = now;
  patience_ = std::min(retry_growth * patience_, retry_max);
  return true;
}

}  // namespace meridian::concentrator
