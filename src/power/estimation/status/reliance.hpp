#pragma once

#include "estimation/analysis.hpp"
#include "estimation/selection.hpp"
#include "estimation/status/tap_floors.hpp"
#include "solver/observability.hpp"

namespace meridian::estimation {

// Which buses owe their values to rows that are less than sound: flagged ones, and tap changers' weak rows.
class Reliance {
 public:
  explicit Reliance(const Analysis& analysis);

  // Once for each solve. No flag changes what this finds.
  void follow_solve(const solver::Problem& problem, const solver::Solution& full);
  // After that, and again if more rows are flagged.
  void follow_flags(const solver::Problem& problem, const Selection& selection, Team& team);

  // Without the flagged rows it would have no value, or only a tap changer's range would be known of it.
  [[nodiscard]] bool rests_on_flagged(BusIndex bus) const { return rests_on_flagged_[bus] != 0; }
  // It is near a row that still fails a test.
  [[nodiscard]] bool is_withheld(BusIndex bus) const { return withheld_[bus] != 0; }
  // It is in a signed row that the full solve has left out.
  [[nodiscard]] bool keeps_signed_value(BusIndex bus) const { return keeps_signed_value_[bus] != 0; }
  [[nodiscard]] double tap_floor_pu(BusIndex bus) const { return tap_floors_.sigma_pu(bus); }

 private:
  const Layout& layout_;
  bool has_taps_;
  solver::Observability unflagged_;
  solver::Observability sharp_, sharp_unflagged_;  // Without the weak rows.
  TapFloors tap_floors_;
  Flags present_;  // By row.
  // By bus.
  solver::FlagsView is_sharp_;
  Flags withheld_, keeps_signed_value_, rests_on_flagged_;
};

}  // namespace meridian::estimation
