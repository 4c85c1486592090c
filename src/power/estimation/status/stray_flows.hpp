#pragma once

#include "estimation/selection.hpp"

namespace meridian::estimation {

// Both are currents. By more than the errors of the model and of an honest meter explain.
bool flow_misses(Complex flow_pu, Complex read_pu);

// Readers work a flow out from two voltages. A bus that has the signed solve's value is within its bound, but
// across a stiff branch that is far from enough. These are the closed branches at the `signed_valued` buses
// whose flow would then be other than their meters read. In increasing order.
std::vector<BranchIndex> stray_flows(const Layout& layout, const Selection& selection,
                                     std::span<const Complex> values_pu,
                                     std::span<const BusIndex> signed_valued, const State& state);

}  // namespace meridian::estimation
