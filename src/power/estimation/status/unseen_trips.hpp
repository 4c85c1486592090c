#pragma once

#include "base/team.hpp"
#include "estimation/facts/shown_ties.hpp"
#include "estimation/injections/balance.hpp"

namespace meridian::estimation {

// A zero injection gives a value to a bus that no station sees, but only if its branches are as the solve has
// them. One that no current shows may have tripped with no test failing, or its station may have told of that
// in frames that nobody solved. This gives the most by which one such trip moves each of those buses.
class UnseenTrips {
 public:
  // The caller keeps `ties` up to date.
  UnseenTrips(const Layout& layout, const ShownTies& ties)
      : layout_(layout), ties_(ties), shifts_(layout.bus_count) {}

  void find(const Solved& solved, const Selection& selection, Team& team);
  // Calls visit(bus, shift_pu).
  void for_each_shift(const auto& visit) const {
    for (const BusIndex bus : shifted_) visit(bus, shifts_[bus].size_pu);
  }

 private:
  // A bus that no station sees, in one zero injection.
  struct Exposure {
    RowIndex row;
    BusIndex bus;
    double admittance_pu;  // Its coefficient's size.
    double shift_pu;       // By a trip of one of that row's branches.
  };
  struct Shift {
    double size_pu = 0;
    RowIndex by = -1;
  };

  [[nodiscard]] bool is_unseen(BusIndex bus, const Selection& selection) const;
  void expose(RowIndex row, const Solved& solved, const Selection& selection,
              std::vector<Exposure>& found) const;
  void raise(BusIndex bus, double size_pu, RowIndex row);

  const Layout& layout_;
  const ShownTies& ties_;
  std::vector<Exposure> exposures_;  // In order of their rows.
  Stream<Shift> shifts_;             // By bus.
  std::vector<BusIndex> shifted_;
};

}  // namespace meridian::estimation
