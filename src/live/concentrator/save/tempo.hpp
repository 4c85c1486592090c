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
    slowest_save_ = {};
  }

  // Where the stores are short of processor time too, they are slow in turn, and stand-ins only add to it.
  [[nodiscard]] Duration stores_patience() const { return sheds_ ? 300ms : archive::usual_patience; }

  // While it sheds work, a station hears in every third interval: well before it takes the path for silent.
  [[nodiscard]] bool answers(StationId station, std::int64_t interval) const {
    return !sheds_ || (station + interval) % 3 == 0;
  }
  [[nodiscard]] bool sheds() const { return sheds_; }

 private:
  static constexpr Duration starved_wake = 4ms;
  static constexpr Duration missed_save = 100ms;

  Duration slowest_save_{};
  double starved_share_ = 0;  // Of the last 1.5 s or so.
  bool sheds_ = false;
};

}  // namespace meridian::concentrator
