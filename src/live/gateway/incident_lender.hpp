#pragma once

#include <set>

#include "node/node.hpp"

namespace meridian::gateway {

// Answers wire::IncidentsRequest. One read of the file serves all who ask while it goes on.
class IncidentLender {
 public:
  explicit IncidentLender(node::Host& host) : host_(host) {}

  void on_request(node::Peer from);

 private:
  node::Host& host_;
  node::Worker* reader_ = nullptr;
  std::set<node::Peer> waiting_;
};

}  // namespace meridian::gateway
