#pragma once

#include "estimation/status/quarrels.hpp"

namespace meridian::estimation {

// A zero injection gives a value to a bus that no station sees, but only if its branches are as the solve has
// them. One that no current shows may have tripped with no test failing, or its station may have told of that
// in frames that nobody solved. This gives the most by which one such trip moves each of those buses.
std::vector<Quarrel> shifts_by_unseen_trips(const Layout& layout, const Solved& solved, const ShownTies& ties,
                                            const Selection& selection);

}  // namespace meridian::estimation
