#pragma once

#include <algorithm>

#include "concentrator/forward/feed.hpp"

namespace meridian::concentrator {

// Chooses when a concentrator looks at its sockets, which in a process it does only when it is woken. A look
// and its batches cost as much as forty frames, and only a slot's last frame is urgent. So it learns by when
// that one has usually come, and looks then. Before that it looks just soon enough for estimators to check
// the bulk of the frames meanwhile, and after that ever less often. See journal/short-path.md.
class Pacer {
 public:
  explicit Pacer(Duration wait) : wait_(wait), usual_(wait) {}

  // A slot was seen to be complete this long after its time. About one in six is to need a further look.
  void note_completion(Duration offset) {
    constexpr Duration step = 40us;
    hits_in_a_row_ = std::exchange(has_missed_, false) ? 0 : std::min(hits_in_a_row_ + 1, 100);
    const Duration change = hits_in_a_row_ == 0 ? 5 * step
                            : offset < usual_   ? (offset - usual_) / 8
                                                : -step * std::max(hits_in_a_row_ - 12, 1);
    usual_ = std::clamp<Duration>(usual_ + change, 0ms, wait_);
  }

  // `slot_time` is that of the first slot that isn't complete.
  [[nodiscard]] Instant next_look(Instant now, Instant slot_time) {
    const Instant usual = slot_time + usual_;
    has_missed_ = now >= usual;
    if (has_missed_)
      return std::min(now + std::clamp(now - usual, retry_least, retry_most), slot_time + wait_);
    const Duration to_bulk = usual - bulk_lead - now - slack;
    return to_bulk <= 0us ? usual : usual - bulk_lead - to_bulk / gap_max * gap_max;
  }

  // For a look that has not completed a slot.
  [[nodiscard]] Flush flush_at(Instant now, Instant slot_time) {
    const Duration left = slot_time + usual_ - now;
    // Looks for other reasons add no batches, and nor does lateness.
    const Duration off_plan = (left - bulk_lead + late_look_max) % gap_max - late_look_max;
    const bool is_due = left <= 0us || (left >= bulk_lead - late_look_max && off_plan <= slack);
    if (!is_due || std::chrono::abs(now - flushed_at_) < bulk_lead + slack) return Flush::none;
    flushed_at_ = now;
    return left <= 0us ? Flush::all : Flush::many;
  }

  // Whether work that can wait should be done at this look. None is done while a slot's last frames come,
  // unless that is nearly always.
  [[nodiscard]] bool is_lull(Instant now, Instant slot_time, bool completed) {
    const bool early = !completed && now < slot_time + usual_ - slack;
    if (!early && std::chrono::abs(now - lull_at_) < lull_gap_max + (completed ? bulk_lead : 0us))
      return false;
    lull_at_ = now;
    return true;
  }

  static constexpr Duration gap_max = 11ms;  // With the lead, it covers a slot at 60 a second.

 private:
  static constexpr Duration bulk_lead = 6ms;
  static constexpr Duration slack = 1500us;  // A look for another reason stands for one that is so near.
  static constexpr Duration late_look_max = 4ms;
  static constexpr Duration retry_least = 600us, retry_most = 3ms;
  static constexpr Duration lull_gap_max = 15ms;

  Duration wait_;
  Duration usual_;
  bool has_missed_ = false;  // The open slot was incomplete at its usual time.
  int hits_in_a_row_ = 0;
  Instant flushed_at_, lull_at_;
};

}  // namespace meridian::concentrator
