#include "estimation/topology/stray_current.hpp"

#include <algorithm>

#include "estimation/injections/injection_model.hpp"
#include "estimation/limits.hpp"
#include "solver/solver.hpp"

namespace meridian::estimation {
namespace {

// Just before a short circuit, a flow was no further from the case's than the case's own size and this.
constexpr double flow_margin_pu = 0.5;
// The sources on one side may be so much stronger, against the other side's, than fault_feeds() has them.
constexpr double feed_margin = 2;

double with_odds_times(double share, double factor) {
  share = std::min(share, 1.0);
  return factor * share / (1 + (factor - 1) * share);
}

// The furthest that the current can be from what it was before.
double greatest_move_pu(const Layout& layout, Way way, const Passage& passage) {
  const grid::Network& network = layout.model->network;
  const double margin_pu = passage.current_error_pu + flow_margin_pu;
  if (layout.usual_voltages_pu.empty()) {
    double rating_pu = 0;
    for (const grid::BranchEnd& end : way)
      rating_pu += network.branches[end.branch].rating_mva / network.base_mva;
    const double now_pu = size_of(passage.current_pu);
    return now_pu + (rating_pu > 0 ? rating_pu : now_pu) + margin_pu;
  }
  const Complex usual_voltage_pu = layout.usual_voltages_pu[passage.bus];
  Complex usual_pu;
  for (const grid::BranchEnd& end : way) {
    const EndModel& model = layout.end_model(end.branch, end.end);
    if (layout.rows->out_of_service()[end.branch] == 0)
      usual_pu += model.own * usual_voltage_pu + model.mutual * layout.usual_voltages_pu[end.far_bus];
  }
  const Complex turn = direction_of(passage.voltage_pu * std::conj(usual_voltage_pu));
  return size_of(passage.current_pu - turn * usual_pu) + size_of(usual_pu) + margin_pu;
}

}  // namespace

// A short circuit of current F, at a share m of a line's length, leaves the far voltage off by the drop that
// (1 - m)·F makes along the whole line. One before the line, on the current's way here, counts as m = 0.
//
// This end feeds a share of F, which falls evenly with m, and that has moved the current from what it was
// before. So F is at most the greatest possible move, over that share. It is also at least the voltage over
// the greatest resistance, which rules out all the places where this end would feed too much of it.
double stray_current_pu(const Layout& layout, std::span<const double> feeds, Way way,
                        const Passage& passage) {
  double fed_from_far = 0;
  double fed_to_far = 0;
  double charging_pu = 0;
  bool has_line = false;
  for (const grid::BranchEnd& end : way) {
    fed_from_far += feeds[2 * end.branch + static_cast<int>(end.end)];
    fed_to_far += feeds[2 * end.branch + static_cast<int>(grid::opposite(end.end))];
    charging_pu += std::sqrt(layout.branches[end.branch].charging_squared);
    has_line = has_line || !layout.branches[end.branch].transformer;
  }
  if (passage.is_read && !has_line) return 0;

  // Breakers open one by one, so a short circuit may take it all, with the far end open already.
  const double fault_min_pu = passage.lowest_voltage_pu / fault_resistance_max_pu;
  if ((passage.current_pu * std::conj(passage.voltage_pu)).real() > -passage.current_error_pu &&
      size_of(passage.current_pu) + passage.current_error_pu + charging_pu >= fault_min_pu)
    return solver::absent;

  const double move_pu = greatest_move_pu(layout, way, passage);
  const double near_share = 1 - with_odds_times(fed_from_far, feed_margin);
  const double far_share = with_odds_times(fed_to_far, 1 / feed_margin);
  if (near_share * fault_min_pu <= move_pu) return move_pu / near_share;
  if (!has_line || far_share * fault_min_pu >= move_pu) return 0;
  return (move_pu - far_share * fault_min_pu) / (near_share - far_share);
}

}  // namespace meridian::estimation
