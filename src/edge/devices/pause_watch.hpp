#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "devices/arrival.hpp"

namespace meridian::devices {

// While a reader's process stands still, frames wait in its sockets and at the device. When they are read
// then says little of when they were made, so it mustn't blame the device's clock, nor clear it.
class PauseWatch {
 public:
  // Less than it takes to make a prompt frame late.
  static constexpr Duration pause_least = 130ms;

  struct Frame {
    Instant stamp;
    Duration at{};
  };

  explicit PauseWatch(Duration now, Duration least = pause_least) : least_(least), ran_at_(now) {}

  // More often than the least pause, and before each `date`.
  void note_running(Duration now) {
    const Duration before = std::exchange(ran_at_, now);
    if (now - before < least_) return;
    if (before > backlog_until_) {
      began_ = before;
      backlog_spans_ = 0us;
    }
    if (now - before >= long_pause) long_one_ended_ = now;
    // A sender that TCP has made wait tries again within as long once more.
    backlog_until_ = std::max(backlog_until_, now + std::min(2 * (now - before), backlog_time_max));
  }

  // Whether a pause has just ended that is long enough to be taken for the device's silence.
  [[nodiscard]] bool has_just_ended(Duration now) const { return now - long_one_ended_ < long_pause; }
  // How long a frame that was read then may have waited for its reader.
  [[nodiscard]] Duration wait_at(Duration read) const {
    return read > began_ && read < backlog_until_ ? read - began_ : 0us;
  }

  // Gives a frame that may have waited the span in which it was made.
  Arrival date(Arrival arrival, Instant stamp) {
    const Duration step = last_ && arrival.live ? stamp - last_->stamp : 0us;
    if (wait_at(arrival.at) == 0us) {
      if (step > 0us) period_ = period_ > 0us ? std::min(period_, step) : step;
    } else {
      // No later than its stamp's distance from the frame before, unless the clock has stepped back.
      // Held frames go on after the newest, so they are dated back from that.
      if (last_ && (stamp > last_->stamp || (!arrival.live && last_->at + (stamp - last_->stamp) >= began_)))
        arrival.at = std::min(arrival.at, last_->at + (stamp - last_->stamp));
      // And no sooner than the device can have made those before it, whatever its clock has done.
      backlog_spans_ += std::clamp(step, 0us, period_);
      const Duration earliest =
          began_ + (arrival.live ? std::max(backlog_spans_ - on_their_way_max, 0us) : 0us);
      arrival.doubt = std::max(arrival.at - earliest, 0us);
    }
    if (arrival.live) last_ = {stamp, arrival.at};
    return arrival;
  }
  void on_hang_up() { last_.reset(); }
  // For a connection that passes to another process.
  [[nodiscard]] const std::optional<Frame>& last_frame() const { return last_; }
  void go_on_from(const std::optional<Frame>& frame) { last_ = frame; }

 private:
  static constexpr Duration long_pause = 750ms;
  static constexpr Duration backlog_time_max = 5s;  // To read all that has waited.
  static constexpr Duration on_their_way_max = 1s;  // Of frames that were made before a pause began.

  Duration least_;
  Duration ran_at_;
  Duration began_{}, backlog_until_{};  // Of the last pause.
  Duration period_{};                   // The least step between stamps, once there has been one.
  Duration backlog_spans_{};            // At least, by the frames that have been read since that pause.
  Duration long_one_ended_ = -long_pause;
  std::optional<Frame> last_;
};

}  // namespace meridian::devices
