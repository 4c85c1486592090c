#pragma once

#include "estimation/facts/bus_injections.hpp"
#include "estimation/facts/shown_ties.hpp"
#include "estimation/injections/balance.hpp"
#include "estimation/injections/injection_model.hpp"
#include "estimation/status/unseen_trips.hpp"

namespace meridian::estimation {

struct Quarrel {
  BusIndex bus = 0;
  double shift_pu = 0;             // By which it may have moved the bus.
  bool is_over_a_reading = false;  // One that was left out. An excess or a gap accuses no meter.
  // A reading that is far off, from a station that is otherwise in use. Other signs are too weak to contest a
  // bus: limits may be out of date, and a station that is out as a whole is likelier to be the one at fault.
  bool is_grave = false;
};

// A test that fails shows that something is wrong, but only a third witness shows what. A short circuit or a
// forgery can get the honest reading left out, or pass for a load, and then the value is off by the size of
// the quarrel. So where fewer than two stations see a bus, its sigma and loose bound cover the quarrels
// beside it, and it isn't `checked`. This goes by the readings and the selection alone, so that it can be
// replayed.
class Quarrels {
 public:
  // The caller keeps `solved_injections` and `ties` up to date.
  Quarrels(const Layout& layout, const InjectionModel& injections, const BusInjections& solved_injections,
           const ShownTies& ties, double model_error);

  // No flag changes what this finds.
  void find(const Solved& solved, const Selection& selection, std::span<const Complex> delivered_pu,
            Team& team);
  // For a bus that has a loose bound. A reading that was left out may be all that shows a switching, which
  // that bound doesn't allow for.
  void widen(BusIndex bus, BusState& state) const;
  // A quarrel that accuses no meter accounts for so large a sigma.
  [[nodiscard]] bool explains_without_blame(BusIndex bus, double sigma_pu) const;

 private:
  static constexpr double well_seen = solver::absent;  // In place of a shift, so that none is greater.

  [[nodiscard]] bool reaches(BusIndex bus) const {
    return shifts_pu_[bus] > 0 && shifts_pu_[bus] != well_seen;
  }
  [[nodiscard]] std::vector<Quarrel> find_seeds(const Solved& solved, const Selection& selection,
                                                std::span<const Complex> delivered_pu, Team& team) const;
  void spread(std::span<const Quarrel> seeds, const solver::Solution& solution, const Selection& selection);

  const Layout& layout_;
  const InjectionModel& injections_;
  const BusInjections& solved_injections_;
  const ShownTies& ties_;
  double model_error_;
  UnseenTrips unseen_trips_;
  // By bus.
  Stream<double> shifts_pu_;
  Flags over_a_reading_, grave_;
};

}  // namespace meridian::estimation
