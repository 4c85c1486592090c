#pragma once

#include "net/http_server.hpp"
#include "node/node.hpp"

namespace meridian::node {

// What a role serves beside its links. It is made, called and destroyed on the node's HTTP loop, which has
// a thread of its own.
class Frontend {
 public:
  virtual ~Frontend() = default;
  // Every request except one for /metrics that the host has already allowed.
  virtual void on_request(const std::shared_ptr<net::HttpExchange>& exchange) = 0;
  virtual void on_site(site::SitePtr site) = 0;
};

struct Program {
  std::function<std::unique_ptr<Node>(Host&, site::SitePtr)> make_node;
  // Optional.
  std::function<std::unique_ptr<Frontend>(net::Loop&, site::SitePtr, const site::NodeSpec&, net::TlsPtr)>
      make_frontend;
};

// Runs one node on real sockets, threads and disk, until SIGINT or SIGTERM. Its HTTP port is plain on a
// trial site; elsewhere it has TLS, and /metrics needs a user's certificate. Throws Error.
void run_node(const site::SitePtr& site, const std::string& name, const Program& program);

}  // namespace meridian::node
