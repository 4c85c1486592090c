#pragma once

#include "switching/points.hpp"

namespace meridian::switching {

// The positions that the operator's orders and SCADA's reports give a whole network. `points` are that
// network's, and the reports are by point.
//
// SwitchingState settles two words on one device. This also settles words on devices
// that stand in one path: an order to close a branch overrules reports that cut it off, and an end that the
// export disconnected is no longer known to be so once its switches close.
std::vector<grid::Position> positions_from(const grid::Network& network, std::vector<grid::Position> orders,
                                           std::span<const Point> points, std::span<const Report> reports);

std::vector<grid::BranchIndex> branches_ordered_closed(std::span<const grid::Position> positions);

}  // namespace meridian::switching
