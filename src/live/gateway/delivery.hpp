#pragma once

#include "client/record.hpp"
#include "gateway/selection.hpp"
#include "site/site.hpp"

namespace meridian::gateway {

wire::Welcome make_welcome(const site::Settings& settings, Instant now);

// Puts names in the place of table positions, so that a subscriber needs no model. Throws Malformed for a
// finding that isn't in the model.
wire::NamedFinding name_finding(const estimation::Finding& finding, const grid::Model& model,
                                const site::Site& site);

// A decoded record as a subscriber of its whole cell gets it. Throws Malformed if it doesn't fit the model.
client::Estimate make_delivery(wire::EstimateRecord record, const Digest& digest, const grid::Model& model,
                               const site::Site& site);

// Leaves only the selected buses of an estimate that has all those of its cells.
client::Estimate narrow(const client::Estimate& whole, const Selection& selection, const grid::Model& model,
                        bool with_findings = true);

}  // namespace meridian::gateway
