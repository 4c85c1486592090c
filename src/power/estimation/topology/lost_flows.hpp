#pragma once

#include <set>

#include "base/time.hpp"
#include "estimation/injections/balance.hpp"
#include "estimation/screening/intake.hpp"
#include "estimation/selection.hpp"
#include "estimation/topology/branch_verdict.hpp"
#include "estimation/topology/flow_memories.hpp"
#include "estimation/topology/trip_diagnosis.hpp"
#include "solver/solver.hpp"

namespace meridian::estimation {

// Finds the trips that no breaker bit reports and no residual shows.
//
// A branch that reads like an open one could be closed and idle, and where nothing else sees its far bus,
// both fit the readings. But a flow doesn't fall to just nothing by chance. So this remembers which branches
// carried one. Until it has read them, it goes by those that are well loaded in the case.
class LostFlows {
 public:
  // `spurs` are spur_widths().
  LostFlows(const Layout& layout, std::span<const std::int32_t> spurs);

  // Before `remember`, with the readings as delivered. `opened` is Remembered's.
  void find(Instant time, const Intake& intake, const Selection& delivered,
            std::span<const BranchIndex> opened, Team& team);
  // Only for a timestamp later than all before it. It may run beside `blame`. A flow that the tests
  // have left out is not learnt, or its end would pass for a trip.
  void remember(Instant time, const Intake& intake, const Selection& delivered, const Selection& tested);
  // Opens, doubts or flags what `find` found, as far as the buses that it cuts off let one tell.
  void blame(std::span<const Complex> values_pu, Selection& selection);
  // After `blame`: what is known of how this branch came to read like an open one.
  [[nodiscard]] Fall fall_of(BranchIndex branch) const;
  // After `blame`: those that carry nothing though the case loads them well, with no other sign of a trip.
  // They stay closed, so that the buses behind them keep a contested value.
  [[nodiscard]] const std::vector<BranchIndex>& idle_today() const { return idle_today_; }
  // After the solve: puts in doubt the branches that were excused although a voltage or zero injection at one
  // end doesn't fit. Solve again if that changes the selection.
  void doubt_beside_misfits(const Solved& solved, Selection& selection) const;
  void take_over_from(const LostFlows& other);

 private:
  [[nodiscard]] FlowMemories::Seen classify(ChannelIndex small, std::span<const Complex> values_pu,
                                            const Selection& delivered) const;
  [[nodiscard]] BranchState outcome_for(BranchIndex branch, const TripDiagnosis& diagnosis,
                                        std::span<const Complex> values_pu) const;
  [[nodiscard]] bool is_at_dead_bus(ChannelIndex channel, std::span<const Complex> values_pu,
                                    const Selection& delivered) const;
  [[nodiscard]] bool is_stepping(ChannelIndex channel, std::span<const Complex> values_pu,
                                 const Selection& delivered) const;
  [[nodiscard]] bool is_incidental(ChannelIndex channel, std::span<const Complex> values_pu,
                                   const Selection& delivered) const;

  const Layout& layout_;
  std::vector<ChannelIndex> spur_feeds_;  // The currents that enter a spur.
  FlowMemories flows_;
  Instant last_ = Instant::min();
  // These five are in increasing order.
  std::vector<BranchIndex> lost_;
  std::vector<BranchIndex> presumed_;  // Those of lost_ that weren't seen to fall, but used to carry a flow,
  std::vector<BranchIndex> hearsay_;   // or that only other estimates have shown open,
  std::vector<BranchIndex> slight_;    // or that are either those or slight,
  std::vector<BranchIndex> fallen_;    // or whose flow this solver or another saw go.
  std::vector<ChannelIndex> incidental_;
  std::vector<ChannelIndex> stepping_;
  std::vector<BranchIndex> idle_today_;
  std::vector<BranchIndex> cutting_off_;  // Opened by the last `blame`, with no sign of life beyond.
};

}  // namespace meridian::estimation
