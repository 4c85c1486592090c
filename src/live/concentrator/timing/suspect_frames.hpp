#pragma once

#include <map>

#include "concentrator/station.hpp"

namespace meridian::concentrator {

// Live frames whose time looks wrong and that can't be saved yet, of stations that don't tell their frames'
// ages. They wait here until the stores will take them, even if their station has left. It may resend them to
// a spare that never saw its clock, where they pass for good. The verdict that is saved from here holds.
class SuspectFrames {
 public:
  struct Frame {
    Origin origin;
    frames::ConfigurationPtr configuration;
    Bytes frame, proof;
    frames::Placement placement;
    Duration read_at{}, doubt{};  // By the steady clock, as in a Reading.

    [[nodiscard]] std::size_t bytes() const { return sizeof(Frame) + frame.size() + proof.size(); }
  };

  // False if it isn't kept. `due` is by the steady clock.
  bool add(Frame frame, Duration due) {
    if (bytes_ >= bytes_max) return false;
    bytes_ += frame.bytes();
    frames_.emplace(due, std::move(frame));
    return true;
  }

  std::optional<Frame> take_due(Duration steady) {
    if (frames_.empty() || frames_.begin()->first > steady) return std::nullopt;
    bytes_ -= frames_.begin()->second.bytes();
    return std::move(frames_.extract(frames_.begin()).mapped());
  }

 private:
  static constexpr std::size_t bytes_max = 4 << 20;

  std::multimap<Duration, Frame> frames_;  // By when they are due.
  std::size_t bytes_ = 0;
};

}  // namespace meridian::concentrator
