#include "concentrator/timing/verdict.hpp"

#include "wire/frame_feed.hpp"

namespace meridian::concentrator {
namespace {

using wire::TimeQuality;

constexpr int drift_divisor = 10'000;  // A free-running crystal errs by up to 100 ppm.
// More doubt is that of a frame from before its agent's machine booted, whose stamp was near that one's
// clock.
constexpr Duration doubt_in_a_boot_max = 24h;
// After a silence, the other stations' frames take a moment to be counted.
constexpr Duration company_seen_within = 1s;

bool is_off(Duration lateness) { return lateness < -stamp_lead_max || lateness > wire::feed_late_max; }

// Its age leaves a range of lateness open, mostly a narrow one. Within that, its device's clock is taken to
// have been as it is now, or else to have been right.
Duration lateness_of(Duration delay, const FrameAge& age, Duration usual) {
  const Duration drift = age.least / drift_divisor;
  const Duration most = delay - age.in_link - age.least + drift;
  const Duration least = age.most ? delay - age.in_link - *age.most - drift : Duration::min();
  // A frame with an age shows for itself whether it was ahead.
  if (age.most && (usual < 0us || (is_off(usual) && *age.most - age.least > doubt_in_a_boot_max)))
    usual = 0us;
  const Duration nearest = std::clamp(usual, least, most);
  return std::chrono::abs(nearest - usual) <= jitter_max ? nearest : std::clamp(0us, least, most);
}

std::uint16_t in_milliseconds(Duration delay) {
  return static_cast<std::uint16_t>(std::clamp<std::int64_t>(delay / 1ms, 0, wire::delay_past_measure));
}

}  // namespace

bool may_have_a_leap_second(Instant from, Instant until) {
  const auto half_year_of = [](Instant time) {
    const std::chrono::year_month_day date{
        std::chrono::sys_days{std::chrono::floor<std::chrono::days>(time.time_since_epoch())}};
    return std::pair(date.year(), date.month() > std::chrono::June);
  };
  return half_year_of(from) < half_year_of(until);
}

TimeVerdict judge_time(const TimeEvidence& frame, const OwnClock& clock, Duration wait) {
  const FrameAge& age = frame.age;
  Duration delay = frame.delay;
  Duration lateness = lateness_of(delay, age, frame.usual_lateness);
  TimeVerdict verdict{.seems_behind = lateness > wire::feed_late_max};
  const bool is_early = delay < -wire::feed_early_max;  // The stores may not have it yet.

  // The station's steady clock may only have stood still. A resend will show.
  if (is_off(lateness) && !is_off(lateness_of(delay + age.in_link, age, frame.usual_lateness)))
    return {.route = Route::wait};
  verdict.seems_far = is_early || verdict.seems_behind || lateness < -wire::feed_early_max;
  if (verdict.seems_behind && clock.lead > 0us && !is_off(lateness - clock.lead)) {
    delay -= clock.lead;
    lateness -= clock.lead;
  }
  const auto is_late = [&](Duration by) { return by > wait + wire::late_past_wait; };
  // The kept time only ever clears a frame, since it may be the one that errs.
  if (const Duration error = clock.error; error != 0us && (is_off(lateness) || is_late(lateness))) {
    const Duration kept = lateness_of(frame.delay - error, age, frame.usual_lateness - error);
    if (!is_off(kept) && !is_late(kept)) {
      if (is_early) return {.route = Route::wait};
      delay = frame.delay - error;
      lateness = kept;
    }
  }
  bool is_presumed = age.is_unchecked;
  if (frame.may_span_a_leap_second && !is_off(frame.usual_lateness) && !is_off(lateness + 1s) &&
      !is_late(lateness + 1s)) {
    lateness += 1s;
    is_presumed = true;
  }
  // A small lead never shows whose clock errs. If most stations share it, nothing speaks against this one. It
  // may lead them by as much as their links can take.
  const bool has_small_lead = lateness < -stamp_lead_max && lateness >= -wire::feed_early_max;
  const bool is_lead_shared = clock.stations > 1 && clock.shared_lead > clocks_noise &&
                              lateness + clock.shared_lead + wait >= -stamp_lead_max;
  if (has_small_lead && is_lead_shared && !is_early) {
    lateness = 0us;
    is_presumed = true;
  }
  verdict.seems_ahead = lateness < -stamp_lead_max;
  // The estimators keep our clock's time, so they have no use for a frame that is far from it.
  verdict.route = verdict.seems_far ? Route::archive : Route::estimates;

  if (!is_off(lateness)) {
    verdict.timing = {is_late(lateness) ? TimeQuality::late
                      : is_presumed     ? TimeQuality::presumed
                                        : TimeQuality::good,
                      in_milliseconds(is_late(lateness) ? lateness : delay)};
    return verdict;
  }

  const bool is_proven = age.by_proven_time.value_or(clock.is_proven);
  verdict.timing.quality = is_proven && !has_small_lead ? TimeQuality::wrong : TimeQuality::unconfirmed;
  verdict.timing.is_early = verdict.seems_ahead && is_proven;
  verdict.lead = age.most ? age.least + age.in_link - delay : -lateness;
  const bool is_out_of_reach = delay < -early_resent_max || delay > stamp_age_max;
  // This verdict can overrule the other path's, so a concentrator whose clock may be wrong must not give it.
  const bool has_seen_its_company = clock.stations > 0 || delay > company_seen_within;
  const bool may_judge = clock.is_sure && (verdict.seems_far || (clock.is_exact && has_seen_its_company));
  // Its stamp comes within reach as it waits, but an earlier copy may have gone by its birth.
  const bool was_out_of_reach = age.most && !age.by_proven_time && verdict.lead > early_resent_max;
  // While a frame can wait, it waits for the stations' word. After that, one that they gave earlier must do.
  const bool may_move =
      clock.is_confirmed || !frame.can_be_resent || (is_proven && !is_early && !is_out_of_reach);
  verdict.timing.is_moved = may_judge && (is_out_of_reach || was_out_of_reach) && may_move;
  if (verdict.timing.is_moved) {
    verdict.route = Route::by_birth;
  } else if (!may_judge || is_early || is_out_of_reach) {
    verdict.route = Route::wait;
  }
  return verdict;
}

// By whole seconds, so that frames keep their spacing and both paths choose the same slot. A locked clock is
// wrong by whole seconds, and its frames so get their true time.
std::optional<Slot> slot_of_birth(Instant now, SlotRate rate, Slot stamped, Duration lead) {
  constexpr Duration lead_of_own_clock_max = 100ms;
  const Slot slot = stamped - std::chrono::ceil<std::chrono::seconds>(lead - lead_of_own_clock_max).count() *
                                  rate.per_second;
  const Duration delay = now - rate.time_of(slot);
  return delay >= -wire::feed_early_max && delay <= stamp_age_max ? std::optional(slot) : std::nullopt;
}

}  // namespace meridian::concentrator
