#pragma once

#include "base/identity.hpp"
#include "estimation/selection.hpp"
#include "estimation/views.hpp"

namespace meridian::estimation {

// Decides which buses no one station or concentrator can move by 0.02 pu unnoticed.
//
// A witness against a suspect is a value for the bus worked out from a few rows near it, none of them the
// suspect's. The suspect can't change it, and the estimate is tested against it. So the suspect can move the
// estimate no further than that test allows, and a bus is checked if every suspect has a witness for which
// this is under 0.02 pu. Failing to find a witness only withholds the status.
class Witnesses {
 public:
  explicit Witnesses(const Layout& layout);

  // `wanted` goes by bus. The estimate is tested at all buses that it marks.
  void examine(const solver::Problem& problem, const solver::Solution& solution, const Selection& selection,
               const std::vector<NodeId>& sole_paths, const Flags& wanted, solver::Team& team);

  [[nodiscard]] bool checked(BusIndex bus) const { return outcomes_[bus] == Outcome::checked; }
  // Flags the unsigned stations at buses where the estimate failed a test.
  void flag_contradicted(Selection& selection) const;

 private:
  enum class Outcome : std::uint8_t { unchecked, checked, contradicted };
  class Search;

  const Layout& layout_;
  std::vector<std::int32_t> speakers_;  // By row: who alone could forge it, or one of the constants.
  std::vector<View> views_;             // By channel.
  std::vector<Outcome> outcomes_;       // By bus.
};

}  // namespace meridian::estimation
