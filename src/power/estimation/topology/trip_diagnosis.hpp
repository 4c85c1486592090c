#pragma once

#include <optional>

#include "estimation/selection.hpp"

namespace meridian::estimation {

// |V|² of how far the voltages at a branch's ends are from those of a closed branch that carries nothing.
double idle_gap_squared(const Layout& layout, BranchIndex branch, Complex from_pu, Complex to_pu);

// Says what became of a branch that has lost its flow. The cause may lie beyond it: in a generator that
// tripped, or in the next branch of a chain.
class TripDiagnosis {
 public:
  // `lost` is every branch that has lost its flow, in increasing order.
  TripDiagnosis(const Layout& layout, std::span<const Complex> values_pu, const Selection& selection,
                std::span<const BranchIndex> lost)
      : layout_(layout), values_pu_(values_pu), selection_(selection), lost_(lost) {}

  // Then it is open, whatever else happened.
  [[nodiscard]] bool ends_differ(BranchIndex branch) const;
  [[nodiscard]] bool ends_are_seen(BranchIndex branch) const;
  [[nodiscard]] bool lost_another_near(BranchIndex branch) const;
  // It is the only way to a small pocket that nothing shows live, and that may have a generator.
  [[nodiscard]] bool leads_to_source(BranchIndex branch) const;
  // More than its idleness speaks of one: a dead side, missing charging, or another branch that has opened.
  [[nodiscard]] bool shows_a_trip(BranchIndex branch) const;
  // Both sides have a voltage somewhere, or are too large to have none.
  [[nodiscard]] bool ends_are_live(BranchIndex branch) const;
  // In doubt if one in series with it may be the one that opened, or a value carried across it would be a
  // guess.
  [[nodiscard]] BranchState outcome_for(BranchIndex branch) const;
  // Those that carry only its flow, and any of which may be the one that opened.
  [[nodiscard]] std::vector<BranchIndex> unmetered_in_series(BranchIndex branch) const;

 private:
  struct Pocket;
  enum class Lost : std::uint8_t { avoided, crossed };
  enum class Precision : std::uint8_t {
    close,
    rough
  };  // A rough voltage may be off by a tap changer's range.

  [[nodiscard]] Pocket pocket_at(BusIndex entrance, BusIndex across, Lost lost) const;
  [[nodiscard]] BranchState beside_unlit(BranchIndex branch, const Pocket& unlit, const Pocket& other) const;
  [[nodiscard]] std::optional<Complex> voltage_at(BusIndex bus, Precision precision = Precision::close) const;
  [[nodiscard]] bool is_joint(BusIndex bus) const;

  const Layout& layout_;
  std::span<const Complex> values_pu_;
  const Selection& selection_;
  std::span<const BranchIndex> lost_;
};

}  // namespace meridian::estimation
