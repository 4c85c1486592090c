#pragma once

#include <vector>

#include "base/codec.hpp"
#include "base/time.hpp"

namespace meridian::estimation {

// What one solver's UsualSteps has learnt, for another to go on from. It is stored.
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

  Instant time;  // Of the last timestamp in it.
  std::vector<Branch> branches;
  MERIDIAN_FIELDS(time, branches)
};

}  // namespace meridian::estimation
