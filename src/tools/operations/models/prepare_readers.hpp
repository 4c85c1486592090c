#pragma once

#include "operations/roster/cluster_watch.hpp"

namespace meridian::operations {

// Whether the model, if used from that slot, gives concentrators new STTP stations at short notice.
bool must_prepare_readers(const site::Site& site, const grid::Model& model, Slot from_slot);
// Before such a model is activated: waits until they have subscribed, which may be after that slot. The model
// is staged.
void prepare_readers(const changes::ChangeClient& change_client, const grid::Model& model, Slot from_slot);

}  // namespace meridian::operations
