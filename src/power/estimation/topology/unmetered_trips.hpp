#pragma once

#include <optional>

#include "base/time.hpp"
#include "estimation/facts/bus_injections.hpp"
#include "estimation/selection.hpp"
#include "solver/solver.hpp"

namespace meridian::estimation {

// Names a branch with no meter that has tripped.
//
// Between two buses with loads such a branch is in no equation, so the estimate stays right and no test
// fails. But the model then has it carry a great flow, which the loads at its two ends would have had to take
// up at once, and to the last megawatt. Without the branch, they are as they were. It is also named if its
// ends are further apart than a closed branch's can be, as when an island slips.
class UnmeteredTrips {
 public:
  explicit UnmeteredTrips(const Layout& layout);

  // Becomes `past` with one more timestamp, which is later than all before it.
  void follow(const UnmeteredTrips& past, Instant time, const solver::Solution& solution,
              const BusInjections& injections, const Selection& selection, Team& team);
  [[nodiscard]] std::vector<BranchIndex> suspects_at(Instant time) const;
  void take_over_from(const UnmeteredTrips& other);

 private:
  // As powers, in which the grid's turning cancels.
  struct Powers {
    std::array<Complex, 2> into_branch, into_others;  // By end.
    double variance = 0;                              // Of into_branch, at most.
  };
  struct Memory {
    BranchIndex branch = 0;
    std::optional<std::array<Complex, 2>> usual_injections;  // By end, if the case is solved.
    Powers lately;
    Instant seen = Instant::min();
    bool tripped = false;
    Instant since;   // When that last changed.
    Complex before;  // The flow until it tripped.
    double step_squared = 0;
    Instant parted_since, parted_until = Instant::min();
    Complex parted_turn;  // Across it, when that was last put off.
  };

  [[nodiscard]] std::optional<Powers> powers_at(BranchIndex branch, const solver::Solution& solution,
                                                const Selection& selection,
                                                const BusInjections& injections) const;
  [[nodiscard]] std::optional<Complex> turn_across(BranchIndex branch,
                                                   const solver::Solution& solution) const;
  static void follow_slip(Memory& memory, Instant time, Complex turn);
  static void update(Memory& memory, Instant time, Powers now);

  const Layout* layout_;
  Stream<Memory> memories_;
  std::vector<std::pair<BranchIndex, Instant>> suspects_;
};

}  // namespace meridian::estimation
