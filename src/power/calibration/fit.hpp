#pragma once

// The likeliest values of the unknowns, and which of them are faulty.
//
// The relations never determine them all: every gain may be multiplied by one factor, and so may a line's
// admittances and its currents. The priors settle that, so what the readings can't tell stays in the sigmas.

#include "calibration/normal_matrix.hpp"
#include "calibration/unknowns.hpp"

namespace meridian::calibration {

class Fit {
 public:
  // It starts with every unknown sound. Both arguments must outlive it.
  Fit(const Unknowns& unknowns, std::span<const Evidence> evidence);

  // Takes unknowns as faulty or sound until no one change makes the readings likelier.
  void choose_faults();
  [[nodiscard]] bool is_faulty(Unknown unknown) const { return faulty_[unknown]; }
  // The sound unknowns that would explain the readings nearly as well in place of this faulty one.
  [[nodiscard]] std::vector<Unknown> rivals_of(Unknown fault) const;
  // Takes these as faulty too, and all others that may well be, so that the sigmas hold whichever are.
  void allow_for(std::span<const Unknown> suspects);

  [[nodiscard]] std::span<const double> values() const { return values_; }
  [[nodiscard]] double variance_of(Unknown unknown) const { return matrix_.inverse(unknown, unknown); }
  // For a channel's angle and its clock, or for a line's impedance and resistance.
  [[nodiscard]] double variance_of_sum(Unknown one, Unknown other) const {
    return variance_of(one) + variance_of(other) + 2 * matrix_.inverse(one, other);
  }

 private:
  // The covariances of one unknown with all, from which follows what changing its prior does to each.
  struct Change {
    std::vector<double> covariances;
    double value = 0;
    double gain = 0;
  };

  void solve();
  [[nodiscard]] double prior_variance(Unknown unknown, bool faulty) const;
  [[nodiscard]] Change change_of(Unknown unknown) const;
  // The logarithm of the odds that it is faulty, with the others as they are, or after a change of another.
  [[nodiscard]] double odds_of(Unknown unknown, const Change* after = nullptr) const;

  const Unknowns& unknowns_;
  std::span<const Evidence> evidence_;
  std::vector<double> values_;
  std::vector<bool> faulty_;
  std::vector<Unknown> tested_;  // Those in some relation.
  NormalMatrix matrix_;
};

}  // namespace meridian::calibration
