#pragma once

#include "estimation/screening/fits.hpp"
#include "estimation/signed/signed_state.hpp"

namespace meridian::estimation {

// The buses round a forgery by several stations, and what the signed values lead one to expect there.
//
// Elsewhere a station is honest until something contradicts it. Next to a proven plot it is about as likely
// to be in it, and gaps and exclusions may have left nobody to contradict it. So there a voltage is only as
// good as the evidence in its favour.
class Fringe {
 public:
  struct Evidence {
    const solver::Solution& solution;
    const SignedState& signed_state;
    const UsualSteps& usual;
    const Selection& selection;

    [[nodiscard]] bool has_value(BusIndex bus) const {
      return solution.variances[bus] <= square(observable_sigma_max_pu);
    }
    [[nodiscard]] bool is_anchor(BusIndex bus) const {
      return signed_state.variances[bus] <= square(anchored_sigma_max_pu);
    }
  };
  struct Bus {
    BusIndex bus;
    int lines_away;
    bool is_ringed;  // It is in such a pocket, and all the stations round that are accused.
    View value;
    View expected;  // It doesn't exist if no signed value is near.
  };

  // Whether it takes in what hangs from it alone. That is reason to claim less there, but not to name anyone.
  enum class Spurs : std::uint8_t { left_out, included };

  explicit Fringe(const Layout& layout, Spurs spurs = Spurs::left_out);

  // First this, which needs no solve. It reaches so many lines from the substations of the `plotted` buses.
  // The `lesser` buses count as a line away.
  void outline(std::span<const BusIndex> plotted, int lines_max, std::span<const BusIndex> lesser = {});
  // Then, once: those buses that have a value that is not anchored. A small pocket that gaps cut off from
  // every anchor is in it whole, if at all.
  std::vector<Bus> find(const Evidence& evidence);

 private:
  struct Leg {
    BusIndex far_bus;
    BranchIndex branch : 30;
    bool is_forward : 1;
    bool is_line : 1;  // It joins two substations.
  };

  [[nodiscard]] std::span<const Leg> legs_at(BusIndex bus) const {
    return {legs_.data() + first_legs_[bus], legs_.data() + first_legs_[bus + 1]};
  }
  // Returns, by bus, those that are ringed.
  Flags add_pockets(int lines_max, const Evidence& evidence);
  void add_spurs(int lines_max, const Evidence& evidence);
  void carry_signed_values(const Evidence& evidence);

  static constexpr std::int8_t outside = 127;

  const Layout& layout_;
  Spurs spurs_;
  Stream<Leg> legs_;
  Stream<std::int32_t> first_legs_{0};  // By bus, and one more.
  int lines_max_ = 0;
  std::vector<BusIndex> region_;
  std::vector<std::int8_t> lines_away_;  // By bus: from the plot.
  std::vector<View> expected_;           // By bus. It holds only in the region.
};

}  // namespace meridian::estimation
