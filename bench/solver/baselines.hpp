#pragma once

#include <memory>
#include <string>

#include "solver/equations.hpp"

namespace meridian::solver::bench {

// Assembles, factors and solves the same normal equations as NormalEquations::solve_roughly, with a library.
// All get their best case: a pattern analysed once, a matrix already in the solver's order, and assembly by
// index lists.
class Baseline {
 public:
  virtual ~Baseline() = default;

  [[nodiscard]] virtual std::string name() const = 0;
  virtual void solve(const NormalEquations::Inputs& inputs, std::span<Complex> voltages_pu) = 0;
};

// No branch may differ from the model.
std::vector<std::unique_ptr<Baseline>> make_baselines(const Rows& rows);

}  // namespace meridian::solver::bench
