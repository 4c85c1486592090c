#include "estimation/switching/hidden_splits.hpp"

#include "estimation/signed/signed_state.hpp"
#include "estimation/topology/branch_states.hpp"

namespace meridian::estimation {

// Whatever the tests have made of them: they blame the readings of one section or the other.
bool HiddenSplits::views_disagree(BusIndex bus, const Selection& selection,
                                  std::span<const Complex> values_pu) const {
  struct Glimpse {
    Complex value_pu;
    double variance;
  };
  const auto glimpse_by = [&](ChannelIndex current) -> std::optional<Glimpse> {
    const Meter& meter = layout_.meters[current];
    if (!meter.is_current() || !selection.was_delivered(current) || !selection.was_delivered(meter.voltage) ||
        std::norm(values_pu[current]) <= layout_.idle_limits[current])
      return std::nullopt;
    const Sight& sight = layout_.sights[current];
    const Complex current_pu = values_pu[current], voltage_pu = values_pu[meter.voltage];
    return Glimpse{
        Complex(sight.per_reading) * current_pu + Complex(sight.per_voltage) * voltage_pu,
        sight.reading_gain * (meter.variance_of(current_pu) + std::norm(model_error_ * current_pu)) +
            sight.voltage_gain * layout_.meters[meter.voltage].variance_of(voltage_pu) + sight.tap_variance};
  };
  const auto viewers = layout_.viewers_of[bus];
  for (std::size_t at = 1; at < viewers.size(); ++at) {
    const auto one = glimpse_by(viewers[at]);
    const auto contradicts = [&](ChannelIndex viewer) {
      const auto other = glimpse_by(viewer);
      return other &&
             std::norm(one->value_pu - other->value_pu) > alarm_score * (one->variance + other->variance);
    };
    if (one && std::ranges::any_of(viewers.first(at), contradicts)) return true;
  }
  return false;
}

void HiddenSplits::find(const Yards& yards, const Selection& selection, std::span<const Complex> values_pu,
                        const solver::Solution& solution) {
  const auto is_view = [&](ChannelIndex viewer) {
    return solution.used[viewer] != 0 && solution.used[layout_.sights[viewer].voltage] != 0;
  };
  // A view from the branch's other end shows the voltage of the very node that the branch ends at.
  const auto is_confirmed = [&](BusIndex bus, const grid::BranchEnd& end) {
    if (yards.joins(shown_[bus], end.branch, end.end)) return true;
    if (!selection.closed(end.branch))
      return selection.as_modelled(end.branch) ||
             is_witnessed(layout_, selection, values_pu, end.branch, Flow::like_open);
    return std::ranges::any_of(layout_.viewers_of[bus], [&](ChannelIndex viewer) {
      return layout_.places[viewer] == end.branch && is_view(viewer);
    });
  };
  shown_.resize(layout_.bus_count);
  named_.clear();
  std::vector<BusIndex> shaky;
  bases_.assign(layout_.bus_count, inferred);
  for (const BusIndex bus : yards.buses()) {
    const Yards::Shown shown = shown_[bus] = yards.show(bus, selection, values_pu);
    if (yards.can_split(bus) && !shown.is_whole &&
        (shown.is_parted || views_disagree(bus, selection, values_pu)))
      named_.push_back(bus);
    if (std::ranges::all_of(layout_.topology.ends_at(bus), std::bind_front(is_confirmed, bus))) continue;
    shaky.push_back(bus);
    if (shown.reference < 0) bases_[bus] = exposed;
  }

  // One split can't spoil the views from two buses alike.
  for (BusIndex bus = 0; bus < layout_.bus_count; ++bus) {
    if (bases_[bus] == exposed) continue;
    BusIndex first = -1;
    const auto settles = [&](ChannelIndex viewer) {
      if (!is_view(viewer)) return false;
      const Meter& meter = layout_.meters[viewer];
      if (first < 0) first = meter.bus;
      return !meter.is_current() || first != meter.bus || is_confirmed(meter.bus, {meter.branch, meter.end});
    };
    bases_[bus] = std::ranges::any_of(layout_.viewers_of[bus], settles) ? sure
                  : first >= 0                                          ? exposed
                                                                        : inferred;
    if (bases_[bus] == exposed) shaky.push_back(bus);
  }
  spread_doubt(std::move(shaky), solution);
}

// A bus that no view shows has its value from the others in its rows.
void HiddenSplits::spread_doubt(std::vector<BusIndex> shaky, const solver::Solution& solution) {
  const auto spread_through = [&](RowIndex row) {
    if (row < 0 || solution.used[row] == 0) return;
    for (const solver::Term& term : layout_.rows->terms(row)) {
      if (bases_[term.bus] != inferred) continue;
      bases_[term.bus] = exposed;
      shaky.push_back(term.bus);
    }
  };
  while (!shaky.empty()) {
    const BusIndex bus = shaky.back();
    shaky.pop_back();
    std::ranges::for_each(layout_.channels_touching[bus], spread_through);
    spread_through(layout_.rows->zero_injection_row(bus));
    for (const BusIndex neighbour : layout_.neighbours_of[bus])
      spread_through(layout_.rows->zero_injection_row(neighbour));
  }
}

void HiddenSplits::append_findings(std::vector<Finding>& findings) const {
  for (const BusIndex bus : named_)
    findings.push_back({Subject::zero_injection, bus, Verdict::flagged, Reason::switches_disagree});
}

void HiddenSplits::claim_less(std::span<BusState> states) const {
  const auto is_open_to_doubt = [&](BusIndex bus) {
    return bases_[bus] == exposed && !std::isnan(states[bus].loose_bound_pu);
  };
  for (BusIndex bus = 0; bus < std::ssize(bases_); ++bus) {
    if (!is_open_to_doubt(bus)) continue;
    BusState& state = states[bus];
    state.status = std::max(state.status, BusStatus::unchecked);
    state.loose_bound_pu = std::max(state.loose_bound_pu, size_of(state.voltage_pu) + voltage_max_pu);
  }
  const auto contest = [&](BusIndex bus) {
    if (is_open_to_doubt(bus)) states[bus].status = BusStatus::contested;
  };
  for (const BusIndex bus : named_) {
    contest(bus);
    std::ranges::for_each(layout_.neighbours_of[bus], contest);
  }
}

}  // namespace meridian::estimation
