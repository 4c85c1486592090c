#pragma once

#include "node/node.hpp"
#include "site/groups.hpp"

namespace meridian::changes {

// A store's links to other groups' stores carry only the site's changes. Its role never hears of them, so no
// survey, receipt or loss of one group concerns another.
class RingLinks {
 public:
  // `self` must outlive it.
  RingLinks(node::Host& host, const site::NodeSpec& self) : host_(host), self_(self) {}

  void on_link_up(const site::Site& site, node::Peer peer) {
    if (self_.role == Role::store && peer.role == Role::store) is_of_ring_[peer] = is_foreign(site, peer);
  }
  void on_link_down(node::Peer peer) { is_of_ring_.erase(peer); }

  // A link that changes its use is made anew, so that neither role misses a message on it.
  void on_site(const site::Site& site) {
    for (const auto& [peer, was_foreign] : std::map(is_of_ring_)) {
      if (is_foreign(site, peer) != was_foreign) host_.disconnect(peer);
    }
  }

  [[nodiscard]] bool has(node::Peer peer) const {
    const auto found = is_of_ring_.find(peer);
    return found != is_of_ring_.end() && found->second;
  }

 private:
  [[nodiscard]] bool is_foreign(const site::Site& site, node::Peer peer) const {
    const site::NodeSpec* other = site.find_node(static_cast<NodeId>(peer.id));
    return other != nullptr && !site::share_a_group(site, self_, *other);
  }

  node::Host& host_;
  const site::NodeSpec& self_;
  std::map<node::Peer, bool> is_of_ring_;
};

}  // namespace meridian::changes
