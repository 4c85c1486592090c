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
    const auto has_fallen_silent = [&](ChannelIndex other) {
      return !selection.was_delivered(other) && selection.reason(other) <= Reason::stamp_far_from_now &&
             !was_unheard(*layout.model, one, other);
    };
    if (std::ranges::any_of(buses_that_test(layout, one.channel), [&](BusIndex bus) {
          return std::ranges::any_of(layout.channels_touching[bus], has_fallen_silent);
        }))
      selection.demote(one.channel, Standing::flagged, Reason::quarantined);
  }
}

}  // namespace meridian::estimation
