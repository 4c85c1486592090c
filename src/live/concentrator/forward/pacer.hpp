#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace meridian::concentrator {

// Chooses when a concentrator looks at its sockets, which in a process it does only when it is woken. Waking
// up costs as much as ten frames, and only a slot's last frame is urgent. So it learns when that one usually
// comes, looks every millisecond from then on, and before that only often enough for estimators to get the
// earlier frames in time to check their signatures.
//
// Where the last frame often comes several milliseconds later than usual, a slot closes with the unluckiest
// of all concentrators, long after this one's usual time. Fine looks would then buy nothing, and are left
// out.
class Pacer {
 public:
  static constexpr Duration coarse_step = 6500us;

  explicit Pacer(Duration wait) : wait_(wait), usual_(wait) {}

  // A slot was seen to be complete this long after its time. Tracks the median, and drops fast if that is far
  // off.
  void note_completion(Duration offset) {
    const bool overdue = std::min(offset, wait_) > usual_ + unsteady_step + fine_step / 2;
    overdue_share_ += ((overdue ? 1 : 0) - overdue_share_) / 128;
    constexpr Duration step = 100us;
    const Duration change = offset < usual_                   ? (offset - usual_) / 8
                            : offset < usual_ + fine_step / 2 ? -step
                                                              : 2 * step;
    usual_ = std::clamp<Duration>(usual_ + change, 0ms, wait_);
  }

  // `slot_time` is that of the first slot that isn't complete.
  [[nodiscard]] Instant next_look(Instant now, Instant slot_time) const {
    const Instant usual = slot_time + usual_;
    const bool steady = overdue_share_ < overdue_share_max;
    if (now >= usual) return std::min(now + (steady ? fine_step : unsteady_step), slot_time + wait_);
    const Instant last_coarse = usual - last_stretch;
    if (now + fine_step / 2 >= last_coarse)
      return steady ? usual - (usual - now - fine_step / 2) / stretch_step * stretch_step : usual;
    return last_coarse - (last_coarse - now - fine_step / 2) / coarse_step * coarse_step;
  }

  // Whether the frames so far should go now although their slot is not complete.
  [[nodiscard]] bool should_flush(Instant now, Instant slot_time) {
    const Duration step = now >= slot_time + usual_ - last_stretch ? fine_step / 2 : coarse_step - fine_step;
    if (now >= flushed_at_ && now < flushed_at_ + step) return false;
    flushed_at_ = now;
    return true;
  }

  // Whether work that can wait should be done at this look. None is done while a slot's last frames come,
  // unless that is nearly always.
  [[nodiscard]] bool is_lull(Instant now, Instant slot_time, bool completed) {
    const Duration since = std::chrono::abs(now - lull_at_);
    const bool early = now < slot_time + usual_ - last_stretch + fine_step;
    if (since < lull_gap_max + (completed ? coarse_step : 0us) && (completed || !early)) return false;
    lull_at_ = now;
    return true;
  }

 private:
  static constexpr Duration fine_step = 1ms;
  // Estimators begin to solve when they have checked one copy of every frame, which can be sooner than the
  // last copy comes. So in this stretch before the usual end, frames go up at every look.
  static constexpr Duration last_stretch = 4500us;
  static constexpr Duration stretch_step = 1500us;
  static constexpr Duration unsteady_step = 3ms;
  static constexpr double overdue_share_max = 0.1;
  static constexpr Duration lull_gap_max = 15ms;

  Duration wait_;
  Duration usual_;
  double overdue_share_ = 0;  // Of the last 2 s or so of slots.
  Instant flushed_at_, lull_at_;
};

}  // namespace meridian::concentrator
