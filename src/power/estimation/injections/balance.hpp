#pragma once

#include "estimation/selection.hpp"
#include "solver/solver.hpp"

namespace meridian::estimation {

struct Solved {
  const solver::Problem& problem;
  const solver::Solution& solution;
  const solver::Solver& solver;  // That made it.
};

// The injection that a solution gives a bus, as InjectionModel has them.
struct Balance {
  struct Part {
    Complex injection_pu;
    Complex allowance_pu;   // For five sigmas, the model's error and a switched shunt.
    double tap_pu = 0;      // The most reactive power that moved taps with no meter could account for.
    BusIndex far_bus = -1;  // If it is one branch's.

    void add(const Part& other, double sign = 1);
  };
  static constexpr std::size_t unmetered_max = 6;  // With more, some choice of them explains anything.

  // What is left passes the test if none or some of the first so many unmetered branches have tripped.
  [[nodiscard]] bool fits_after_trips(const std::function<bool(const Part&)>& fits) const;

  Part sum;
  std::vector<Part> unmetered;
  bool is_whole = true;  // Otherwise unknown flows are left out.
};

inline bool has_unknown_flow(const solver::Solution& solution, const Selection& selection, BranchIndex branch,
                             BusIndex far_bus) {
  return selection.closed(branch) ? solution.variances[far_bus] == solver::absent
                                  : selection.branch(branch) == BranchState::in_doubt;
}

Balance balance_at(const Layout& layout, const Solved& solved, const Selection& selection, double model_error,
                   BusIndex bus);

}  // namespace meridian::estimation
