#pragma once

// The one place that judges a frame's time. A frame's *lateness* runs from its stamp until it was first read
// from its device. No wait after that counts, whether in a spool, a hold or a socket of a reader that stood
// still.

#include "concentrator/timing/frame_age.hpp"
#include "concentrator/timing/kept_time.hpp"

namespace meridian::concentrator {

// What speaks for the concentrator's own clock. ClockTrust finds that out.
struct OwnClock {
  bool is_confirmed = false;  // Most of its stations agree with it now.
  bool is_sure = false;    // That, or it has been compared with the estimators' and not just been outvoted.
  bool is_proven = false;  // Stations have borne this very time out, here or at the estimators.
  // For a while it has been compared with the estimators', or few stations have been ahead of it.
  bool is_exact = false;
  Duration lead{};         // By how much it has stepped ahead of a time that its stations still keep.
  Duration error{};        // As KeptTime shows it. For frames that aren't far from it.
  int stations = 0;        // That it has just heard,
  Duration shared_lead{};  // and by how much most of those are ahead of it.
};

struct TimeEvidence {
  Duration delay{};  // From the frame's stamp until now.
  FrameAge age;
  Duration usual_lateness{};  // Of its station's live frames. See StationClock.
  bool can_be_resent = false;
  bool may_span_a_leap_second = false;  // Its age would then be a second longer than its delay.
};

// They are added at the ends of June and December.
bool may_have_a_leap_second(Instant from, Instant until);

enum class Route : std::uint8_t {
  estimates,  // And the archive.
  archive,
  by_birth,  // The archive, under the time when it was made, as its stamp is out of any archive's reach.
  wait,      // There is no verdict yet. It is judged afresh when it comes again.
};

struct TimeVerdict {
  Route route{};
  wire::FrameTiming timing;
  Duration lead{};  // How far its stamp was ahead when it was made.
  // These three say only how it looks by our clock, and so are known while it waits.
  bool seems_far = false;
  bool seems_behind = false;
  bool seems_ahead = false;
};

// `wait` is the site's.
TimeVerdict judge_time(const TimeEvidence& frame, const OwnClock& clock, Duration wait);

// No device stamps a frame before it has measured it. This allows for our own clock's error.
constexpr Duration stamp_lead_max = 20ms;
constexpr Duration early_resent_max = 60s;  // A frame further ahead would clog its station's spool.
constexpr Duration stamp_age_max = std::chrono::days{29};  // Stores take nothing older.

// The slot for a frame that goes by its birth. Nothing if no store would take that either.
std::optional<Slot> slot_of_birth(Instant now, SlotRate rate, Slot stamped, Duration lead);

}  // namespace meridian::concentrator
