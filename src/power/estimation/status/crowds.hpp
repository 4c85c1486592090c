#pragma once

#include "base/team.hpp"
#include "estimation/screening/fringe.hpp"
#include "estimation/signed/signed_state.hpp"
#include "grid/disjoint_sets.hpp"

namespace meridian::estimation {

// What several accused stations mean for the buses round them, whose own stations may be lying too.
class Crowds {
 public:
  struct Evidence {
    const solver::Solution& full;
    const SignedState& signed_only;
    std::span<const BusIndex> absurd;  // Named for their injections.
  };

  // Not `widens_sigmas` in a network that is declared exact.
  Crowds(const Layout& layout, bool widens_sigmas);

  // `solve_undisputed` is called once, beside the work that doesn't need it. Its result must last.
  void find(const Evidence& evidence, const std::function<const SignedState&()>& solve_undisputed,
            const Selection& selection, Team& team);
  // The part of that which must be done again if rows are flagged, though not accused.
  void mark_adrift(const solver::Solution& full, const Selection& selection);
  // After `find`. Only least_sigma_pu() waits for this, so it may run beside the readers of the rest.
  void allow_for_bends(const solver::Solution& full, const Selection& selection);

  [[nodiscard]] bool is_beside_liars(BusIndex bus) const { return beside_liars_[bus] != 0; }
  [[nodiscard]] bool is_adrift(BusIndex bus) const { return adrift_[bus] != 0 || near_crowds_[bus] != 0; }
  // It needs so large a sigma if it is unchecked, bounds permitting. 0 for most.
  [[nodiscard]] double least_sigma_pu(BusIndex bus) const {
    return seen_only_by_liars_[bus] != 0 ? solver::absent : has_room_[bus] != 0 ? least_sigmas_pu_[bus] : 0;
  }

 private:
  void list_accused(const Selection& selection);
  void find_pockets(const solver::Solution& full, const Selection& selection);
  void tie_pockets();
  void mark_beside_liars(const Evidence& evidence, const Selection& selection);
  void find_plots(const Selection& selection);
  void outline_fringe();
  void mark_near_crowds(const Evidence& evidence, const Selection& selection);
  void find_seen_only_by_liars(const Selection& selection);

  const Layout& layout_;
  bool widens_sigmas_;
  const UsualSteps case_steps_;
  Flags in_signed_island_;  // By bus.
  Flags signed_channels_;
  Fringe fringe_;
  const SignedState* undisputed_ = nullptr;
  bool has_pockets_ = false;
  Stream<grid::DisjointSets::Pair> links_;
  grid::DisjointSets pockets_{0};
  std::vector<ChannelIndex> accused_;  // Unsigned ones.
  Flags is_accused_;                   // The same by channel.
  std::vector<BusIndex> plotted_, unsettled_;
  // By bus.
  Flags adrift_, beside_liars_, near_crowds_, seen_only_by_liars_, has_room_;
  Stream<double> least_sigmas_pu_;  // Where it has room for a bend.
};

}  // namespace meridian::estimation
