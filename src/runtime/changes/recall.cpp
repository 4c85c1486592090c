#include "changes/recall.hpp"

#include "changes/quorum.hpp"
#include "site/groups.hpp"

namespace meridian::changes {
namespace {

bool counts_as_holder(Role role) { return role == Role::store || role == Role::estimator; }

}  // namespace

void Recall::forget(node::Peer peer) {
  heard_.erase(peer);
  told_.erase(peer);
}

bool Recall::has_heard_enough(const site::Site& site, const std::set<node::Peer>& compared) const {
  const std::vector<NodeId> fellows = self_.role == Role::store
                                          ? site::fellows_of(site, self_.id, Role::store)
                                          : site.estimators_of(self_.cell);
  if (std::ranges::all_of(fellows,
                          [&](NodeId id) { return id == self_.id || compared.contains({self_.role, id}); }))
    return true;
  std::set<node::Peer> sure, blank{{self_.role, self_.id}};
  bool all_began_blank = own_.began_blank;
  for (const node::Peer peer : compared) {
    if (!counts_as_holder(peer.role)) continue;
    const RecallNotice notice = heard_.contains(peer) ? heard_.at(peer) : RecallNotice{};
    if (notice.is_sure) sure.insert(peer);
    blank.insert(peer);
    all_began_blank &= notice.began_blank;
  }
  return includes_a_holder(site, self_, sure) || (all_began_blank && includes_a_holder(site, self_, blank));
}

void Recall::advance(const site::Site& site, const std::set<node::Peer>& compared) {
  if (!counts_as_holder(self_.role)) return;
  if (!own_.is_sure && has_heard_enough(site, compared)) {
    own_.is_sure = true;
    told_.clear();
  }
  if (told_.size() == compared.size()) return;
  for (const node::Peer peer : compared) {
    if (told_.insert(peer).second && counts_as_holder(peer.role)) host_.send(peer, own_);
  }
}

}  // namespace meridian::changes
