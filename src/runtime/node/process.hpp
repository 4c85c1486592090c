#pragma once

#include "node/http_port.hpp"
#include "node/node.hpp"

namespace meridian::node {

struct Program {
  std::function<std::unique_ptr<Node>(Host&, site::SitePtr)> make_node;
  MakeFrontend make_frontend;  // Optional.
  // Optional. Called on another thread if the node's stop has stood still for seconds, to end the process.
  std::function<void()> on_stalled_stop;
};

// Runs one node on real sockets, threads and disk, until SIGINT or SIGTERM. Throws Error.
void run_node(const site::SitePtr& site, const std::string& name, const Program& program);

}  // namespace meridian::node
