#pragma once

#include "base/team.hpp"
#include "estimation/screening/fringe.hpp"
#include "estimation/signed/signed_state.hpp"

namespace meridian::estimation {

// What several accused stations mean for the buses round them, whose own stations may be lying too.
class Crowds {
 public:
  struct Evidence {
    const solver::Solution& full;
    const SignedState& signed_only;
    const SignedState& undisputed;
    std::span<const BusIndex> absurd;  // Named for their injections.
  };

  // Not `widens_sigmas` in a network that is declared exact.
  Crowds(const Layout& layout, bool widens_sigmas);

  void find(const Evidence& evidence, const Selection& selection, Team& team);
  // The part of that which must be done again if rows are flagged, though not accused.
  void mark_adrift(const Evidence& evidence, const Selection& selection);

  [[nodiscard]] bool is_beside_liars(BusIndex bus) const { return beside_liars_[bus] != 0; }
  [[nodiscard]] bool is_adrift(BusIndex bus) const { return adrift_[bus] != 0 || near_crowds_[bus] != 0; }
  // Calls visit(bus, sigma_pu) for each that needs so large a sigma if it is unchecked, bounds permitting.
  void for_each_least_sigma(const std::function<void(BusIndex, double)>& visit) const;

 private:
  void mark_beside_liars(const Evidence& evidence, const Selection& selection);
  void mark_near_crowds(const Evidence& evidence, const Selection& selection, Team& team);
  void allow_for_bends(std::span<const BusIndex> plotted, std::span<const BusIndex> unsettled,
                       const Evidence& evidence, const Selection& selection);
  void find_seen_only_by_liars(const Selection& selection);

  const Layout& layout_;
  bool widens_sigmas_;
  const UsualSteps case_steps_;
  Flags signed_islands_;
  Flags signed_channels_;
  Fringe fringe_;
  std::vector<std::pair<BusIndex, double>> least_sigmas_pu_;
  bool has_pockets_ = false;
  std::vector<ChannelIndex> accused_;  // Unsigned ones.
  Flags is_accused_;                   // The same by channel.
  std::vector<BusIndex> seen_only_by_liars_;
  // By bus.
  Flags adrift_, beside_liars_, near_crowds_;
};

}  // namespace meridian::estimation
