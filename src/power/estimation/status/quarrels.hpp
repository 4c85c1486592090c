#pragma once

#include "estimation/facts/bus_injections.hpp"
#include "estimation/facts/shown_ties.hpp"
#include "estimation/injections/balance.hpp"
#include "estimation/injections/injection_model.hpp"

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
std::vector<Quarrel> find_quarrels(const Layout& layout, const InjectionModel& injections,
                                   const Solved& solved, const BusInjections& solved_injections,
                                   const ShownTies& ties, const Selection& selection,
                                   std::span<const Complex> delivered_pu, double model_error, Team& team);
// A reading that was left out may be all that shows a switching, which the loose bound doesn't allow for.
void widen_beside(std::span<const Quarrel> quarrels, std::span<BusState> states);
// By bus: whether a quarrel that accuses no meter accounts for its sigma.
Flags widened_without_blame(std::span<const Quarrel> quarrels, std::span<const BusState> states);

}  // namespace meridian::estimation
