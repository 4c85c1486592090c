#pragma once

// What a span of readings shows of each relation.
//
// A relation is linear, so whatever satisfies it in every reading satisfies it in every sum of them. The span
// therefore comes down to its principal components, which are fewer than the relation's channels. Only those
// that stand well above the noise are kept: a fit to the readings themselves would take noise for variety in
// the load, and give wrong values with small sigmas.

#include "calibration/relations.hpp"

namespace meridian::calibration {

// One way in which a relation's channels move together.
struct Pattern {
  std::vector<Complex> values_pu;  // By the relation's channels.
  double variance = 0;             // Of the relation's sum over these values, if every factor is right.
};

struct Evidence {
  Relation relation;
  std::vector<Pattern> patterns;  // The strongest first. Never empty.
};

// Takes in a span of any length in bounded memory. Nothing that it gives depends on an unusable channel.
class Gatherer {
 public:
  Gatherer(grid::ModelPtr model, const std::vector<bool>& usable);

  // By channel, and NaN where there is no reading. They are of one time, or means over one interval.
  void add(std::span<const Complex> values_pu);

  // Of the relations that had enough readings, less the readings that are unlike most.
  [[nodiscard]] std::vector<Evidence> evidence() const;

 private:
  // Neighbouring means are joined whenever there are too many.
  struct Series {
    Relation relation;
    std::vector<Complex> means_pu{};  // A row for each. The last may be a part of one.
    int readings_per_mean = 1;
    int readings_due = 0;  // To the last mean.
  };

  grid::ModelPtr model_;
  std::vector<Series> series_;
};

}  // namespace meridian::calibration
