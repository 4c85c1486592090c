#pragma once

// An operator's switches and taps. Since release 0.4 they are *orders*: a part of the switching state, which
// makes no new model.

#include "site/history/actions.hpp"

namespace meridian::site {

// The order that does what this SetSwitch or SetTap does. It stays a change of the model before the upgrade,
// where it ends or replaces such a change, and for a tap that the model doesn't let move so far.
Action as_order(const Site& site, const Action& setting);

// For a switch or branch, by its mRID or name. Throws Error if there is no one such, or if a model that waits
// lacks it.
OrderDevice order_for(const Site& site, Slot from_slot, const std::string& name, std::optional<bool> closed);

// An order by name holds only in models that have its mRID, and nothing shows whether equipment that has lost
// its mRID is gone. One by bus numbers doesn't follow its branch to other numbers. So this throws Error if an
// order would cease to hold, or pass to another branch, were that model to come at that slot.
void require_no_order_dropped(const Site& site, const grid::Model& model, Slot from_slot);

// It stands for all the orders that have begun by then. Zeros if there are none.
Digest lineage_of_orders(const Site& site, Slot slot);

// That slot's model with its branches as the orders put them. No estimate names it.
grid::ModelPtr model_as_ordered(const Site& site, Slot slot);

}  // namespace meridian::site
