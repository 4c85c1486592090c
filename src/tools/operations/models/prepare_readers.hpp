#pragma once

// An STTP publisher may take longer over a new subscription than a model's notice, and can't resend.

#include "operations/roster/cluster_watch.hpp"

namespace meridian::operations {

// Whether the model, if used from that slot, gives concentrators new STTP stations at short notice.
bool must_prepare_readers(const site::Site& site, const grid::Model& model, Slot from_slot);
// Whether it takes some STTP station from all the concentrators that read it now.
bool replaces_all_readers(const site::Site& site, const grid::Model& model);
// Before such a model is activated: waits until they have subscribed, which may be after that slot. The model
// is staged. Throws Error if a station that is read now would have no reader.
void prepare_readers(const changes::ChangeClient& change_client, const grid::Model& model, Slot from_slot);

}  // namespace meridian::operations
