#pragma once

#include "node/node.hpp"
#include "site/groups.hpp"

namespace meridian::store {

// A store's links to other groups' stores. They carry only the site's changes, the spans that events protect,
// and summaries, so no survey, receipt or loss of one group concerns another.
class FarLinks {
 public:
  FarLinks(node::Host& host, const site::SitePtr& site) : host_(host), site_(site) {}

  void on_link_up(node::Peer peer) {
    if (peer.role == Role::store) is_far_[peer] = is_foreign(peer);
  }
  void on_link_down(node::Peer peer) { is_far_.erase(peer); }

  // A link that changes its use is made anew, so that neither end misses a message on it.
  void on_site() {
    for (const auto& [peer, was_foreign] : std::map(is_far_)) {
      if (is_foreign(peer) != was_foreign) host_.disconnect(peer);
    }
  }

  [[nodiscard]] bool has(node::Peer peer) const {
    const auto found = is_far_.find(peer);
    return found != is_far_.end() && found->second;
  }

 private:
  [[nodiscard]] bool is_foreign(node::Peer peer) const {
    const site::NodeSpec* self = site_->find_node(host_.self());
    const site::NodeSpec* other = site_->find_node(static_cast<NodeId>(peer.id));
    return self != nullptr && other != nullptr && !site::share_a_group(*site_, *self, *other);
  }

  node::Host& host_;
  const site::SitePtr& site_;
  std::map<node::Peer, bool> is_far_;
};

}  // namespace meridian::store
