#pragma once

#include "estimation/readings.hpp"
#include "estimation/selection.hpp"

namespace meridian::estimation {

// A signed channel that was in dispute passes every test once its opponents fall silent or break. Unless a
// neighbour bears it out, this flags it as `quarantined` if a reading that could have spoken against it has
// lost its value since, if all such readings are thrown out, or if a branch to them is in doubt. It changes
// no solve.
void flag_open_disputes(const Layout& layout, std::span<const DisputedChannel> disputed,
                        Selection& selection);

inline bool is_in_open_dispute(const Selection& selection, ChannelIndex channel) {
  return selection.standing(channel) == Standing::flagged && selection.reason(channel) == Reason::quarantined;
}

}  // namespace meridian::estimation
