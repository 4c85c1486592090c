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
//
// Its loops run over flat tables with no choice in them that a processor can't foresee.
class Weights {
 public:
  // Without a team it all runs on the caller.
  Weights(const Layout& layout, ModelErrors errors, Team* team = nullptr);

  // Takes each branch's flow from the currents in use, and guesses it where there are none.
  void measure_flows(const Selection& selection, std::span<const Complex> values_pu);
  // |I|² of the largest current in use on a branch; negative if there is none.
  [[nodiscard]] double measured_flow(BranchIndex branch) const { return flows_[branch + 1].measured; }

  // Replaces a guess. `share` is that branch's own model error.
  void set_flow(BranchIndex branch, double flow_squared, double share);
  // Multiplies the sigma of a branch whose flow stays a guess.
  void scale_error(BranchIndex branch, double factor) { flows_[branch + 1].variance *= factor * factor; }
  // Leaves a closed branch out, on the ground that it carries no more than this.
  void cut(BranchIndex branch, double flow_squared);

  // With the selection that the flows were measured with.
  void fill(const Selection& selection, std::span<const Complex> values_pu, solver::Problem& problem);

 private:
  // A branch's slot is its index plus one. Slot 0 is for voltage channels, and has no error.
  struct Flow {
    double measured = -1;
    double variance = 0;  // Of the current that the model gives it.
  };
  struct Sensor {
    double variance_fixed, variance_relative;
    std::int32_t slot;
  };
  struct Limits {
    float usual_flow, flow_min, tap_variance;
  };
  // One branch at one zero injection. The current into it is sign · values[channel], for either channel.
  struct Leg {
    std::int32_t balance, slot;
    std::array<ChannelIndex, 2> channels;
    std::array<float, 2> signs;  // 0 where there is no channel.
  };
  struct Balance {
    Complex net;  // Of the measured currents.
    double variance = 0;
    int closed_branches = 0;
  };

  [[nodiscard]] double variance_for(std::int32_t slot, double flow_squared, double share) const;
  void fill_channels(const Selection& selection, std::span<const Complex> values_pu, solver::Problem& problem,
                     ChannelIndex begin, ChannelIndex end) const;
  void fill_balances(const Selection& selection, solver::Problem& problem);
  void guess_flows(const Selection& selection, std::span<const Complex> values_pu);

  const Layout& layout_;
  ModelErrors errors_;
  Team* team_;
  Stream<Sensor> sensors_;  // By channel.
  Stream<Limits> limits_;   // By slot.
  Stream<Leg> legs_;
  Stream<double> shunt_variances_;  // By zero injection.

  Stream<Flow> flows_;  // By slot.
  Flags open_;               // By slot.
  Stream<Balance> balances_;
};

// Every row present, and weighted as for the flows in the case. Its values have only the right size.
solver::Problem usual_problem(const Layout& layout, double model_error);

}  // namespace meridian::estimation
