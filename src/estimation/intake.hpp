#pragma once

#include "estimation/readings.hpp"
#include "estimation/selection.hpp"

namespace meridian::estimation {

// One timestamp's readings, reduced to one plausible value for each channel that has any.
class Intake {
 public:
  Intake(const Layout& layout, double model_error);

  // Marks what is missing or unfit in `selection`, and chooses among copies that differ.
  void take(const Readings& readings, Selection& selection);

  [[nodiscard]] std::span<const Complex> values_pu() const { return values_pu_; }
  // By station: the concentrator that alone vouches for its values, or 0 if none could have changed them alone.
  [[nodiscard]] const std::vector<NodeId>& sole_paths() const { return sole_paths_; }
  // Findings that the selection doesn't hold: alarms on concentrators, and remarks that bear on no value.
  [[nodiscard]] const std::vector<Finding>& notes() const { return notes_; }

 private:
  struct Dispute;

  void screen(StationIndex station, Selection& selection) const;
  void settle(const Readings& readings, Selection& selection);
  void ask_neighbours(std::vector<Dispute>& disputes, const Selection& selection) const;

  const Layout& layout_;
  double model_error_;
  std::vector<Complex> values_pu_;
  std::vector<NodeId> sole_paths_;
  std::vector<Finding> notes_;
};

// Whether a finding is about a frame that was refused beside the one in use. Anyone can cause such a
// finding, so it must not count against the genuine frame.
bool concerns_refused_copy(const Finding& finding);

}  // namespace meridian::estimation
