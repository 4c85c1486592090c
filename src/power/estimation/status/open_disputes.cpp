#include "estimation/status/open_disputes.hpp"

#include <algorithm>

#include "estimation/status/borne_out.hpp"

namespace meridian::estimation {
namespace {

// Those that its station sees, and the nearest that zero injections join to them.
std::vector<BusIndex> buses_that_test(const Layout& layout, ChannelIndex channel) {
  constexpr std::size_t buses_max = 64;
  std::vector<BusIndex> buses;
  const auto add_buses_of = [&](RowIndex row) {
    if (row < 0) return;
    for (const solver::Term& term : layout.rows->terms(row)) {
      if (std::ranges::count(buses, term.bus) == 0) buses.push_back(term.bus);
    }
  };
  for (auto [own, last] = layout.channels_of(layout.owners[channel]); own < last; ++own) add_buses_of(own);
  for (std::size_t next = 0; next < buses.size() && buses.size() < buses_max; ++next) {
    const BusIndex bus = buses[next];
    add_buses_of(layout.rows->zero_injection_row(bus));
    for (const BusIndex neighbour : layout.neighbours_of[bus])
      add_buses_of(layout.rows->zero_injection_row(neighbour));
  }
  return buses;
}

bool was_unheard(const grid::Model& model, const DisputedChannel& dispute, ChannelIndex index) {
  const grid::Channel& channel = model.channels[index];
  const StationId station = model.stations[channel.station].id;
  return dispute.unheard &&
         (std::ranges::binary_search(*dispute.unheard, ChannelName{station, ""}) ||
          std::ranges::binary_search(*dispute.unheard, ChannelName{station, channel.name}));
}

}  // namespace

void flag_open_disputes(const Layout& layout, std::span<const DisputedChannel> disputed,
                        Selection& selection) {
  for (const DisputedChannel& one : disputed) {
    if (selection.standing(one.channel) != Standing::used) continue;
    if (layout.meters[one.channel].is_current()
            ? is_borne_out(layout, selection, one.channel)
            : agrees_with_a_neighbour(layout, selection, layout.owners[one.channel]))
      continue;
    // The misfit may have been laid on its own branches instead, and nothing is tested across those then.
    bool has_lost_a_witness = std::ranges::any_of(
        layout.topology.ends_at(layout.meters[one.channel].seen_bus),
        [&](const grid::BranchEnd& end) { return selection.branch(end.branch) == BranchState::in_doubt; });
    bool has_an_outcast = false, has_a_witness = false;
    for (const BusIndex bus : buses_that_test(layout, one.channel)) {
      for (const ChannelIndex other : layout.channels_touching[bus]) {
        if (!selection.was_delivered(other)) {
          has_lost_a_witness |= !was_unheard(*layout.model, one, other);
        } else if (layout.owners[other] != layout.owners[one.channel]) {
          (selection.in_use(other) ? has_a_witness : has_an_outcast) = true;
        }
      }
    }
    // One that a test throws out is most often the liar that began the dispute, so any other's word ends it.
    if (has_lost_a_witness || (has_an_outcast && !has_a_witness))
      selection.demote(one.channel, Standing::flagged, Reason::quarantined);
  }
}

}  // namespace meridian::estimation
