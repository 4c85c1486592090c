#pragma once

#include <optional>

#include "base/identity.hpp"
#include "estimation/facts/shown_ties.hpp"
#include "estimation/full/fleet.hpp"
#include "estimation/selection.hpp"
#include "estimation/status/witness_search.hpp"

namespace meridian::estimation {

// Decides which buses no one station or concentrator can move by 0.02 pu unnoticed.
//
// A witness against a suspect is a value for the bus worked out from a few rows near it, none of them the
// suspect's. The suspect can't change it, and the estimate is tested against it. So the suspect can move the
// estimate no further than that test allows, and a bus is checked if every suspect has a witness for which
// this is under 0.02 pu. Failing to find a witness only withholds the status.
class Witnesses {
 public:
  // `spurs` are spur_widths(). With none it asks for no tie to the grid, like release 0.2.
  Witnesses(const Layout& layout, const ShownTies& ties, std::span<const std::int32_t> spurs,
            double model_error);

  // Begins anew, with no bus examined.
  void summon(const solver::Problem& problem, const Selection& selection,
              const std::vector<NodeId>& sole_paths, Team& team);
  // Tests the estimate at the buses that `wanted` marks, and forgets the others. It may be called again with
  // other marks, and then works only on the new ones.
  void examine(const solver::Problem& problem, const solver::Solution& solution, const Selection& selection,
               const Flags& wanted, Team& team);

  [[nodiscard]] bool checked(BusIndex bus) const { return outcomes_[bus] == Outcome::checked; }
  // Flags the unsigned stations at buses where the estimate failed a test. True if there were any.
  bool flag_contradicted(Selection& selection) const;

 private:
  enum class Outcome : std::uint8_t { unheard, unchecked, checked, contradicted };
  class Hearing;
  struct Viewer {
    ChannelIndex channel;
    StationIndex station;
  };

  void prefetch_for(BusIndex bus, const solver::Solution& solution) const;
  void grade_fleet(const solver::Problem& problem, const solver::Solution& solution, Team& team);
  void prepare_sums(double model_error);

  const Layout& layout_;
  const ShownTies& ties_;
  std::span<const std::int32_t> spurs_;
  Stream<Viewer> viewers_;                // As in Layout::viewers_of.
  Stream<std::int32_t> first_viewer_{0};  // By bus.
  std::vector<Speaker> station_speakers_;
  Stream<Speaker> speakers_;  // By row.
  Stream<View> views_;        // By channel.
  bool lies_are_widespread_ = false;
  std::vector<BusIndex> due_;
  std::vector<Outcome> outcomes_;  // By bus.

  // The search is slow, so it is done beforehand with every row present, and again only where one is not.
  Stream<Summand> summands_;
  Stream<std::int32_t> first_summand_{0};  // By sum.
  Stream<std::int32_t> first_sum_{0};      // By bus.
  Flags hopeless_;                         // By bus: even then, some station has no witness against it.

  // For a second hearing of the buses that stay unchecked at the default sigmas.
  Fleet fleet_;
  std::optional<Fleet::Grade> grade_;
  solver::Problem sharp_problem_;
  Stream<View> sharp_views_;
};

}  // namespace meridian::estimation
