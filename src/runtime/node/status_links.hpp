#pragma once

#include <map>
#include <nlohmann/json.hpp>

#include "net/stream.hpp"
#include "site/site.hpp"

namespace meridian::node {

constexpr std::string_view no_answer = "no answer";  // The cause that is given when time runs out.

// Asks nodes for their status, side by side. It keeps its links from one call to the next, because a
// handshake costs a node far more than an answer does. One thread at a time.
class StatusLinks {
 public:
  explicit StatusLinks(net::TlsPtr tls) : tls_(std::move(tls)) {}

  // Each answer is Node::status plus "pid", "clock" (the machine's), "cluster_clock", "serial", "links",
  // "bytes_received", "bytes_sent" and "sends"; or {"error": cause} if there is none.
  std::vector<nlohmann::json> ask(const site::Site& site, const std::vector<site::NodeSpec>& nodes,
                                  Duration patience);

 private:
  struct Link {
    site::NodeSpec node;
    std::unique_ptr<net::Stream> stream;
    bool reused = false;  // Then it may have broken long ago, which says nothing of the node now.
    std::optional<nlohmann::json> answer;
  };

  void wait_for_answers(Duration patience);
  void dial(Link& link);
  void send_request(Link& link);
  static void fail(Link& link, const std::string& cause);

  net::TlsPtr tls_;
  site::RevokedSerials revoked_serials_;
  net::Loop loop_;
  std::map<std::string, Link> links_;  // By name and address.
};

inline std::vector<nlohmann::json> query_status(const site::Site& site,
                                                const std::vector<site::NodeSpec>& nodes,
                                                const net::TlsPtr& tls, Duration patience = 2s) {
  return StatusLinks(tls).ask(site, nodes, patience);
}

}  // namespace meridian::node
