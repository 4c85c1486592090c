#pragma once

#include <deque>

#include "concentrator/rival_checker.hpp"
#include "concentrator/waiting_log.hpp"

namespace meridian::concentrator {

// What is known of a frame on its way to the stores.
struct Held {
  Origin origin;
  std::optional<Instant> live_since;
  // How far ahead its stamp was when it was made, if it is marked for that and is still filed by its stamp.
  std::optional<Duration> lead;
  std::optional<Duration> first_refused;  // On the steady clock.
  WaitingLog::Page page;
  std::optional<Duration> read_at;  // On the steady clock, roughly, if it is a plain device's and on no disk.
};

// Frames that the stores or their backlog wouldn't take, and that no resend would save.
class SecondTries {
 public:
  struct Frame {
    Held held;
    SharedBytes configuration;
    Bytes record;
    Duration due{};
  };

  [[nodiscard]] std::size_t bytes() const { return bytes_; }

  // False, and nothing kept, if there is no room.
  bool add(Duration steady, const Held& held, const SharedBytes& configuration,
           const wire::FrameRecord& record) {
    if (bytes_ >= bytes_max) return false;
    Frame& frame = frames_.emplace_back(Frame{held, configuration, {}, steady + wait});
    wire::append(frame.record, record);
    bytes_ += sizeof(Frame) + frame.record.size();
    return true;
  }

  // Oldest first, until one isn't taken.
  template <class Take>
  void offer_due(Duration steady, const Take& take) {
    for (int count = 0; count < at_once_max && !frames_.empty() && frames_.front().due <= steady; ++count) {
      if (!take(frames_.front())) return;
      bytes_ -= sizeof(Frame) + frames_.front().record.size();
      frames_.pop_front();
    }
  }

 private:
  static constexpr Duration wait = 500ms;
  static constexpr std::size_t bytes_max = 16 << 20;  // Half the backlog, so that others' frames have room.
  static constexpr int at_once_max = 2000;            // So that live frames wait a millisecond at most.

  std::deque<Frame> frames_;
  std::size_t bytes_ = 0;
};

}  // namespace meridian::concentrator
