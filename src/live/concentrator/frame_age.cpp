#include "concentrator/frame_age.hpp"

#include <algorithm>

#include "wire/frame_feed.hpp"
#include "wire/whole_seconds.hpp"

namespace meridian::concentrator {
namespace {

// No device stamps a frame before it has measured it. This allows for our own clock's error.
constexpr Duration early_max = 20ms;
constexpr int drift_divisor = 10'000;  // A free-running crystal errs by up to 100 ppm.
constexpr Duration jitter_max = 250ms;
// In a second. A link that drains or fills changes faster, and a clock that is being slewed slower.
constexpr Duration steady_change_max = 100ms;
constexpr Duration clock_max = std::chrono::years{1000};  // Keeps the arithmetic inside 64 bits.
constexpr Duration age_settling_time = 2s;
constexpr Duration sighting_span = 100ms;
constexpr std::size_t sightings_max = 2048;

StampVerdict judge(Duration delay, const FrameAge& age, Duration in_link) {
  const Duration drift = age.least / drift_divisor;
  const Duration lead = age.least + in_link - drift - delay;
  if (lead > wire::feed_early_max) return StampVerdict::ahead;
  if (lead > early_max) return StampVerdict::slightly_ahead;
  const bool behind = age.most && delay - (*age.most + in_link + drift) > wire::feed_late_max;
  return behind ? StampVerdict::behind : StampVerdict::right;
}

}  // namespace

StampVerdict judge_stamp(Duration delay, const FrameAge& age) {
  const StampVerdict verdict = judge(delay, age, age.in_link);
  const bool rests_on_link = verdict != StampVerdict::right && judge(delay, age, 0us) == StampVerdict::right;
  return rests_on_link ? StampVerdict::in_doubt : verdict;
}

Duration telling_delay(Duration delay, const FrameAge& age, Duration wait) {
  constexpr Duration whole_second_least = 900ms;
  constexpr Duration doubt_max = 24h;  // More is that of a frame from before a boot.
  constexpr Duration stored_delay_max = 0xFFFF * 1ms;
  const Duration own = delay - age.least - age.in_link;
  const bool was_late =
      own - age.least / drift_divisor > std::min(wait + wire::suspect_past_wait, whole_second_least);
  const bool has_age = age.most && *age.most - age.least < doubt_max;
  if (has_age && was_late) return own;
  // With no age, a lost frame that is resent at once may still show its clock.
  if (delay > stored_delay_max || (!has_age && delay < wire::feed_late_max + 500ms)) return delay;
  return std::max<Duration>(delay,
                            wire::past_whole_seconds(static_cast<int>(std::max(delay, 0us) / 1ms)) * 1ms);
}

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
  return {age, age + timing.doubt_ms * 1ms, in_link > jitter_max ? in_link : 0us, true, timing.archive_only};
}

FrameAge AgeGauge::age_of(Duration steady, const wire::LinkFrame& frame) const {
  if (frame.way != wire::FrameWay::resent) return {.most = 0us};
  const auto sighting = std::ranges::lower_bound(ahead_, frame.sequence, {}, &Sighting::through);
  return {.least = sighting == ahead_.end() ? 0us : steady - sighting->last};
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
  const bool goes_on = std::abs(strays_s) < to_seconds(wire::feed_late_max / 2);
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
