#pragma once

#include "estimation/selection.hpp"
#include "grid/arrangement.hpp"

namespace meridian::estimation {

// By bus: switches could join it to another, so its zero injection may not hold. `model` has its equipment.
Flags joinable_buses(const grid::Model& model);

// What readings show of the nodes within each bus, wherever its switches stand. Only those that the operator
// holds closed are taken to be.
//
// A branch end that carries a current is connected to something. If every way from it to other equipment
// passes the bus's anchor node, as at a single bar, it is thus joined to the bus. If every way passes a node
// whose voltage is read, as at two bars that each have a voltage channel, it is joined while those agree.
// Any other end may be in a section of its own.
class Yards {
 public:
  // `layout` is of `model` with that structure. With `signed_only`, other channels show nothing.
  Yards(const Layout& layout, const grid::Model& model, const grid::Structure& structure,
        std::span<const grid::SwitchIndex> held_closed, bool signed_only);

  struct Shown {
    ChannelIndex reference =
        -1;                  // A channel in use that surely reads the bus's own voltage, if there is one.
    bool is_whole = false;   // All its voltage channels are in use, and those that are live agree.
    bool is_parted = false;  // Two that were delivered are live, and disagree.
  };
  [[nodiscard]] Shown show(BusIndex bus, const Selection& selection,
                           std::span<const Complex> values_pu) const;
  [[nodiscard]] bool joins(const Shown& shown, BranchIndex branch, grid::End end) const {
    const Hold hold = holds_[2 * branch + static_cast<int>(end)];
    return hold == Hold::by_anchor || (hold == Hold::by_channels && shown.is_whole);
  }
  [[nodiscard]] bool joins(const Shown& shown, ChannelIndex voltage,
                           std::span<const Complex> values_pu) const;
  [[nodiscard]] bool is_at_reference(const Shown& shown, ChannelIndex voltage) const {
    return voltage == shown.reference ||
           (shown.reference >= 0 && seats_[voltage] == at_anchor && seats_[shown.reference] == at_anchor);
  }

  [[nodiscard]] const Layout& layout() const { return layout_; }
  // In increasing order. Every node of any other bus is joined to it whenever that matters.
  [[nodiscard]] std::span<const BusIndex> buses() const { return buses_; }
  [[nodiscard]] bool can_split(BusIndex bus) const { return can_split_[bus] != 0; }
  [[nodiscard]] bool is_rearranged(BusIndex bus) const { return is_rearranged_[bus] != 0; }
  [[nodiscard]] std::span<const ChannelIndex> voltages_at(BusIndex bus) const { return voltages_at_[bus]; }

 private:
  enum class Hold : std::uint8_t { by_anchor, by_channels, none };
  static constexpr std::int32_t at_anchor = -1, elsewhere = -2;

  [[nodiscard]] bool agree(ChannelIndex one, ChannelIndex other, std::span<const Complex> values_pu) const;

  const Layout& layout_;
  bool signed_only_;
  std::vector<Hold> holds_;  // By end.
  std::vector<std::int32_t>
      seats_;          // By voltage channel: the branch at whose end it is, or one of the above.
  Lists voltages_at_;  // By bus.
  Flags can_split_, is_rearranged_;  // By bus.
  std::vector<BusIndex> buses_;
};

}  // namespace meridian::estimation
