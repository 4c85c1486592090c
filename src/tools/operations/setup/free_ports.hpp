#pragma once

#include "site/site.hpp"

namespace meridian::operations {

// A concentrator has a third port, for C37.118.
constexpr int ports_of(Role role) { return role == Role::concentrator ? 3 : 2; }

// Gives the node its ports, each from a call of `next_port`.
void assign_ports(site::NodeSpec& node, auto&& next_port) {
  node.link_port = next_port();
  node.http_port = next_port();
  node.c37118_port = ports_of(node.role) == 3 ? next_port() : 0;
}

// Gives each node loopback ports that nothing uses now, and that no other site was given lately.
void assign_free_ports(std::span<site::NodeSpec> nodes);

}  // namespace meridian::operations
