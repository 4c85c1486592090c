#pragma once

// A concentrator takes its stations' frames, passes them at once to the estimators whose turn it is, saves
// them on three stores, and then acknowledges them.

#include "node/node.hpp"

namespace meridian::devices {
class KeptSockets;
}  // namespace meridian::devices

namespace meridian::concentrator {

struct Surroundings;

// It reads plain devices only if the host has a loop.
std::unique_ptr<node::Node> make_node(node::Host& host, site::SitePtr site);
// Its devices' sockets come from `kept`, and go there as it stops if that wants them.
std::unique_ptr<node::Node> make_node_with_sockets(node::Host& host, site::SitePtr site,
                                                   devices::KeptSockets* kept);
// It reads them in these surroundings, as those of the seeded simulation.
std::unique_ptr<node::Node> make_node_in(node::Host& host, site::SitePtr site, Surroundings surroundings);

}  // namespace meridian::concentrator
