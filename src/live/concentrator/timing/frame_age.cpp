#include "concentrator/timing/frame_age.hpp"

#include <algorithm>

#include "wire/frame_feed.hpp"

namespace meridian::concentrator {
namespace {

// In a second. A link that drains or fills changes faster, and a clock that is being slewed slower.
constexpr Duration steady_change_max = 100ms;
constexpr Duration clock_max = std::chrono::years{1000};  // Keeps the arithmetic inside 64 bits.
constexpr Duration age_settling_time = 2s;
constexpr Duration sighting_span = 100ms;
constexpr std::size_t sightings_max = 2048;

}  // namespace

void AgeGauge::note_clock(Duration steady, Duration stations_clock) {
  if (stations_clock < -clock_max || stations_clock > clock_max)
    throw Malformed("a station's steady clock is out of range");
  const Duration gap = steady - stations_clock;
  // Only time that has passed on both clocks counts, so a stall and the burst that ends it are a moment.
  if (usual_gap_)
    traffic_ += std::max(std::min(steady - last_steady_, stations_clock - last_stations_clock_), 0us);
  last_steady_ = steady;
  last_stations_clock_ = stations_clock;
  usual_gap_ = std::min(usual_gap_.value_or(gap), gap);
  least_gap_ = std::min(least_gap_, gap);
  if (traffic_ < 1s) return;
  if (least_before_ && std::chrono::abs(least_gap_ - *least_before_) <= steady_change_max)
    usual_gap_ = least_gap_;
  least_before_ = std::exchange(least_gap_, Duration::max());
  traffic_ = {};
}

FrameAge AgeGauge::age_of(Duration steady, const wire::LinkTiming& timing) {
  note_clock(steady, timing.sent);
  const Duration in_link = steady - timing.sent - *usual_gap_;
  const Duration age = timing.age_ms * 1ms;
  const bool has_stalled = in_link > jitter_max;
  return {.least = age,
          .most = age + timing.doubt_ms * 1ms + (has_stalled ? 0us : std::max(in_link, 0us)),
          .in_link = has_stalled ? in_link : 0us,
          .told = true,
          .archive_only = timing.archive_only,
          .by_proven_time =
              timing.doubt_ms == wire::link_age_by_time_of_day ? std::optional(false) : std::nullopt,
          .is_unchecked = timing.doubt_ms == wire::link_age_unchecked};
}

FrameAge AgeGauge::age_of(Duration steady, const wire::LinkFrame& frame) const {
  if (frame.way != wire::FrameWay::resent) return {.most = 0us};
  const auto sighting = std::ranges::lower_bound(ahead_, frame.sequence, {}, &Sighting::through);
  return {.least = sighting == ahead_.end() ? 0us : steady - sighting->last, .is_unchecked = true};
}

bool AgeGauge::may_be_held_up(Duration steady, wire::Sequence sequence, Instant stamp, Duration period,
                              bool seems_behind) {
  if (!seems_behind) {
    last_right_ = {sequence, stamp};
    return false;
  }
  if (!last_right_) return false;
  if (std::chrono::abs((stamp - settled_stamp_) - (steady - settled_at_)) > jitter_max) {
    settled_stamp_ = stamp;
    settled_at_ = steady;
  }
  // A datagram may have overtaken it, so it may be the earlier of the two.
  const auto frames_on = static_cast<double>(static_cast<std::int64_t>(sequence - last_right_->sequence));
  const double strays_s = to_seconds(stamp - last_right_->stamp) - frames_on * to_seconds(period);
  // A stamp that has gone further shows only that the device was silent, which it may be for any time.
  const bool goes_on = strays_s > -to_seconds(wire::feed_late_max / 2);
  if (!goes_on || steady - settled_at_ > age_settling_time) last_right_.reset();
  return last_right_.has_value();
}

void AgeGauge::note_ahead(Duration steady, wire::Sequence sequence) {
  if (!ahead_.empty() && sequence <= ahead_.back().through) return;
  if (ahead_.size() == sightings_max) ahead_.erase(ahead_.begin());
  if (ahead_.empty() || steady - ahead_.back().first > sighting_span) ahead_.push_back({.first = steady});
  ahead_.back().through = sequence;
  ahead_.back().last = steady;
}

}  // namespace meridian::concentrator
