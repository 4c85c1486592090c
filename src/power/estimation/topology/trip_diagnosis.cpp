#include "estimation/topology/trip_diagnosis.hpp"

#include <algorithm>

#include "estimation/limits.hpp"
#include "estimation/topology/branch_states.hpp"

namespace meridian::estimation {
namespace {

constexpr std::size_t pocket_buses_max = 64;  // Any larger part is the rest of the grid.
constexpr double voltage_gap_pu = 0.02;       // Over five sigmas of the difference between two sensors.

}  // namespace

// Either end may feed the charging. What a tap changer could account for is left out.
double idle_gap_squared(const Layout& layout, BranchIndex branch, Complex from_pu, Complex to_pu) {
  const auto fed_from = [&](grid::End end, Complex near_pu, Complex far_pu) {
    const EndModel& model = layout.end_model(branch, end);
    const Complex idle_pu = (model.per_voltage + model.per_current * model.when_far_open) * near_pu;
    const double gap_pu = size_of(idle_pu - far_pu);
    const double along_pu =
        layout.branches[branch].shifts_phase ? gap_pu : std::abs(size_of(idle_pu) - size_of(far_pu));
    const double beyond_pu = std::max(0.0, along_pu - layout.branches[branch].tap_reach * size_of(idle_pu));
    return square(gap_pu) - square(along_pu) + square(beyond_pu);
  };
  return std::min(fed_from(grid::End::from, from_pu, to_pu), fed_from(grid::End::to, to_pu, from_pu));
}

// The buses that one reaches from one end of the branch without crossing one that is open or lost.
struct TripDiagnosis::Pocket {
  BusIndex entrance = 0;
  bool cut_off = true;  // It is small, and the branch's other end isn't in it.
  bool live = false;
  bool shows_dead = false;
  bool has_source = false;
  bool has_load = false;
  bool has_shed = false;      // A load in it is said to have been switched off.
  bool lost_another = false;  // One of its branches is known to have opened.
};

TripDiagnosis::Pocket TripDiagnosis::pocket_at(BusIndex entrance, BusIndex across, Lost lost) const {
  Pocket pocket{entrance};
  std::vector<BusIndex> buses{entrance};
  for (std::size_t next = 0; next < buses.size(); ++next) {
    const BusIndex bus = buses[next];
    if (bus == across || next == pocket_buses_max)
      return {.entrance = entrance, .cut_off = false, .live = true, .lost_another = pocket.lost_another};
    pocket.has_source |= layout_.may_have_source[bus] != 0;
    const grid::Bus& place = layout_.model->network.buses[bus];
    pocket.has_load |= place.load_pu != 0.0 || (!place.zero_injection && layout_.may_have_source[bus] == 0);
    pocket.has_shed |= std::ranges::binary_search(selection_.words().shed, bus);
    if (const auto voltage = voltage_at(bus, Precision::rough))
      (std::norm(*voltage) > square(live_voltage_min_pu) ? pocket.live : pocket.shows_dead) = true;
    for (const grid::BranchEnd& end : layout_.topology.ends_at(bus)) {
      if (!selection_.closed(end.branch)) {
        pocket.lost_another |= !selection_.as_modelled(end.branch);
        continue;
      }
      const bool barred = std::ranges::binary_search(lost_, end.branch) &&
                          (lost == Lost::avoided || (bus == entrance && end.far_bus == across));
      if (!barred && std::ranges::find(buses, end.far_bus) == buses.end()) buses.push_back(end.far_bus);
    }
  }
  return pocket;
}

// As measured there, or across a branch that shows itself closed.
std::optional<Complex> TripDiagnosis::voltage_at(BusIndex bus, Precision precision) const {
  for (const ChannelIndex viewer : layout_.viewers_of[bus]) {
    const Meter& meter = layout_.meters[viewer];
    if (!selection_.in_use(viewer) || !selection_.in_use(meter.voltage)) continue;
    if (!meter.is_current()) return values_pu_[viewer];
    if (flow_on(layout_, selection_, values_pu_, meter.branch) != Flow::flowing) continue;
    if (precision == Precision::close && layout_.branches[meter.branch].is_tap_changer()) continue;
    const EndModel& end = layout_.end_model(meter);
    return end.per_current * values_pu_[viewer] + end.per_voltage * values_pu_[meter.voltage];
  }
  return std::nullopt;
}

// Branches in series lose their flow together, whichever of them opens.
bool TripDiagnosis::is_joint(BusIndex bus) const {
  const auto is_empty = [&](BusIndex at) { return layout_.rows->zero_injection_row(at) >= 0; };
  const auto leads_on = [&](BusIndex next) {
    return !is_empty(next) || layout_.neighbours_of[next].size() > 1;
  };
  return is_empty(bus) && std::ranges::count_if(layout_.neighbours_of[bus], leads_on) == 2;
}

std::vector<BranchIndex> TripDiagnosis::unmetered_in_series(BranchIndex branch) const {
  std::vector<BranchIndex> series;
  std::vector<BusIndex> buses{layout_.branches[branch].from, layout_.branches[branch].to};
  for (std::size_t next = 0; next < buses.size(); ++next) {
    if (!is_joint(buses[next])) continue;
    for (const grid::BranchEnd& end : layout_.topology.ends_at(buses[next])) {
      if (!layout_.currents_on[end.branch].empty() || !selection_.closed(end.branch) ||
          std::ranges::find(buses, end.far_bus) != buses.end())
        continue;
      series.push_back(end.branch);
      buses.push_back(end.far_bus);
    }
  }
  return series;
}

bool TripDiagnosis::ends_differ(BranchIndex branch) const {
  const auto from = voltage_at(layout_.branches[branch].from);
  const auto to = voltage_at(layout_.branches[branch].to);
  return from && to && idle_gap_squared(layout_, branch, *from, *to) > square(voltage_gap_pu);
}

bool TripDiagnosis::ends_are_seen(BranchIndex branch) const {
  return voltage_at(layout_.branches[branch].from) && voltage_at(layout_.branches[branch].to);
}

bool TripDiagnosis::lost_another_near(BranchIndex branch) const {
  const auto [from, to] = layout_.rows->ends_of(branch);
  return pocket_at(from, to, Lost::avoided).lost_another || pocket_at(to, from, Lost::avoided).lost_another;
}

bool TripDiagnosis::leads_to_source(BranchIndex branch) const {
  const auto [from, to] = layout_.rows->ends_of(branch);
  const auto is_such = [](const Pocket& pocket) { return pocket.has_source && !pocket.live; };
  return is_such(pocket_at(from, to, Lost::crossed)) || is_such(pocket_at(to, from, Lost::crossed));
}

bool TripDiagnosis::shows_a_trip(BranchIndex branch) const {
  const auto [from, to] = layout_.rows->ends_of(branch);
  return pocket_at(from, to, Lost::avoided).shows_dead || pocket_at(to, from, Lost::avoided).shows_dead ||
         lacks_charging(layout_, selection_, values_pu_, branch) ||
         has_another_opened_near(layout_, selection_, from, branch) ||
         has_another_opened_near(layout_, selection_, to, branch);
}

bool TripDiagnosis::ends_are_live(BranchIndex branch) const {
  const auto [from, to] = layout_.rows->ends_of(branch);
  return pocket_at(from, to, Lost::avoided).live && pocket_at(to, from, Lost::avoided).live;
}

// Nothing shows a voltage on one side. A load or plant that is switched off there reads just as the branch
// does when its far end opens.
BranchState TripDiagnosis::beside_unlit(BranchIndex branch, const Pocket& unlit, const Pocket& other) const {
  const auto passes_on = [&](const Pocket& side, const Pocket& opposite) {
    return !side.has_load && !side.shows_dead &&
           pocket_at(side.entrance, opposite.entrance, Lost::crossed).live;
  };
  const auto may_be_live = [&](const Pocket& side, const Pocket& opposite) {
    return (side.has_source && !side.shows_dead && opposite.shows_dead) || passes_on(side, opposite);
  };
  if (!other.live)
    return may_be_live(unlit, other) || may_be_live(other, unlit) ? BranchState::in_doubt
                                                                  : BranchState::closed;
  if (lacks_charging(layout_, selection_, values_pu_, branch)) return BranchState::open;
  // No current then shows the buses beyond to be connected, so they are contested.
  if (unlit.has_shed && !unlit.shows_dead) return BranchState::closed;
  if (!unlit.shows_dead) return BranchState::in_doubt;
  return layout_.rows->zero_injection_row(unlit.entrance) < 0 ? BranchState::open : BranchState::in_doubt;
}

BranchState TripDiagnosis::outcome_for(BranchIndex branch) const {
  const BusIndex from = layout_.branches[branch].from;
  const BusIndex to = layout_.branches[branch].to;
  const std::array<Pocket, 2> sides{pocket_at(from, to, Lost::avoided), pocket_at(to, from, Lost::avoided)};
  if (!sides[0].live) return beside_unlit(branch, sides[0], sides[1]);
  if (!sides[1].live) return beside_unlit(branch, sides[1], sides[0]);

  // A live pocket may have lost its generator or its load. But one that has lost another branch as well would
  // need this one all the more, if it were closed.
  bool passed_through = false;
  for (const Pocket& side : sides) {
    if (!side.cut_off || (side.has_load && side.lost_another)) continue;
    const BusIndex across = side.entrance == from ? to : from;
    if (side.has_load || side.has_source)
      return ends_are_seen(branch) ? BranchState::closed : BranchState::in_doubt;
    if (side.lost_another || pocket_at(side.entrance, across, Lost::crossed).cut_off)
      return ends_are_seen(branch) ? BranchState::closed : BranchState::in_doubt;
    passed_through = true;
  }
  if (passed_through) return BranchState::in_doubt;
  const bool in_series = is_joint(from) || is_joint(to);
  return in_series && !lacks_charging(layout_, selection_, values_pu_, branch) ? BranchState::in_doubt
                                                                               : BranchState::open;
}

}  // namespace meridian::estimation
