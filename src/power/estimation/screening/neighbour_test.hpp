#pragma once

#include "estimation/screening/side_verdicts.hpp"

namespace meridian::estimation {

// Compares what stations say of the buses that they share, before any solve, and takes out those that lose.
//
// A side is judged whole. Removing one large residual after another would instead peel the rim off a
// coordinated forgery and keep its inside.
class NeighbourTest {
 public:
  NeighbourTest(const Layout& layout, Team& team);

  // On signed rows alone: the side with more stations outvotes the other.
  void among_signed(const solver::Problem& problem, Selection& selection);

  // On all rows: a side that contradicts the signed stations' side loses. The quarantined rows are heard, as
  // a liar shows who agrees with it, and are then taken out too, unless the sides that convicted them now
  // acquit them.
  void among_all(const solver::Problem& problem, const UsualSteps& usual, const Culprits& quarantined,
                 Selection& selection);

  // The rest are for after among_all.

  // The voltage that a channel goes with doesn't fit what is round it, though not badly enough to be taken
  // out.
  [[nodiscard]] bool is_misplaced(ChannelIndex channel) const;
  [[nodiscard]] bool is_odd_current(ChannelIndex channel) const;  // Far from its usual.
  // To be blamed first if residuals fail: such a channel, a current that is far from its usual, or a zero
  // injection near a real event.
  [[nodiscard]] bool is_likely_fault(RowIndex row) const;
  // Stations near the bus were found to lie in step.
  [[nodiscard]] bool is_near_plot(BusIndex bus) const { return divided_ && verdicts_.near_plots()[bus] != 0; }
  [[nodiscard]] bool found_a_plot() const {
    return divided_ && std::ranges::count(verdicts_.near_plots(), 1) > 0;
  }
  [[nodiscard]] bool is_trusted(ChannelIndex channel) const {
    return divided_ && sides_.view(channel).exists() && sides_.is_trusted(channel);
  }
  // The rows in quarantine that were left in.
  [[nodiscard]] const std::vector<RowIndex>& acquitted() const { return acquitted_; }
  [[nodiscard]] HeldBends held_bends() const { return held_bends_; }
  // By bus: near a real event.
  [[nodiscard]] const Flags& disturbed() const { return disturbed_; }

 private:
  using Side = SideVerdicts::Side;

  void sort_conflicts(std::span<const ViewPair> conflicts, const solver::Problem& problem,
                      const Selection& selection);
  void mark_disturbed(std::span<const Sides::Jump> jumps, const UsualSteps& usual,
                      const Selection& selection);
  [[nodiscard]] bool only_voltage_is_wrong(ChannelIndex voltage, const solver::Problem& problem,
                                           const Selection& selection) const;
  void take_out_lone_stations(const solver::Problem& problem, Reason reason, bool among_all,
                              Selection& selection) const;
  [[nodiscard]] Flags find_plotters() const;
  void take_out_plotters(const Flags& plotters, Selection& selection) const;
  [[nodiscard]] bool is_acquitted(StationIndex station, const Selection& selection) const;
  void take_out_quarantined(const Culprits& quarantined, Selection& selection);
  [[nodiscard]] HeldBends judge_held_bends(const Culprits& quarantined) const;
  void flag_sides(Selection& selection) const;
  [[nodiscard]] std::vector<Stations> list_opponents() const;
  void name_accusers(std::span<const Stations> opponents, Selection& selection) const;
  void blame_taps(Selection& selection) const;
  void blame_branches(const solver::Problem& problem, Selection& selection) const;
  void blame_currents(Selection& selection) const;

  [[nodiscard]] StationIndex station_of(ChannelIndex channel) const {
    return layout_.meters[channel].station;
  }

  const Layout& layout_;
  Team& team_;
  Sides sides_;
  std::vector<ViewPair> conflicts_;
  std::vector<ViewPair> open_conflicts_;  // The first view crosses a branch that looks open.
  SideVerdicts verdicts_;
  Flags suspected_;  // By row: in quarantine.
  std::vector<RowIndex> acquitted_;
  HeldBends held_bends_ = HeldBends::unseen;
  bool divided_ = false;
  Flags disturbed_;
};

}  // namespace meridian::estimation
