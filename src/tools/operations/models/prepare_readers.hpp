#pragma once

#include "operations/roster/cluster_watch.hpp"

namespace meridian::operations {

// Before a staged model is activated at once: waits until its concentrators have subscribed to the STTP
// publishers that are new to them. False if it had no reason to.
bool prepare_readers(const changes::ChangeClient& change_client, const grid::Model& model);

}  // namespace meridian::operations
