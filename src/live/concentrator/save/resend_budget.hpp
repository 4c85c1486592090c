#pragma once

#include "concentrator/forward/watermark.hpp"
#include "wire/pressure.hpp"

namespace meridian::concentrator {

// How many frames stations may resend in each receipt interval, and which stations.
//
// Backfill gets only spare capacity: the budget grows slowly while live frames are prompt, and falls fast
// when they lag. A fixed budget turns a moment's overload into a lasting one. But a spool has a frame's only
// copy, so there is a floor, and a higher one for a spool that is over half full.
//
// It goes to a few stations at a time. A store must unpack and rewrite a block of 512 frames to add one, so
// an equal trickle from all would cost it a hundred times as much. Turns are fair in the long run, and a
// short gap doesn't wait for long ones.
class ResendBudget {
 public:
  struct Load {
    bool live_frames_late = false;  // Most were, as when resending saturates the links that they come over.
    Duration slowest_live_save{};
    Duration latest_wake{};
    std::size_t backfill_waiting = 0;  // Frames that are here, and not yet sent to the stores.
    bool spool_wants_credit = false;
    bool is_spool_pressed = false;  // It is over half full.
    wire::Pressure pressure{};
    bool awaits_stores = false;
  };

  ResendBudget(SlotRate rate, Duration wait)
      : wait_(wait),
        frames_per_interval_(std::max(static_cast<int>(rate.slots_in(wire::link_receipt_interval)), 1)) {}

  void note_wanted(StationLink& link, int frames) const;
  // Sets the `credit` of each link for its next receipt.
  void begin_interval(const Load& load, const Stations& stations, bool saving);

  // The share of this interval that goes to plain devices.
  [[nodiscard]] int spool_credit() const { return spool_credit_; }
  // In frames a second. It leaves room for repeats, and for live frames that have waited here for the stores.
  [[nodiscard]] double pace_of_writes() const {
    return std::max(1.5 * budget_, 0.5 * live_frames_) / to_seconds(wire::link_receipt_interval);
  }

 private:
  static constexpr int budget_min = 25;

  Duration wait_;
  int frames_per_interval_;  // Of one station.
  int live_frames_ = 0;      // Of all, in an interval.
  int budget_ = budget_min;
  int spool_credit_ = 0;
  Duration usual_save_{}, last_save_{};
  double served_ =
      0;  // Frames that a station would have had by now, had it always waited and shared equally.
  std::vector<Station*> waiting_;  // Reused.
  std::size_t intervals_ = 0;
};

}  // namespace meridian::concentrator
