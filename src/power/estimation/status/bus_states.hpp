#pragma once

#include "estimation/analysis.hpp"
#include "estimation/injections/loose_bounds.hpp"
#include "estimation/signed/signed_state.hpp"
#include "estimation/status/crowds.hpp"
#include "estimation/status/quarrels.hpp"
#include "estimation/status/reliance.hpp"
#include "estimation/status/witnesses.hpp"

namespace meridian::estimation {

// Turns the solves into what is published of each bus: its status, value, sigma and bound.
class BusStates {
 public:
  // The caller keeps these up to date.
  struct Facts {
    const ShownTies& ties;
    const Reliance& reliance;
    const Quarrels& quarrels;
    const Crowds& crowds;
    const LooseBounds& loose_bounds;
  };
  struct Solves {
    const solver::Problem& problem;  // The full solve's.
    const solver::Solution& full;
    const SignedState& signed_only;
    const std::vector<NodeId>& sole_paths;
    std::span<const Complex> delivered_pu;  // By channel, whether used or not.
  };
  struct Evidence : Solves {
    const SignedState& undisputed;
  };

  BusStates(const Analysis& analysis, const Facts& facts, double model_error);

  // These two come first, and may run side by side.
  void hear_witnesses(const Solves& evidence, const Selection& selection, Team& team);
  void mark_dead(const Solves& evidence, const Selection& selection);
  [[nodiscard]] const Witnesses& witnesses() const { return witnesses_; }

  // As `assess` will find, beside which it may run.
  [[nodiscard]] bool is_anchored_and_live(const Evidence& evidence, BusIndex bus) const;
  // Fills `states`. Returns the buses that have the signed solve's value in place of the full one's.
  std::vector<BusIndex> assess(const Evidence& evidence, const Selection& selection,
                               std::span<BusState> states, Team& team);
  // Once the bounds are final. A bus that is contested, or that only accused stations see, may rest on false
  // readings, so its sigma comes from its bound.
  void widen_doubtful_sigmas(const Selection& selection, std::span<const Complex> delivered_pu,
                             std::span<BusState> states, Team& team) const;
  // After that: its sigma is well above the solve's, and a false reading may be the cause.
  [[nodiscard]] bool is_widened_for_liars(BusIndex bus, const BusState& state) const;

 private:
  enum class Basis : std::uint8_t { none, signed_solve, full_solve };

  [[nodiscard]] Basis basis_of(const Evidence& evidence, BusIndex bus) const;
  // Nobody reads it, and the current that shows it may be in the middle of a step.
  [[nodiscard]] bool is_unsteady(const SignedState& signed_only, BusIndex bus) const;
  void widen_if_untied(const Solves& evidence, const Selection& selection, BusIndex bus,
                       BusState& state) const;
  void widen_contested(const Evidence& evidence, const Selection& selection, std::span<const BusIndex> buses,
                       std::span<BusState> states) const;
  [[nodiscard]] double overvoltage_miss_pu(BusIndex bus, Complex value_pu, const Selection& selection,
                                           std::span<const Complex> delivered_pu) const;
  // These write in place, as copying a state that has just been written stalls the processor.
  void assess(const Evidence& evidence, BusIndex bus, BusState& state);
  void assess_bounded(const Evidence& evidence, BusIndex bus, BusState& state) const;

  const Layout& layout_;
  const ShownTies& ties_;
  const Reliance& reliance_;
  const Quarrels& quarrels_;
  const Crowds& crowds_;
  const LooseBounds& loose_bounds_;
  std::span<const std::int32_t> spurs_;
  Witnesses witnesses_;
  const Taps& taps_;
  double stray_max_pu_;
  bool contests_untied_;  // Not in a network that is declared exact.
  bool has_dead_buses_as_modelled_ = true;

  // By bus.
  Flags empty_stubs_;
  Flags wanted_;
  Flags dead_;
  Stream<double> solved_sigmas_pu_;  // With taps. Only where the status is checked or unchecked.
};

}  // namespace meridian::estimation
