#pragma once

// A concentrator judges each frame's time once. Its verdict and the frame's delay share the 16 bits of
// FrameRecord::delay_ms, in which they reach the archive:
//
//   up to 0xBFFF      A delay in milliseconds, with no verdict. That says "good" up to `prompt_delay_max`.
//   0xC000 to 0xDFFF  Good, with a delay.
//   0xE000 to 0xFEFF  Late, with a delay.
//   0xFFF8            Unconfirmed, and read before its stamp. Only release 0.6 and later write it.
//   0xFFF9            Presumed, from the upgrade to 0.5. Release 0.4 never wrote it, and reads it as late.
//   0xFFFA to 0xFFFE  The five codes below.
//   0xFFFF            A delay of 65.5 s or more, with nothing against the frame.
//
// Before release 0.4 every value up to 0xFFFC was a plain delay. So the newer codes are written and read only
// for the slots from the site's upgrade on.

#include <algorithm>
#include <optional>

#include "base/time.hpp"

namespace meridian::wire {

enum class TimeQuality : std::uint8_t {
  good,
  late,         // Its link is slow or its clock is behind. Nothing tells which, and it counts as usable.
  unconfirmed,  // Its stamp disagrees with a clock that may be the wrong one.
  wrong,        // Its stamp disagrees with a clock that stations have borne out.
  presumed,     // Nothing speaks for its stamp or against it. It counts as usable.
};

struct FrameTiming {
  TimeQuality quality{};
  std::uint16_t delay_ms = 0;  // A frame whose stamp is disputed has its code here.
  bool is_moved = false;       // No archive takes its stamp, so its slot is that of about when it was made.
  bool is_early = false;       // It was read before the time of its stamp.

