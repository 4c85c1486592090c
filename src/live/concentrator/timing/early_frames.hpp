#pragma once

#include <map>

#include "concentrator/station.hpp"

namespace meridian::concentrator {

// Live frames that are stamped a few seconds ahead, of stations that don't tell their frames' ages. They wait
// here until the stores will take them. Left to be resent, they might go to a spare that never saw the
// station's clock, and pass for good there.
class EarlyFrames {
 public:
  struct Frame {
    Origin origin;
    frames::ConfigurationPtr configuration;
    Bytes frame, proof;
    frames::Placement placement;
    Duration read_at{}, doubt{};  // By the steady clock, as in a Reading.

    [[nodiscard]] std::size_t bytes() const { return sizeof(Frame) + frame.size() + proof.size(); }
  };

  // False if it isn't kept.
  bool add(Frame frame, Duration wait) {
    if (wait <= 0us || wait > wait_max || bytes_ >= bytes_max) return false;
    bytes_ += frame.bytes();
    frames_.emplace(frame.read_at + wait, std::move(frame));
    return true;
  }

  std::optional<Frame> take_due(Duration steady) {
    if (frames_.empty() || frames_.begin()->first > steady) return std::nullopt;
    bytes_ -= frames_.begin()->second.bytes();
    return std::move(frames_.extract(frames_.begin()).mapped());
  }

 private:
  static constexpr Duration wait_max = 8s;  // A station turns to its spares after 10 s with no answer.
  static constexpr std::size_t bytes_max = 4 << 20;

  std::multimap<Duration, Frame> frames_;  // By when they are due.
  std::size_t bytes_ = 0;
};

}  // namespace meridian::concentrator
