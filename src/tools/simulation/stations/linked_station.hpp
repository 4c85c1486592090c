#pragma once

#include "simulation/stations/crew.hpp"

namespace meridian::simulation {

// A station on the acknowledged link, with its own credential, connections and spool. It begins to measure
// when it first reaches a concentrator, and from then on keeps its schedule whatever the cluster does.
// Throws Error if its credential or key is missing.
std::unique_ptr<Device> make_linked_station(Crew& crew, grid::StationIndex station,
                                            const station::SenderOptions& sending);

}  // namespace meridian::simulation
