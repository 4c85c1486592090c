#pragma once

#include "estimation/selection.hpp"
#include "solver/solver.hpp"

namespace meridian::estimation {

// How far the model may be from the real network, as sigmas.
struct ModelErrors {
  double flow = 0;   // Share of each branch's flow.
  double tap = 0;    // Of each fixed ratio.
  double shunt = 0;  // Share of each bus's shunt.
};

// Turns a selection into a least-squares problem, whose variances include the model's error. The result
// depends only on the selection and on the values of the rows that it uses.
class Weights {
 public:
  // Without a team it all runs on the caller.
  Weights(const Layout& layout, ModelErrors errors, Team* team = nullptr);

  // Takes each branch's flow from the currents in use, and guesses it where there are none.
  void measure_flows(const Selection& selection, std::span<const Complex> values_pu);
  // |I|² of the largest current in use on a branch; negative if there is none.
  [[nodiscard]] double measured_flow(BranchIndex branch) const { return flows_[branch + 1].measured; }
  // Not closed in the selection, or cut.
  [[nodiscard]] bool is_open(BranchIndex branch) const { return open_[branch + 1] != 0; }

  // Replaces a guess. `share` is that branch's own model error.
  void set_flow(BranchIndex branch, double flow_squared, double share);
  // Multiplies the sigma of a branch whose flow stays a guess.
  void scale_error(BranchIndex branch, double factor) { flows_[branch + 1].variance *= factor * factor; }
  // One of its ends may be off its bus's voltage, with this variance.
  void loosen(BranchIndex branch, double variance) {
    flows_[branch + 1].variance += variance * layout_.branches[branch].series_squared;
  }
  // Leaves a closed branch out, on the ground that it carries no more than this.
  void cut(BranchIndex branch, double flow_squared);

  // With the selection that the flows were measured with.
  void fill(const Selection& selection, std::span<const Complex> values_pu, solver::Problem& problem) const;

  // After measure_flows and fill alone: does both again for another selection, and marks the rows of
  // `problem` that change. It works only round what differs. False if the problem stays as it was.
  bool update(const Selection& selection, std::span<const Complex> values_pu, solver::Problem& problem,
              Flags& changed);

 private:
  // A branch's slot is its index plus one. Slot 0 is for voltage channels, and has no error. After those,
  // each tap changer has one for what its move adds at its `from` end.
  struct Flow {
    double measured = -1;
    double variance = 0;  // Of the current that the model gives it.
  };
  struct Accuracy {
    double variance_fixed, variance_relative;
  };
  struct Sensor {
    std::int32_t accuracy, slot;
  };
  struct Line {
    float usual_flow, flow_min, tap_variance, tap_sigma;
    std::array<std::int32_t, 2> balances;  // At its ends; one past the last where there is no zero injection.
    std::int32_t tap_slot;                 // 0 unless it is a tap changer.
  };
  // A metered branch at a zero injection. The current into it is sign · values[channel], for either channel.
  struct Leg {
    std::int32_t balance;
    BranchIndex branch;
    std::array<ChannelIndex, 2> channels;
    std::array<float, 2> signs;  // 0 where there is no second channel.
  };
  struct Balance {
    double shunt_variance;
    std::int32_t first_leg, first_slot;  // In legs_ and leg_slots_.
  };

  template <class Task>
  void in_ranges(int size, int grain, const Task& task) const;
  void sum_currents(const Selection& selection, std::span<const Complex> values_pu, int begin, int end);
  void measure_branches(const Selection& selection, std::span<const Complex> values_pu, BranchIndex begin,
                        BranchIndex end);
  void fill_channels(const Selection& selection, std::span<const Complex> values_pu, solver::Problem& problem,
                     ChannelIndex begin, ChannelIndex end) const;
  void fill_balances(const Selection& selection, solver::Problem& problem, int begin, int end) const;

  const Layout& layout_;
  ModelErrors errors_;
  Team* team_;
  std::vector<Accuracy> accuracies_;                       // Most channels share a few.
  Stream<Sensor> sensors_;                                 // By channel.
  Stream<Line> lines_;                                     // By branch.
  Stream<std::pair<ChannelIndex, BranchIndex>> currents_;  // In order of their branches.
  Stream<std::int32_t> first_current_;                     // By branch, and one more.
  Stream<Balance> balances_;                               // By zero injection, and one more.
  Stream<Leg> legs_;
  Stream<std::int32_t> leg_slots_;  // Of all the branches at each.

  Stream<Flow> flows_;         // By slot.
  Flags open_;                 // By slot.
  Flags in_use_, was_in_use_;  // By row.
  Stream<Complex> nets_;       // As balances_: the sum of the measured currents.
};

// Every row present, and weighted as for the flows in the case. Its values have only the right size.
solver::Problem usual_problem(const Layout& layout, double model_error);

}  // namespace meridian::estimation