  [[nodiscard]] constexpr bool is_disputed() const {
    return quality == TimeQuality::unconfirmed || quality == TimeQuality::wrong;
  }
};

constexpr std::uint16_t delay_of_wrong_clock = 0xFFFE;
constexpr std::uint16_t delay_of_moved_frame = 0xFFFD;
constexpr std::uint16_t delay_of_unconfirmed_time = 0xFFFC;
constexpr std::uint16_t delay_of_unconfirmed_move = 0xFFFB;
constexpr std::uint16_t code_of_early_stamp = 0xFFFA;    // Its delay reads as `delay_of_wrong_clock`.
constexpr std::uint16_t code_of_presumed_time = 0xFFF9;  // And this one's as `delay_past_measure`.
constexpr std::uint16_t code_of_small_lead = 0xFFF8;     // And this one's as `delay_of_unconfirmed_time`.
constexpr std::uint16_t delay_past_measure = 0xFFFF;

// A frame is late if it was read this long after the site's wait.
constexpr Duration late_past_wait = std::chrono::milliseconds{150};

namespace timing_code {

constexpr std::uint16_t prompt_delay_max = late_past_wait / std::chrono::milliseconds{1};
constexpr int first_good = 0xC000, first_late = 0xE000;
constexpr int exact_ms = 4096, step_ms = 16;  // Longer delays are rounded down to steps.

constexpr std::uint16_t with_delay(int first, int delay_ms) {
  return first + (delay_ms < exact_ms ? delay_ms : exact_ms + (delay_ms - exact_ms) / step_ms);
}
constexpr std::uint16_t delay_in(int steps) {
  return std::min<int>(steps < exact_ms ? steps : exact_ms + (steps - exact_ms) * step_ms,
                       delay_past_measure);
}

}  // namespace timing_code

// `is_upgraded` if the frame's slot is from the site's upgrade on. Readers guess an earlier slot's verdict
// from its delay, so a good frame's wait must not show there.
constexpr std::uint16_t code_of(FrameTiming timing, bool is_upgraded) {
  using namespace timing_code;
  if (timing.quality == TimeQuality::presumed) return code_of_presumed_time;
  if (timing.quality == TimeQuality::unconfirmed && is_upgraded)
    return timing.is_moved   ? delay_of_unconfirmed_move
           : timing.is_early ? code_of_small_lead
                             : delay_of_unconfirmed_time;
  if (timing.is_disputed() && timing.is_early && !timing.is_moved && is_upgraded) return code_of_early_stamp;
  if (timing.is_disputed()) return timing.is_moved ? delay_of_moved_frame : delay_of_wrong_clock;
  if (timing.quality == TimeQuality::late)
    return is_upgraded ? with_delay(first_late, timing.delay_ms) : timing.delay_ms;
  if (timing.delay_ms <= prompt_delay_max || timing.delay_ms == delay_past_measure) return timing.delay_ms;
  if (is_upgraded) return with_delay(first_good, timing.delay_ms);
  return timing.delay_ms < exact_ms ? prompt_delay_max : delay_past_measure;
}

// Nothing for a plain delay that isn't prompt, as releases before 0.4 stored.
constexpr std::optional<FrameTiming> verdict_in(std::uint16_t code, bool is_upgraded) {
  using namespace timing_code;
  if (code <= prompt_delay_max || code == delay_past_measure) return {{TimeQuality::good, code}};
  if (code >= delay_of_moved_frame) return {{TimeQuality::wrong, code, code == delay_of_moved_frame}};
  if (code < first_good || !is_upgraded) return std::nullopt;
  if (code >= delay_of_unconfirmed_move)
    return {{TimeQuality::unconfirmed, code, code == delay_of_unconfirmed_move}};
  if (code == code_of_early_stamp) return {{TimeQuality::wrong, delay_of_wrong_clock, false, true}};
  if (code == code_of_presumed_time) return {{TimeQuality::presumed, delay_past_measure}};
  if (code == code_of_small_lead) return {{TimeQuality::unconfirmed, delay_of_unconfirmed_time, false, true}};
  if (code >= first_late) return {{TimeQuality::late, delay_in(code - first_late)}};
  return {{TimeQuality::good, delay_in(code - first_good)}};
}

// For a frame that is on its way, and so was judged by this release.
constexpr FrameTiming timing_in(std::uint16_t code) {
  return verdict_in(code, true).value_or(FrameTiming{TimeQuality::good, code});
}

// Two paths can judge one frame differently. The verdict that comes first here holds, whichever is saved
// first. A path can only add to a frame's lateness, so the earliest reading says most about its clock. A
// frame that waited is good partly by presumption, and gives way to a verdict that its delay can't refute.
enum class Standing : std::int8_t {
  early = -1,
  prompt,  // And every item that has no verdict.
  late,
  waited,
  far_behind,
  waited_long,
  unconfirmed,
  presumed,
  // No verdict, but a store's note that the item's concentrator has filed this frame under an earlier slot.
  // Releases before 0.6 pass it over as the worst verdict.
  filed_earlier,
};

constexpr bool disputes(Standing standing) {
  return standing == Standing::early || standing == Standing::far_behind || standing == Standing::unconfirmed;
}

// Nothing shows that the frame was made in its slot.
constexpr bool leaves_its_place_open(Standing standing) {
  return disputes(standing) || standing >= Standing::presumed;
}

constexpr Standing standing_of(std::uint16_t code) {
  constexpr int prompt_max_ms = 330;  // No site's wait lets a frame be read later than this, and be good.
  constexpr int late_max_ms = 10'000;
  if (code <= prompt_max_ms) return Standing::prompt;  // Nearly every frame.
  const FrameTiming timing = timing_in(code);
  if (timing.quality == TimeQuality::good) {
    if (timing.delay_ms <= prompt_max_ms) return Standing::prompt;
    return timing.delay_ms <= late_max_ms ? Standing::waited : Standing::waited_long;
  }
  if (timing.is_early) return Standing::early;
  if (timing.quality == TimeQuality::wrong) return Standing::far_behind;
  if (timing.quality == TimeQuality::presumed) return Standing::presumed;
  return timing.quality == TimeQuality::late ? Standing::late : Standing::unconfirmed;
}

}  // namespace meridian::wire
