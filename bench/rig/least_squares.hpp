#pragma once

// Weighted least squares as docs/reference/estimation.md describes it. It shares no code with
// the product's solver or weights, so that it can check them.

#include <memory>
#include <span>

#include "grid/model.hpp"

namespace meridian::bench {

// What a solve rests on.
struct Basis {
  std::vector<bool> channels;
  std::vector<bool> zero_injections;  // By bus.
  std::vector<bool> closed;           // By branch.
  bool controls_move = true;          // If not, taps and shunts are as the model has them.
};

class LeastSquares {
 public:
  // `values_pu` goes by channel. The model must outlive this. It takes about 15 ms for 1,000 buses.
  LeastSquares(const grid::Model& model, const Basis& basis, std::span<const Complex> values_pu);
  ~LeastSquares();

  [[nodiscard]] Complex voltage_pu(grid::BusIndex bus) const;
  // Each takes one more substitution. What the basis doesn't determine gets a very large sigma.
  [[nodiscard]] double voltage_sigma_pu(grid::BusIndex bus) const;
  [[nodiscard]] double current_sigma_pu(grid::BranchIndex branch) const;

 private:
  class Equations;
  std::unique_ptr<Equations> equations_;
};

}  // namespace meridian::bench
