#pragma once

#include <span>
#include <vector>

#include "grid/injection_ranges.hpp"

namespace meridian::simulation {

// How every bus's voltage changes when a short circuit pulls `bus` down by the share `depth`. Loads act as
// impedances, and generators as sources behind their subtransient reactance.
std::vector<Complex> fault_response(const grid::Network& network, std::span<const Complex> voltages_pu,
                                    grid::BusIndex bus, double depth);

// Turns each set of voltages of the network `before` into what it becomes once the taps and shunts are as in
// `after`. Loads and generators act as above, so a bus with neither injects exactly what it did. The first
// set tells which buses are dead.
void follow_controls(const grid::Network& before, const grid::Network& after,
                     std::span<std::vector<Complex>> voltage_sets_pu);

// The change of voltages nearest to `wish_pu` that neither a zero injection nor a `watching` channel can
// see. An attacker who adds its effect to the other channels leaves every residual as it was.
std::vector<Complex> unseen_change(const grid::Network& network, std::span<const grid::Channel> channels,
                                   const std::vector<bool>& watching, std::vector<Complex> wish_pu);

// The same for an attacker who knows the limits: every injection stays within its range too, or no further
// outside than it really is.
std::vector<Complex> plausible_change(const grid::Network& network, std::span<const grid::Channel> channels,
                                      const std::vector<bool>& watching,
                                      std::vector<grid::InjectionRange> ranges,
                                      std::span<const Complex> voltages_pu, std::span<const Complex> wish_pu);

}  // namespace meridian::simulation
