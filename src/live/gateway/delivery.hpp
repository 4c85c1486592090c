#pragma once

#include "client/delivery.hpp"
#include "gateway/selection.hpp"
#include "site/site.hpp"

namespace meridian::gateway {

wire::Welcome make_welcome(const site::Settings& settings, Instant now);

using client::make_delivery;
using client::name_finding;

// Leaves only the selected buses of an estimate that has all those of its cells.
client::Estimate narrow(const client::Estimate& whole, const Selection& selection, const grid::Model& model,
                        bool with_findings = true);

}  // namespace meridian::gateway
