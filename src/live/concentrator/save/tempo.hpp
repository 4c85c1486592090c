#pragma once

#include <algorithm>

#include "archive/writer/replicator.hpp"
#include "wire/pressure.hpp"
#include "wire/station_link.hpp"

namespace meridian::concentrator {

// How often a concentrator writes to the stores and answers its stations. These messages are most of its
// work and the stores', so it sends no more of them than prompt acknowledgements need, and fewer still when
// the machine is short of processor time, which live frames then get. See journal/overload.md.
class Tempo {
 public:
  static constexpr Duration stores_tick = wire::link_receipt_interval;

  // For each live frame: from its arrival until the stores had saved it.
  void note_save(Duration took) { slowest_save_ = std::max(slowest_save_, took); }
  [[nodiscard]] Duration slowest_save() const { return slowest_save_; }  // In this receipt interval.

  void end_interval(Duration latest_wake, bool live_frames_late, wire::Pressure pressure) {
    // Slow stores or slow links alone are no reason: holding receipts back wouldn't relieve them.
    // Stations leave a path that alone is slow, so all that feed an overloaded cell shed together.
    const bool starved = pressure == wire::Pressure::shedding ||
                         (latest_wake > starved_wake && (live_frames_late || slowest_save_ > missed_save));
    starved_share_ += ((starved ? 1 : 0) - starved_share_) / 32;
    sheds_ = starved_share_ > (sheds_ ? 0.1 : 0.5);
    intervals_overloaded_ =
        pressure == wire::Pressure::shedding ? overload_intervals : std::max(intervals_overloaded_ - 1, 0);
    intervals_behind_ = slowest_save_ > overdue_save ? behind_intervals : std::max(intervals_behind_ - 1, 0);
    slowest_save_ = {};
  }

  // Stations are told so before they notice it. Otherwise each would take its idle spare for a better path,
  // and a fleet whose stores are slow would keep moving between concentrators.
  [[nodiscard]] bool is_behind_with_saving() const { return intervals_behind_ > 0; }

  // Where the stores are short of processor time too, they are slow in turn, and stand-ins only add to it.
  [[nodiscard]] Duration stores_patience() const { return sheds() ? 300ms : archive::usual_patience; }

  // While it sheds work, a station hears in every third interval: well before it takes the path for silent.
  [[nodiscard]] bool answers(StationId station, std::int64_t interval) const {
    return !sheds() || (station + interval) % 3 == 0;
  }
  [[nodiscard]] bool sheds() const { return sheds_ || is_cell_overloaded(); }
  // Timestamps are being given up, or were just now. The work that this saves would bring that back at once.
  [[nodiscard]] bool is_cell_overloaded() const { return intervals_overloaded_ > 0; }

 private:
  static constexpr Duration starved_wake = 4ms;
  static constexpr Duration missed_save = 100ms;
  static constexpr Duration overdue_save = 1s;
  static constexpr int behind_intervals = 1s / wire::link_receipt_interval;
  static constexpr int overload_intervals = 800ms / wire::link_receipt_interval;

  Duration slowest_save_{};
  double starved_share_ = 0;  // Of the last 1.5 s or so.
  bool sheds_ = false;
  int intervals_behind_ = 0;
  int intervals_overloaded_ = 0;
};

}  // namespace meridian::concentrator
