#pragma once

#include "estimation/injections/enclosure.hpp"
#include "estimation/signed/signed_solve.hpp"

namespace meridian::estimation {

// Gives BusState::loose_bound_pu.
//
// Unsigned data may have switched a branch rightly or wrongly. So the bound holds both with the branches as
// the model and signed data have them, and as the estimate does. A forged trip or split can only widen it.
class LooseBounds {
 public:
  LooseBounds(const Analysis& analysis, Team& team);

  // After the signed solve's run().
  void enclose_as_signed(const SignedSolve& signed_solve, const Positions& positions);
  // After that. `branch_open` is the full solve's. It does nothing if that is as last time.
  void enclose_as_estimated(const SignedSolve& signed_solve, const Positions& positions, Flags branch_open);
  // After both: for a bus that has this value and no bound.
  [[nodiscard]] double of(BusIndex bus, Complex value_pu) const;

 private:
  const Analysis& analysis_;
  std::vector<BusIndex> rearranged_;  // The buses that have split or joined, and their neighbours.
  Enclosure as_signed_, as_estimated_;
  bool branches_differ_ = false;
  bool is_estimated_stale_ = true;
};

}  // namespace meridian::estimation
