#pragma once

#include "client/record.hpp"
#include "site/site.hpp"

namespace meridian::client {

// Puts names in the place of table positions, so that a subscriber needs no model. Throws Malformed for a
// finding that isn't in the model.
wire::NamedFinding name_finding(const estimation::Finding& finding, const grid::Model& model,
                                const site::Site& site);

// A decoded record as a subscriber of its whole cell gets it. Throws Malformed if it doesn't fit the model.
Estimate make_delivery(wire::EstimateRecord record, const Digest& digest, const grid::Model& model,
                       const site::Site& site);

}  // namespace meridian::client
