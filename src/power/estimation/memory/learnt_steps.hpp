#pragma once

#include <vector>

#include "base/codec.hpp"
#include "base/time.hpp"

namespace meridian::estimation {

// What one solver's UsualSteps and RecentMoves have learnt, for another to go on from. It is stored.
struct LearntSteps {
  struct Branch {
    // Its mutual admittance, negated if an end is at another bus than the model's, or 0 if it is out of
    // service. It tells whether a later model or switching state has changed it.
    float conductance_pu = 0, susceptance_pu = 0;
    float ratio_real = 0, ratio_imaginary = 0;
    float variance = 0, scatter = 0, watched_s = 0, unseen_s = 0;
    MERIDIAN_FIELDS(conductance_pu, susceptance_pu, ratio_real, ratio_imaginary, variance, scatter, watched_s,
                    unseen_s)
  };

  struct Bus {
    std::int32_t number = 0;
    float real_pu = 0, imaginary_pu = 0;  // Its usual voltage.
    float watched_s = 0, peak_pu = 0;
    MERIDIAN_FIELDS(number, real_pu, imaginary_pu, watched_s, peak_pu)
  };

  // For a solver whose own last timestamp is `own_time`: they are well ahead of that, and still hold at
  // `now`.
  [[nodiscard]] bool are_worth_adopting(Instant own_time, Instant now) const {
    constexpr Duration lead_min = 2s, age_max = 60s;
    return time >= now - age_max && time <= now + age_max && time - lead_min >= own_time;
  }

  Instant time;  // Of the last timestamp in it.
  std::vector<Branch> branches;
  std::vector<Bus> buses;
  MERIDIAN_FIELDS(time, branches, buses)
};

}  // namespace meridian::estimation
