#include "estimation/status/connections.hpp"

namespace meridian::estimation {
namespace {

constexpr int balances_max = 6;  // In a row.

// How far a current that the solution gives may be from the true one.
struct Leeway {
  double variance = 0;  // Of the readings that show it.
  double slack_pu = 0;  // Their residuals, and the shunts that may have been switched.

  void add(const Leeway& other) {
    variance += other.variance;
    slack_pu += other.slack_pu;
  }
};

class KnownCurrents {
 public:
  KnownCurrents(const Layout& layout, const solver::Problem& problem, const solver::Solution& solution)
      : layout_(layout), problem_(problem), solution_(solution) {}

  // The unmetered branches between two buses make one way, as only their sum can be known.
  [[nodiscard]] bool begins_a_way(BusIndex bus, const grid::BranchEnd& end) const {
    const auto ends = layout_.topology.ends_at(bus);
    const auto first = std::ranges::find_if(
        ends, [&](const grid::BranchEnd& other) { return is_on_way(other, end.far_bus); });
    return first != ends.end() && first->branch == end.branch;
  }

  [[nodiscard]] bool way_feeds(BusIndex from, BusIndex to) const {
    const std::optional<Leeway> leeway = left_over(from, to, balances_max);
    if (!leeway) return false;
    const Complex from_pu = solution_.voltages_pu[from];
    Complex current_pu;
    Complex charging_pu;
    for (const grid::BranchEnd& end : layout_.topology.ends_at(from)) {
      if (!is_on_way(end, to)) continue;
      const EndModel& model = layout_.end_model(end.branch, end.end);
      current_pu += model.current_at(solution_.voltages_pu);
      charging_pu += model.when_far_open * from_pu;
    }
    return std::min(size_of(current_pu), size_of(current_pu - charging_pu)) >
           leeway->slack_pu +
               alarm_sigmas * std::sqrt(leeway->variance + std::norm(charging_error * charging_pu));
  }

 private:
  // -1 if none is in use.
  [[nodiscard]] ChannelIndex meter_on(BranchIndex branch) const {
    for (const ChannelIndex channel : layout_.currents_on[branch]) {
      if (solution_.used[channel] != 0) return channel;
    }
    return -1;
  }

  [[nodiscard]] bool is_on_way(const grid::BranchEnd& end, BusIndex far_bus) const {
    return end.far_bus == far_bus && problem_.branch_open[end.branch] == 0 && meter_on(end.branch) < 0;
  }

  // The rows have a current pass a tap changer as at the model's setting. This is the most by which the real
  // setting changes it, for all that the voltages on both sides show of that.
  [[nodiscard]] double scaled_by_tap_pu(const grid::BranchEnd& end) const {
    const BranchModel& branch = layout_.branches[end.branch];
    if (!branch.is_tap_changer() || problem_.branch_open[end.branch] != 0) return 0;
    const NodeIndex inner = layout_.rows->from_node(end.branch);
    const Complex from_pu = solution_.voltages_pu[branch.from];
    const double move_pu =
        size_of(solution_.voltages_pu[inner] - from_pu) +
        alarm_sigmas * std::sqrt(solution_.variances[inner] + solution_.variances[branch.from]);
    return std::fmin(move_pu / size_of(from_pu), branch.tap_reach) *
           size_of(layout_.end_model(end.branch, end.end).current_at(solution_.voltages_pu));
  }

  // Of the current that the zero injection at `bus` leaves for the way to `to`, if all its others are known.
  [[nodiscard]] std::optional<Leeway> left_over(BusIndex bus, BusIndex to, int balances) const {
    const RowIndex row = layout_.rows->zero_injection_row(bus);
    if (balances == 0 || row < 0 || solution_.used[row] == 0) return std::nullopt;
    const double switched_pu = layout_.shunt_reaches_pu[bus];
    Leeway sum{0, size_of(solution_.residuals_pu[row]) + switched_pu * size_of(solution_.voltages_pu[bus])};
    for (const grid::BranchEnd& end : layout_.topology.ends_at(bus)) {
      if (is_on_way(end, to)) continue;
      sum.variance += square(charging_error) * layout_.branches[end.branch].charging_squared;
      const ChannelIndex meter = meter_on(end.branch);
      if (meter < 0 || layout_.meters[meter].end != end.end) sum.slack_pu += scaled_by_tap_pu(end);
      if (meter >= 0) {
        sum.add({layout_.meters[meter].variance_of(problem_.values_pu[meter]),
                 size_of(solution_.residuals_pu[meter])});
      } else if (begins_a_way(bus, end)) {
        const std::optional<Leeway> arriving = left_over(end.far_bus, bus, balances - 1);
        if (!arriving) return std::nullopt;
        sum.add(*arriving);
      }
    }
    return sum;
  }

  const Layout& layout_;
  const solver::Problem& problem_;
  const solver::Solution& solution_;
};

}  // namespace

bool is_fed_by_balances(const Layout& layout, const solver::Problem& problem,
                        const solver::Solution& solution, BusIndex bus) {
  const KnownCurrents currents(layout, problem, solution);
  const auto is_fed_by = [&](const grid::BranchEnd& end) {
    return layout.rows->zero_injection_row(end.far_bus) >= 0 && currents.begins_a_way(bus, end) &&
           currents.way_feeds(end.far_bus, bus);
  };
  return std::ranges::any_of(layout.topology.ends_at(bus), is_fed_by);
}

}  // namespace meridian::estimation
