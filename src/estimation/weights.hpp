#pragma once

#include "estimation/selection.hpp"
#include "solver/solver.hpp"

namespace meridian::estimation {

// How far the model may be from the real network, as sigmas.
struct ModelErrors {
  double flow = 0;   // Share of each branch's flow.
  double tap = 0;    // Of each transformer's ratio.
  double shunt = 0;  // Share of each bus's shunt.
};

// Turns a selection into a least-squares problem, whose variances include the model's error. The result
// depends only on the selection and on the values of the rows that it uses.
class Weights {
 public:
  Weights(const Layout& layout, ModelErrors errors);

  // Takes each branch's flow from the currents in use, and guesses it where there are none.
  void measure_flows(const Selection& selection, std::span<const Complex> values_pu);
  [[nodiscard]] bool is_measured(BranchIndex branch) const { return measured_[branch] != 0; }
  // Replaces a guess. `share` is that branch's own model error.
  void set_flow(BranchIndex branch, double flow_squared, double share);
  // Multiplies the sigma of a branch whose flow stays a guess.
  void scale_error(BranchIndex branch, double factor) { variances_[branch] *= factor * factor; }
  // Leaves a closed branch out, on the ground that it carries no more than this.
  void cut(BranchIndex branch, double flow_squared);

  void fill(const Selection& selection, std::span<const Complex> values_pu, solver::Problem& problem) const;

 private:
  [[nodiscard]] double variance_for(BranchIndex branch, double flow_squared, double share) const;
  void guess_flows_at(BusIndex bus, const Selection& selection, std::span<const Complex> values_pu);

  const Layout& layout_;
  ModelErrors errors_;
  std::vector<double> variances_;  // By branch: of the current that the model gives it.
  Flags measured_;
  Flags open_;
};

}  // namespace meridian::estimation
