#include "estimation/status/borne_out.hpp"

#include <algorithm>

namespace meridian::estimation {

bool is_borne_out(const Layout& layout, const Selection& selection, ChannelIndex channel,
                  std::span<const UnmovedChannel> unmoved) {
  const auto is_sound = [&](ChannelIndex viewer) {
    const Meter& meter = layout.meters[viewer];
    return selection.standing(viewer) == Standing::used && meter.voltage >= 0 &&
           selection.standing(meter.voltage) == Standing::used &&
           (!meter.is_current() || selection.closed(meter.branch));
  };
  const auto may_be_old = [&](ChannelIndex one) {
    return std::ranges::binary_search(unmoved, one, {}, &UnmovedChannel::channel);
  };
  return is_sound(channel) &&
         std::ranges::any_of(layout.viewers_of[layout.meters[channel].seen_bus], [&](ChannelIndex viewer) {
           return layout.owners[viewer] != layout.owners[channel] && is_sound(viewer) &&
                  !may_be_old(viewer) && !may_be_old(layout.meters[viewer].voltage);
         });
}

bool agrees_with_a_neighbour(const Layout& layout, const Selection& selection, StationIndex station,
                             std::span<const UnmovedChannel> unmoved) {
  for (auto [channel, last] = layout.channels_of(station); channel < last; ++channel) {
    if (is_borne_out(layout, selection, channel, unmoved)) return true;
  }
  return false;
}

std::vector<UnmovedChannel> not_borne_out(const Layout& layout, const Selection& selection,
                                          std::span<const UnmovedChannel> unmoved) {
  std::vector<UnmovedChannel> left;
  std::ranges::copy_if(unmoved, std::back_inserter(left), [&](const UnmovedChannel& one) {
    return !agrees_with_a_neighbour(layout, selection, layout.owners[one.channel], unmoved);
  });
  return left.size() == unmoved.size() ? left : not_borne_out(layout, selection, left);
}

}  // namespace meridian::estimation
