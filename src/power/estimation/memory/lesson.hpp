#pragma once

#include <vector>

#include "base/time.hpp"
#include "estimation/readings.hpp"

namespace meridian::estimation {

// The sides need no solve to find their culprits. A bend's can't be held without the flags at its fringe.
constexpr bool is_taught(Reason ground) {
  return ground == Reason::residual || ground == Reason::clock_error ||
         ground == Reason::contradicts_signed || ground == Reason::model_mismatch;
}

// What took a solver further solves to find at one timestamp. Solvers that take the timestamps in turn tell
// each other, or each would have to find it twice by itself before holding it in quarantine. The indices are
// those of one model and structure.
struct Lesson {
  struct Conviction {
    std::int32_t row = 0;  // Never a signed channel.
    Reason ground{};
    MERIDIAN_FIELDS(row, ground)
  };

  Instant time;
  std::vector<Conviction> rows;
  std::vector<grid::BranchIndex> open_branches, doubtful_branches;
  MERIDIAN_FIELDS(time, rows, open_branches, doubtful_branches)

  [[nodiscard]] bool empty() const {
    return rows.empty() && open_branches.empty() && doubtful_branches.empty();
  }
};

}  // namespace meridian::estimation
