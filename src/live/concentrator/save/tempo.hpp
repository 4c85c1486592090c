#pragma once

#include <algorithm>

#include "archive/writer/replicator.hpp"
#include "wire/station_link.hpp"

namespace meridian::concentrator {

// How often a concentrator writes to the stores and answers its stations. These messages are most of its
// work and the stores', so it sends no more of them than prompt acknowledgements need, and fewer still when
// the machine is short of processor time, which live frames then get. See journal/overload.md.
class Tempo {
 public:
  // For each live frame: from its arrival until the stores had saved it.
  void note_save(Duration took) {
    ++saves_;
    slow_saves_ += took > stores_tick() + answer_within ? 1 : 0;
    slowest_save_ = std::max(slowest_save_, took);
  }
  [[nodiscard]] Duration slowest_save() const { return slowest_save_; }  // In this receipt interval.

  void end_interval(Duration latest_wake, bool live_frames_late) {
    if (saves_ > 0) slow_share_ += (static_cast<double>(slow_saves_) / saves_ - slow_share_) / 64;
    // Slow stores or slow links alone are no reason: holding receipts back wouldn't relieve them.
    const bool starved = latest_wake > starved_wake && (live_frames_late || slowest_save_ > missed_save);
    starved_share_ += ((starved ? 1 : 0) - starved_share_) / 32;
    sheds_ = starved_share_ > (sheds_ ? 0.1 : 0.5);
    saves_ = slow_saves_ = 0;
    slowest_save_ = {};
  }

  // Twice for each receipt while stores are slow to answer. A frame then has time to go to a stand-in, and
  // still be acknowledged within 100 ms.
  [[nodiscard]] Duration stores_tick() const {
    return wire::link_receipt_interval / (slow_share_ > slow_share_max && !sheds_ ? 2 : 1);
  }

  // Where the stores are short of processor time too, they are slow in turn, and stand-ins only add to it.
  [[nodiscard]] Duration stores_patience() const { return sheds_ ? 300ms : archive::usual_patience; }

  // While it sheds work, a station hears in every third interval: well before it takes the path for silent.
  [[nodiscard]] bool answers(StationId station, std::int64_t interval) const {
    return !sheds_ || (station + interval) % 3 == 0;
  }
  [[nodiscard]] bool sheds() const { return sheds_; }

 private:
  static constexpr Duration answer_within = 30ms;
  static constexpr double slow_share_max = 0.005;
  static constexpr Duration starved_wake = 4ms;
  static constexpr Duration missed_save = 100ms;

  int saves_ = 0, slow_saves_ = 0;
  Duration slowest_save_{};
  double slow_share_ =
      10 * slow_share_max;    // Of the last 3 s or so. Stores must first show that they are prompt.
  double starved_share_ = 0;  // Of the last 1.5 s or so.
  bool sheds_ = false;
};

}  // namespace meridian::concentrator
