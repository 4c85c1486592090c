#include "estimation/status/lone_voltages.hpp"

#include "estimation/memory/dispute_memory.hpp"
#include "estimation/topology/branch_states.hpp"

namespace meridian::estimation {
namespace {

// An error of 5σ/√r passes the tests at a redundancy of r, and the estimate takes 1 − r of it. Below this,
// that and the noise can be six of the estimate's sigmas.
constexpr double borne_out_redundancy = 0.55;
// The view of one neighbour gives several times as much.
constexpr double untested_redundancy = 0.1;

// A station's own channels can't bear out its clock. Nor can neighbours that were chosen for agreeing with
// it.
bool meets_another_in_peace(const Layout& layout, const solver::Solution& full, const Selection& selection,
                            StationIndex station) {
  const auto is_others = [&](ChannelIndex viewer) {
    return layout.owners[viewer] != station && full.used[viewer] != 0;
  };
  bool meets = false;
  for (auto [channel, last] = layout.channels_of(station); channel < last; ++channel) {
    if (selection.standing(channel) != Standing::used && begins_dispute(selection.reason(channel)))
      return false;
    meets = meets || (full.used[channel] != 0 &&
                      std::ranges::any_of(layout.viewers_of[layout.meters[channel].seen_bus], is_others));
  }
  return meets;
}

}  // namespace

void mark_borne_out(const Layout& layout, const solver::Solution& full, const Selection& selection,
                    Flags& buses) {
  buses.assign(layout.bus_count, 0);
  StationIndex station = -1;
  bool meets = false;
  for (const ChannelIndex channel : layout.signed_channels) {
    const std::int32_t bus = layout.places[channel] - layout.rows->branch_count();
    if (bus < 0 || full.redundancies[channel] < borne_out_redundancy) continue;
    if (std::exchange(station, layout.owners[channel]) != layout.owners[channel])
      meets = meets_another_in_peace(layout, full, selection, station);
    if (meets) buses[bus] = 1;
  }
}

void flag_lone_suspects(const Layout& layout, std::span<const Complex> values_pu,
                        const solver::Solution& full, Selection& selection) {
  // No voltage sensor's fault could make a current vanish, or swell into a short circuit's.
  const auto is_unusual = [&](ChannelIndex current) {
    const double usual_pu = std::sqrt(layout.branches[layout.meters[current].branch].usual_flow_squared);
    return selection.was_delivered(current) &&
           (size_of(values_pu[current]) > 2 * usual_pu + fault_current_min_pu ||
            flow_at(layout, selection, values_pu, current) != Flow::flowing);
  };
  // From one end a short circuit can read like an ordinary flow, and a voltage sensor is right through that.
  const auto passes_through = [&](ChannelIndex current) {
    const ChannelIndex opposite = layout.meters[current].opposite;
    return opposite >= 0 && selection.was_delivered(current) && selection.was_delivered(opposite) &&
           size_of(values_pu[current] + values_pu[opposite]) < fault_current_min_pu;
  };
  const auto is_seen_split = [&](BusIndex bus) {
    return std::ranges::any_of(layout.viewers_of[bus], [&](ChannelIndex viewer) {
      return selection.standing(viewer) != Standing::used &&
             selection.reason(viewer) == Reason::switches_disagree;
    });
  };
  std::vector<ChannelIndex> blamed;
  selection.for_each_switched([&](BranchIndex branch) {
    const auto currents = layout.currents_on[branch];
    const BranchModel& model = layout.branches[branch];
    if (selection.branch(branch) == BranchState::in_doubt && std::ranges::none_of(currents, is_unusual) &&
        std::ranges::any_of(currents, passes_through) && !is_seen_split(model.from) &&
        !is_seen_split(model.to))
      blamed.insert(blamed.end(), currents.begin(), currents.end());
  });
  for (const ChannelIndex channel : layout.signed_channels) {
    if (selection.standing(channel) == Standing::disputed && layout.meters[channel].is_current() &&
        !is_unusual(channel))
      blamed.push_back(channel);
  }
  for (const ChannelIndex current : blamed) {
    const Meter& meter = layout.meters[current];
    if (meter.is_signed && meter.voltage >= 0 && selection.was_delivered(current) &&
        full.redundancies[meter.voltage] < untested_redundancy)
      selection.demote(meter.voltage, Standing::flagged, Reason::branch_in_doubt);
  }
}

}  // namespace meridian::estimation
