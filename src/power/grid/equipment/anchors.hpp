#pragma once

#include "grid/network.hpp"

namespace meridian::grid {

// A new export heads each bus by its first live bar. Where that has displaced the anchor of a bus of
// `earlier`, as when that bar is out for work or a new one comes before it, this gives the bus its anchor and
// number back. The number then means what it did, also once the bar returns and the bus splits.
void keep_anchors(Network& network, const Network& earlier);

// By node of the network's equipment: it is part of its bus at import, and no stub.
std::vector<bool> nodes_on_their_buses(const Network& network);

}  // namespace meridian::grid
