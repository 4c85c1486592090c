#pragma once

#include "estimation/analysis.hpp"
#include "estimation/full/full_solve.hpp"
#include "estimation/signed/signed_state.hpp"
#include "estimation/status/crowds.hpp"
#include "estimation/status/tap_floors.hpp"
#include "estimation/status/witnesses.hpp"
#include "solver/observability.hpp"

namespace meridian::estimation {

// Turns the solves into what is published of each bus: its status, value, sigma and bound.
class BusStates {
 public:
  struct Evidence {
    const solver::Problem& problem;  // The full solve's.
    const solver::Solution& full;
    const SignedState& signed_only;
    const SignedState& undisputed;
    const std::vector<NodeId>& sole_paths;
    std::span<const Complex> delivered_pu;  // By channel, whether used or not.
    std::span<const BusIndex> absurd;       // Named for their injections.

    [[nodiscard]] Crowds::Evidence for_crowds() const { return {full, signed_only, undisputed, absurd}; }
  };

  // The caller keeps `ties` up to date.
  BusStates(const Analysis& analysis, const ShownTies& ties, double model_error);

  void examine(const Evidence& evidence, const Selection& selection, Team& team);
  // Flags the stations whose buses contradict their witnesses. That is rare, and what went by the flags is
  // then done again.
  void flag_contradicted(const Evidence& evidence, Selection& selection, Team& team);
  [[nodiscard]] std::vector<BusState> assess(const Evidence& evidence, const Selection& selection,
                                             Team& team) const;
  // After that, once the states have their loose bounds. A bus that no reading ties to the grid may have
  // been cut off unseen. So it is contested, and its loose bound reaches to nothing or, if it may have a
  // generator, to any voltage.
  void widen_untied(const solver::Problem& problem, const solver::Solution& full, const Selection& selection,
                    std::span<BusState> states, Team& team) const;
  // Then this. A bus that is contested, or that only accused
  // stations see, may rest on false readings, so its sigma comes from its bound.
  void widen_doubtful_sigmas(const Selection& selection, std::span<const Complex> delivered_pu,
                             std::span<BusState> states) const;
  [[nodiscard]] const Crowds& crowds() const { return crowds_; }

 private:
  void mark_flagged(const Evidence& evidence, const Selection& selection, Team& team);
  void mark_unsteady(const Evidence& evidence);
  void mark_dead(const Evidence& evidence, const Selection& selection);
  void widen_contested(const Evidence& evidence, const Selection& selection,
                       std::vector<BusState>& states) const;
  [[nodiscard]] double overvoltage_miss_pu(BusIndex bus, Complex value_pu, const Selection& selection,
                                           std::span<const Complex> delivered_pu) const;
  [[nodiscard]] BusState state_of(const Evidence& evidence, BusIndex bus) const;
  [[nodiscard]] BusState bounded_state(const Evidence& evidence, BusIndex bus) const;

  const Layout& layout_;
  const ShownTies& ties_;
  std::span<const std::int32_t> spurs_;
  Witnesses witnesses_;
  const Taps& taps_;
  solver::Observability observability_;
  solver::Observability sharp_, sharp_unflagged_;  // Without the weak rows.
  double stray_max_pu_;
  bool contests_untied_;  // Not in a network that is declared exact.
  Crowds crowds_;
  TapFloors tap_floors_;
  bool has_dead_buses_as_modelled_ = true;

  // By bus.
  Flags empty_stubs_;
  Flags wanted_;
  Flags withheld_;
  Flags keeps_signed_value_;
  Flags unsteady_;  // Nobody reads it, and the current that shows it may be in the middle of a step.
  Flags dead_;
  Flags rests_on_flagged_;
};

}  // namespace meridian::estimation
