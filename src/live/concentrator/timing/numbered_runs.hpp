#pragma once

#include <algorithm>

#include "concentrator/timing/frame_age.hpp"

namespace meridian::concentrator {

// A station numbers its frames as it makes them. So a resent frame that tells no age was stamped by the same
// clock as a live one, if their stamps are as far apart as their numbers. Such frames make a *run*, which a
// step of the clock ends, as does a gap in the frames.
class NumberedRuns {
 public:
  struct Frame {
    wire::Sequence sequence = 0;
    Instant stamp;
    double per_second = 0;
  };

  // One that wasn't `in_time` speaks only until the next, as it also sets its station's usual lateness.
  void note_live(const Frame& frame, bool in_time) {
    latest_ = frame;
    if (!in_time || (!runs_.empty() && are_of_one_run(runs_.back(), frame))) return;
    if (runs_.size() == runs_max) runs_.erase(runs_.begin());
    runs_.push_back(frame);
  }

  // Whether there have been live frames, and it is of a run with none of them.
  [[nodiscard]] bool is_stray(const Frame& frame) const {
    const auto fits = [&](const Frame& live) { return are_of_one_run(live, frame); };
    return latest_ && !fits(*latest_) && std::ranges::none_of(runs_, fits);
  }

 private:
  static constexpr std::size_t runs_max = 16;

  static bool are_of_one_run(const Frame& one, const Frame& other) {
    const auto frames = static_cast<double>(static_cast<std::int64_t>(other.sequence - one.sequence));
    return std::abs(to_seconds(other.stamp - one.stamp) * one.per_second - frames) <=
           to_seconds(jitter_max) * one.per_second;
  }

  std::optional<Frame> latest_;
  std::vector<Frame> runs_;  // The first live frame of each.
};

}  // namespace meridian::concentrator
