#pragma once

#include "estimation/switching/positions.hpp"

namespace meridian::estimation {

// Before any test. SCADA is late, so every split is unreported for a while, and the tests would take one
// section's readings for lies. Where readings show two sections and nothing else amiss, this puts in doubt
// each branch that may be at either, and leaves out the other section's voltage channels.
void loosen_split_buses(const Positions& positions, std::span<const Complex> values_pu, double model_error,
                        Selection& selection);

// Whatever the tests have made of them, two channels give this bus different voltages.
bool views_disagree(const Layout& layout, BusIndex bus, std::span<const Complex> values_pu,
                    double model_error, const Selection& selection);

// They do, and nothing shows that the bus is whole.
bool looks_split(const Yards& yards, BusIndex bus, std::span<const Complex> values_pu, double model_error,
                 const Selection& selection);

}  // namespace meridian::estimation
