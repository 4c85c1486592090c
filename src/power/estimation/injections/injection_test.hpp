#pragma once

#include "base/team.hpp"
#include "estimation/injections/bend_trace.hpp"

namespace meridian::estimation {

// Tests the injection that a solution gives each bus against the model's limits, and takes out the stations
// behind those that no load or generator could have. It remembers nothing from one call to the next.
//
// Stations that bend their part of the grid together leave no residual. But where the bent part meets a bus
// that they can't move, the branch between seems to carry a flow that has nowhere to go. So a bend shows as
// excesses close together, some of them sources and some sinks.
class InjectionTest {
 public:
  struct Evidence {
    const solver::Problem& problem;
    const solver::Solution& solution;  // One that has passed the tests on residuals.
    const solver::Solver& solver;      // That made it.
    const SignedState& signed_state;
  };

  InjectionTest(const Layout& layout, const InjectionModel& model, double model_error, Team& team);

  // Excludes the unsigned stations that see a bent bus. True if there were any: then solve again. The rest
  // agreed with each other before, so they need no further tests.
  bool exclude_liars(const Evidence& evidence, Selection& selection);
  // After that: the buses that are beyond their limits, with no bend, switching or fault to explain it.
  // Only the first hundred, as they are for an operator to read.
  [[nodiscard]] const std::vector<BusIndex>& named() const { return named_; }
  [[nodiscard]] bool limits_fit() const { return limits_fit_; }
  void append_findings(std::vector<Finding>& findings) const;
  // In place of exclude_liars: names what these do.
  void take_findings(std::span<const Finding> findings);

 private:
  struct Excess {
    BusIndex bus = 0;
    Complex beyond_pu;  // Past the limit and the allowance for error.
    // Its limits aren't firm, or a branch there that nothing measures may be open or have a moved tap.
    bool excusable = false;
    bool like_a_fault = false;
    bool beside_liars = false;
    bool in_bend = false;
  };

  [[nodiscard]] std::optional<Excess> examine(const Evidence& evidence, const Selection& selection,
                                              BusIndex bus) const;
  void find_excesses(const Evidence& evidence, const Selection& selection, int first_row, int last_row);
  [[nodiscard]] bool limits_are_unfit(const solver::Solution& solution) const;
  [[nodiscard]] std::vector<std::int32_t> group_excesses() const;
  std::vector<BusIndex> mark_bends();
  void name_buses();
  void flag_beside_liars(bool traced, Selection& selection) const;
  void blame(std::span<const Bent> verdicts, const solver::Solution& solution, Selection& selection) const;

  const Layout& layout_;
  const InjectionModel& model_;
  double model_error_;
  Team& team_;
  BendFit bend_fit_;
  std::vector<Excess> excesses_;
  std::vector<BusIndex> named_;
  bool limits_fit_ = true;
};

}  // namespace meridian::estimation
