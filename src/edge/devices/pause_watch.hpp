#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "devices/session.hpp"

namespace meridian::devices {

// While a reader's process stands still, frames wait in its sockets and at the device. When they are read
// then says little of when they were made, so it mustn't blame the device's clock, nor clear it.
class PauseWatch {
 public:
  static constexpr Duration pause_least = 750ms;

  explicit PauseWatch(Duration now) : ran_at_(now) {}

  // More often than `pause_least`, and before each `date`.
  void note_running(Duration now) {
    const Duration before = std::exchange(ran_at_, now);
    if (now - before < pause_least) return;
    if (before > ended_ + backlog_time) began_ = before;
    ended_ = now;
  }

  [[nodiscard]] bool has_just_ended(Duration now) const { return now - ended_ < pause_least; }

  // Gives a frame that may have waited the span in which it was made.
  Arrival date(Arrival arrival, Instant stamp) {
    if (arrival.at > began_ && arrival.at < ended_ + backlog_time) {
      // No later than its stamp's distance from the frame before, unless the clock has stepped back.
      if (last_ && stamp > last_->stamp)
        arrival.at = std::min(arrival.at, last_->at + (stamp - last_->stamp));
      arrival.doubt = std::max(arrival.at - began_, 0us);
    }
    if (arrival.live) last_ = {stamp, arrival.at};
    return arrival;
  }
  void on_hang_up() { last_.reset(); }

 private:
  static constexpr Duration backlog_time = 5s;  // To read all that has waited.

  struct Frame {
    Instant stamp;
    Duration at{};
  };

  Duration ran_at_;
  Duration began_{}, ended_ = -backlog_time;  // The last pause.
  std::optional<Frame> last_;
};

}  // namespace meridian::devices
