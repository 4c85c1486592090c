#include "estimation/switching/hidden_splits.hpp"

#include "estimation/signed/signed_state.hpp"
#include "estimation/switching/shown_splits.hpp"
#include "estimation/topology/branch_states.hpp"

namespace meridian::estimation {
namespace {

constexpr double gap_min_pu = 0.006;  // About three sigmas of a calibrated channel.

}  // namespace

bool HiddenSplits::is_view(ChannelIndex viewer, const solver::Solution& solution) const {
  return solution.used[viewer] != 0 && solution.used[layout_.sights[viewer].voltage] != 0;
}

// Returns whether any of its branches may end at another voltage than the solve gives it.
bool HiddenSplits::examine(BusIndex bus, const Yards& yards, const Selection& selection,
                           std::span<const Complex> values_pu, const solver::Solution& solution) {
  const Yards::Shown shown = yards.show(bus, selection, values_pu);
  const auto is_in_doubt = [&](const grid::BranchEnd& end) {
    return selection.branch(end.branch) == BranchState::in_doubt;
  };
  if (yards.can_split(bus) && !shown.is_whole &&
      (shown.is_parted ||
       ((!lies_are_widespread_ || std::ranges::any_of(layout_.topology.ends_at(bus), is_in_doubt)) &&
        views_disagree(layout_, bus, values_pu, model_error_, selection))))
    named_.push_back(bus);

  double gap_pu = 0;
  for (const ChannelIndex voltage : yards.voltages_at(bus)) {
    if (selection.was_delivered(voltage) && !shown.is_parted &&
        size_of(values_pu[voltage]) > live_voltage_min_pu)
      gap_pu = std::fmax(gap_pu, size_of(values_pu[voltage] - solution.voltages_pu[bus]));
  }
  if (gap_pu > gap_min_pu && yards.can_split(bus) &&
      std::ranges::any_of(yards.voltages_at(bus),
                          [&](ChannelIndex voltage) { return selection.in_use(voltage); }))
    gaps_pu_.emplace_back(bus, gap_pu);

  // A view from a branch's other end shows the voltage of the very node that the branch ends at.
  const auto has_view = [&](const auto& is_such) {
    return std::ranges::any_of(layout_.viewers_of[bus], [&](ChannelIndex viewer) {
      return is_such(viewer) && is_view(viewer, solution);
    });
  };
  // A tap changer would hide the pull of a voltage channel that is not on the bus at all.
  const auto locates = [&](ChannelIndex viewer) {
    return layout_.meters[viewer].is_current() &&
           flow_at(layout_, selection, values_pu, viewer) == Flow::flowing &&
           (yards.voltages_at(bus).empty() || layout_.sights[viewer].tap_variance == 0);
  };
  const bool is_located = shown.reference >= 0 || (!yards.is_rearranged(bus) && has_view(locates));
  bool is_shaky = !is_located;
  for (const grid::BranchEnd& end : layout_.topology.ends_at(bus)) {
    const auto is_confirmed = [&] {
      if (yards.joins(shown, end.branch, end.end)) return is_located;
      if (!selection.closed(end.branch)) return shown.reference >= 0 || selection.as_modelled(end.branch);
      return has_view([&](ChannelIndex viewer) { return layout_.places[viewer] == end.branch; });
    };
    if (is_confirmed()) continue;
    is_shaky = true;
    unconfirmed_[2 * end.branch + static_cast<int>(end.end)] = 1;
  }
  unread_[bus] = shown.reference < 0 ? 1 : 0;
  if (is_shaky) exposed_[bus] = unread_[bus];
  return is_shaky;
}

// One split can't spoil the views from two buses alike. A view through a tap changer bears no other out.
bool HiddenSplits::is_surely_seen(BusIndex bus, const solver::Solution& solution) const {
  BusIndex unsure_from = -1;
  bool is_seen_through_tap = false;
  for (const ChannelIndex viewer : layout_.viewers_of[bus]) {
    const Meter& meter = layout_.meters[viewer];
    if (!is_view(viewer, solution) || (!meter.is_current() && unread_[bus] != 0)) continue;
    if (!meter.is_current()) return true;
    const bool is_sure = unconfirmed_[2 * meter.branch + static_cast<int>(meter.end)] == 0;
    if (layout_.sights[viewer].tap_variance > 0) {
      is_seen_through_tap = is_seen_through_tap || is_sure;
    } else if (is_sure || (unsure_from >= 0 && unsure_from != meter.bus)) {
      return true;
    } else {
      unsure_from = meter.bus;
    }
  }
  return is_seen_through_tap && unsure_from < 0;
}

void HiddenSplits::find(const Yards& yards, const Selection& selection, std::span<const Complex> values_pu,
                        const solver::Solution& solution) {
  named_.clear();
  gaps_pu_.clear();
  exposed_.assign(layout_.bus_count, 0);
  unread_.assign(layout_.bus_count, 0);
  unconfirmed_.assign(2 * layout_.branches.size(), 0);
  lies_are_widespread_ = selection.are_lies_widespread();
  std::vector<BusIndex> shaky;
  for (const BusIndex bus : yards.buses()) {
    if (examine(bus, yards, selection, values_pu, solution)) shaky.push_back(bus);
  }

  // A bus that no sure view shows has its value from the others in its rows.
  const auto spread_through = [&](RowIndex row) {
    if (row < 0 || solution.used[row] == 0) return;
    for (const solver::Term& term : layout_.rows->terms(row)) {
      if (exposed_[term.bus] != 0 || is_surely_seen(term.bus, solution)) continue;
      exposed_[term.bus] = 1;
      shaky.push_back(term.bus);
    }
  };
  while (!shaky.empty()) {
    const BusIndex bus = shaky.back();
    shaky.pop_back();
    std::ranges::for_each(layout_.channels_touching[bus], spread_through);
    spread_through(layout_.rows->zero_injection_row(bus));
    for (const BusIndex neighbour : layout_.neighbours_of[bus]) {
      spread_through(layout_.rows->zero_injection_row(neighbour));
      // A stiff branch can pull a bus away from its own reading, by a little less than an alarm.
      for (const ChannelIndex voltage : yards.voltages_at(neighbour)) {
        if (const double gap_pu = size_of(solution.residuals_pu[voltage]); gap_pu > gap_min_pu)
          gaps_pu_.emplace_back(neighbour, gap_pu);
      }
    }
  }
}

void HiddenSplits::append_findings(std::vector<Finding>& findings) const {
  for (const BusIndex bus : named_)
    findings.push_back({Subject::zero_injection, bus, Verdict::flagged, Reason::switches_disagree});
}

void HiddenSplits::claim_less(std::span<BusState> states) const {
  const auto is_open_to_doubt = [&](BusIndex bus) {
    return exposed_[bus] != 0 && !std::isnan(states[bus].loose_bound_pu);
  };
  for (BusIndex bus = 0; bus < std::ssize(exposed_); ++bus) {
    if (!is_open_to_doubt(bus)) continue;
    BusState& state = states[bus];
    state.status = std::max(state.status, BusStatus::unchecked);
    state.loose_bound_pu = std::max(state.loose_bound_pu, furthest_from(state.voltage_pu));
  }
  for (const auto& [centre, gap_pu] : gaps_pu_) {
    const auto widen = [&, gap_pu = gap_pu](BusIndex bus) {
      BusState& state = states[bus];
      state.sigma_pu = std::max(state.sigma_pu, gap_pu / 3);
      if (state.status == BusStatus::checked && gap_pu > checked_shift_max_pu)
        state.status = BusStatus::unchecked;
    };
    widen(centre);
    std::ranges::for_each(layout_.neighbours_of[centre], widen);
  }
  const auto contest = [&](BusIndex bus) {
    if (states[bus].status == BusStatus::checked) states[bus].status = BusStatus::unchecked;
    if (is_open_to_doubt(bus) && !lies_are_widespread_) states[bus].status = BusStatus::contested;
  };
  for (const BusIndex bus : named_) {
    contest(bus);
    std::ranges::for_each(layout_.neighbours_of[bus], contest);
  }
}

}  // namespace meridian::estimation
