#include "estimation/topology/rival_branches.hpp"

#include <algorithm>

#include "estimation/limits.hpp"
#include "estimation/topology/branch_states.hpp"

namespace meridian::estimation {
namespace {

constexpr double fitting_score = 9;

// The solution, with one bus put where an excluded reading has it.
class Retrial {
 public:
  Retrial(const Layout& layout, const solver::Problem& problem, const solver::Solution& solution,
          BusIndex bus, Complex voltage_pu, double variance)
      : layout_(layout),
        problem_(problem),
        solution_(solution),
        bus_(bus),
        voltage_pu_(voltage_pu),
        variance_(variance) {}

  // The branches of which each alone would account for the reading, and for every row that is against it.
  void add_explanations(std::vector<BranchIndex>& branches) const {
    std::vector<RowIndex> rows;
    const auto add = [&](RowIndex row) {
      if (row >= 0 && solution_.used[row] != 0) rows.push_back(row);
    };
    std::ranges::for_each(layout_.channels_touching[bus_], add);
    add(layout_.rows->zero_injection_row(bus_));
    for (const BusIndex next : layout_.neighbours_of[bus_]) add(layout_.rows->zero_injection_row(next));

    for (const RowIndex row : rows) {
      for (const grid::BranchEnd& end : layout_.topology.ends_at(layout_.rows->bus_of(row))) {
        const auto stands_against = [&](RowIndex other) {
          return solution_.redundancies[other] >= checked_redundancy && !has_branch(other, end.branch);
        };
        if (problem_.branch_open[end.branch] == 0 && has_branch(row, end.branch) &&
            (fits_a_trip(row, end) || fits_a_tap(row, end)) && std::ranges::none_of(rows, stands_against))
          branches.push_back(end.branch);
      }
    }
  }

 private:
  struct Miss {
    Complex size_pu;
    double variance = 0;
  };

  [[nodiscard]] Complex voltage_at(NodeIndex node) const {
    return node == bus_ ? voltage_pu_ : solution_.voltages_pu[node];
  }
  [[nodiscard]] bool has_branch(RowIndex row, BranchIndex branch) const {
    const auto terms = layout_.rows->terms(row);
    return std::ranges::find(terms, branch, &solver::Term::branch) != terms.end();
  }

  // By how much the row's equation fails, leaving out one branch. NaN if a bus in it has no value.
  [[nodiscard]] Miss miss_of(RowIndex row, BranchIndex without) const {
    Miss miss{-problem_.values_pu[row], problem_.variances[row]};
    for (const solver::Term& term : layout_.rows->terms(row)) {
      if (!term.applies(problem_.branch_open) || (term.branch == without && without >= 0)) continue;
      miss.size_pu += term.coefficient * voltage_at(term.node);
      miss.variance +=
          std::norm(term.coefficient) * (term.node == bus_ ? variance_ : solution_.variances[term.node]);
    }
    return miss;
  }

  [[nodiscard]] bool fits_a_trip(RowIndex row, const grid::BranchEnd& end) const {
    if (layout_.is_channel(row) || !layout_.currents_on[end.branch].empty()) return false;
    const Miss open = miss_of(row, end.branch);
    return std::norm(open.size_pu) < fitting_score * open.variance &&
           std::norm(open.size_pu) < std::norm(miss_of(row, -1).size_pu) / fitting_score;
  }

  // To first order, a tap scales the voltage that the transformer sees at its from end.
  [[nodiscard]] bool fits_a_tap(RowIndex row, const grid::BranchEnd& end) const {
    constexpr double move_min = 0.01;
    constexpr double turn_share = 0.3;
    const BranchModel& branch = layout_.branches[end.branch];
    if (!branch.has_fixed_tap()) return false;
    const EndModel& here = layout_.end_model(end.branch, end.end);
    const Complex per_move = (end.end == grid::End::from ? here.own : here.mutual) * voltage_at(branch.from);
    const Complex move = miss_of(row, -1).size_pu / per_move;
    const double size = std::abs(move.real());
    return size > move_min && size < tap_move_max && std::abs(move.imag()) < turn_share * size;
  }

  const Layout& layout_;
  const solver::Problem& problem_;
  const solver::Solution& solution_;
  BusIndex bus_;
  Complex voltage_pu_;
  double variance_;
};

bool has_failed_a_test(const Selection& selection, ChannelIndex channel) {
  const Reason reason = selection.reason(channel);
  return selection.standing(channel) == Standing::excluded &&
         (reason == Reason::residual || reason == Reason::contradicts_neighbours ||
          reason == Reason::outvoted_by_signed || reason == Reason::quarantined);
}

// A branch spoils a reading or two, and a liar or a bad clock the whole station's.
bool is_mostly_sound(const Layout& layout, const Selection& selection, StationIndex station) {
  const auto [first, last] = layout.channels_of(station);
  int sound = 0;
  for (ChannelIndex channel = first; channel < last; ++channel)
    sound += selection.standing(channel) == Standing::used ? 1 : 0;
  return 2 * sound >= last - first;
}

}  // namespace

void doubt_rival_branches(const Layout& layout, std::span<const Complex> values_pu, double model_error,
                          const solver::Problem& problem, const solver::Solution& solution,
                          Selection& selection) {
  std::vector<BranchIndex> rivals;
  ChannelIndex unsound_end = 0;
  selection.for_each_demoted([&](RowIndex channel) {
    if (channel < unsound_end || !layout.is_channel(channel) || !has_failed_a_test(selection, channel))
      return;
    const Meter& meter = layout.meters[channel];
    if (!is_mostly_sound(layout, selection, meter.station)) {
      unsound_end = layout.channels_of(meter.station).second;
      return;
    }
    Complex voltage = values_pu[channel];
    double variance = meter.variance_of(voltage);
    if (meter.is_current()) {
      if (!selection.closed(meter.branch) || layout.branches[meter.branch].is_tap_changer()) return;
      const EndModel& end = layout.end_model(meter);
      variance = std::norm(end.per_current) * (variance + square(model_error) * std::norm(voltage)) +
                 std::norm(end.per_voltage) * solution.variances[meter.bus];
      voltage = end.per_current * voltage + end.per_voltage * solution.voltages_pu[meter.bus];
    }
    if (std::norm(voltage - solution.voltages_pu[meter.seen_bus]) > fitting_score * variance)
      Retrial(layout, problem, solution, meter.seen_bus, voltage, variance).add_explanations(rivals);
  });
  for (const BranchIndex branch : rivals) selection.set_branch(branch, BranchState::in_doubt);
}

}  // namespace meridian::estimation
