#pragma once

#include "base/identity.hpp"
#include "estimation/facts/shown_ties.hpp"
#include "estimation/full/fleet.hpp"
#include "estimation/selection.hpp"
#include "estimation/status/witness_sums.hpp"

namespace meridian::estimation {

// Decides which buses no one station or concentrator can move by 0.02 pu unnoticed.
//
// A witness against a suspect is a value for the bus worked out from a few rows near it, none of them the
// suspect's. The suspect can't change it, and the estimate is tested against it. So the suspect can move the
// estimate no further than that test allows, and a bus is checked if every suspect has a witness for which
// this is under 0.02 pu. Failing to find a witness only withholds the status.
class Witnesses {
 public:
  // `spurs` are spur_widths().
  Witnesses(const Layout& layout, const UsualWitnesses& usual, const ShownTies& ties,
            std::span<const std::int32_t> spurs);

  // These three may run side by side. The first begins anew, with no bus examined.
  void summon(const solver::Problem& problem, const Selection& selection,
              const std::vector<NodeId>& sole_paths, Team& team);
  void list_due(const Flags& wanted);
  void grade_fleet(const solver::Problem& problem, const solver::Solution& solution);
  // Then this tests the estimate at the buses that are `wanted`.
  void examine(const solver::Problem& problem, const solver::Solution& solution, const Selection& selection,
               Team& team);

  [[nodiscard]] bool checked(BusIndex bus) const { return outcomes_[bus] == Outcome::checked; }
  // Flags the unsigned stations at buses where the estimate failed a test. False if there are no such buses.
  bool flag_contradicted(Selection& selection) const;

 private:
  enum class Outcome : std::uint8_t { unheard, unchecked, checked, contradicted };
  class Hearing;

  void prefetch_for(BusIndex bus, const solver::Solution& solution) const;
  void sharpen_views(Team& team);

  const Layout& layout_;
  const UsualWitnesses& usual_;
  const ShownTies& ties_;
  std::span<const std::int32_t> spurs_;
  std::vector<Speaker> station_speakers_;
  Stream<Speaker> speakers_;  // By row.
  Stream<View> views_;        // By channel.
  bool lies_are_widespread_ = false;
  std::vector<BusIndex> due_;
  std::vector<Outcome> outcomes_;  // By bus.

  mutable std::vector<KeptSearches> searches_;  // By bus, which one thread has at a time.

  // For a second hearing of the buses that stay unchecked at the default sigmas.
  Fleet fleet_;
  Fleet::Grade grade_{};
  solver::Problem sharp_problem_;
  Stream<View> sharp_views_;
};

}  // namespace meridian::estimation
