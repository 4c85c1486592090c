#pragma once

#include "estimation/selection.hpp"

namespace meridian::estimation {

// What the channels in use plainly show of each bus's ties to the grid, from one sweep. Only the buses that
// this leaves open go to the slower rules in status/ties.hpp and status/connections.hpp.
class ShownTies {
 public:
  explicit ShownTies(const Layout& layout);

  // `small_currents` are Intake's.
  void update(const Selection& selection, std::span<const Complex> values_pu,
              std::span<const ChannelIndex> small_currents);

  [[nodiscard]] bool is_read(BusIndex bus) const { return shown_[transformers_.size() + bus] != 0; }
  // Or a current is read that flows to it.
  [[nodiscard]] bool is_connected(BusIndex bus) const { return ways_[bus] > 0; }
  // By two ways, or through a transformer, so that no short circuit on one line could be taking it.
  [[nodiscard]] bool is_sound(BusIndex bus) const { return ways_[bus] > 1; }
  // The closed branches whose meters read as they would if they were open, in increasing order.
  [[nodiscard]] std::span<const BranchIndex> idle_branches() const { return idle_; }
  [[nodiscard]] bool carries_flow(BranchIndex branch) const { return shown_[branch] != 0; }  // And is closed.

 private:
  const Layout& layout_;
  Flags transformers_;              // By branch.
  Flags telling_;                   // By row.
  Flags shown_;                     // As Layout::places.
  std::vector<std::uint8_t> ways_;  // By bus, up to 2. Its own voltage or a transformer counts for both.
  std::vector<BranchIndex> idle_;
};

}  // namespace meridian::estimation
