#pragma once

#include "estimation/layout.hpp"
#include "solver/solver.hpp"

namespace meridian::estimation {

// The solve averages the weak rows of tap changers, as if each had an error of its own. But taps answer to
// the same voltage, and move together. So a bus that only they determine is known no better than through one.
class TapFloors {
 public:
  explicit TapFloors(const Layout& layout) : layout_(layout), sigmas_pu_(layout.bus_count) {}

  // `is_sharp`, by bus: it is determined without the weak rows.
  void find(const solver::Problem& problem, const solver::Solution& solution, solver::FlagsView is_sharp);
  // The least sigma that it may have. It is 0 if readings determine it.
  [[nodiscard]] double sigma_pu(BusIndex bus) const { return sigmas_pu_[bus]; }

 private:
  const Layout& layout_;
  std::vector<double> sigmas_pu_;
};

}  // namespace meridian::estimation
