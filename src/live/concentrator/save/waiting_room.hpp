#pragma once

#include <deque>

#include "archive/deadline.hpp"
#include "concentrator/station.hpp"

namespace meridian::concentrator {

// Gives a live frame whose stores were away a second chance. Left to be resent, it would queue behind the
// whole backlog, so an outage of a second would delay its acknowledgement for half a minute. Older frames
// cost the stores far less when they come again station by station.
//
// All wait equally long, so they leave at the rate that they came. Sent at once, they would hold up the live
// frames behind them.
class WaitingRoom {
 public:
  static constexpr Duration wait = 1200ms;  // By then no store has sealed the frame's window.

  struct Frame {
    Origin origin;
    archive::Deadline until;
    SharedBytes configuration;
    Bytes record;
  };

  [[nodiscard]] std::size_t bytes() const { return bytes_; }

  void add(Instant now, Origin origin, const SharedBytes& configuration, const wire::FrameRecord& record) {
    Frame& frame = frames_.emplace_back(Frame{origin, {now, wait}, configuration});
    wire::append(frame.record, record);
    bytes_ += sizeof(Frame) + frame.record.size();
  }

  std::optional<Frame> take_due(Instant now) {
    if (frames_.empty() || !frames_.front().until.passed(now)) return std::nullopt;
    Frame frame = std::move(frames_.front());
    frames_.pop_front();
    bytes_ -= sizeof(Frame) + frame.record.size();
    return frame;
  }

 private:
  std::deque<Frame> frames_;
  std::size_t bytes_ = 0;
};

}  // namespace meridian::concentrator
