#include "estimation/status/borne_out.hpp"

#include <algorithm>

namespace meridian::estimation {

bool is_borne_out(const Layout& layout, const Selection& selection, ChannelIndex channel) {
  const auto is_sound = [&](ChannelIndex viewer) {
    const Meter& meter = layout.meters[viewer];
    return selection.standing(viewer) == Standing::used && meter.voltage >= 0 &&
           selection.standing(meter.voltage) == Standing::used &&
           (!meter.is_current() || selection.closed(meter.branch));
  };
  return is_sound(channel) &&
         std::ranges::any_of(layout.viewers_of[layout.meters[channel].seen_bus], [&](ChannelIndex viewer) {
           return layout.owners[viewer] != layout.owners[channel] && is_sound(viewer);
         });
}

bool agrees_with_a_neighbour(const Layout& layout, const Selection& selection, StationIndex station) {
  for (auto [channel, last] = layout.channels_of(station); channel < last; ++channel) {
    if (is_borne_out(layout, selection, channel)) return true;
  }
  return false;
}

}  // namespace meridian::estimation
