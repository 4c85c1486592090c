#include "changes/leave.hpp"

#include <algorithm>

#include "changes/quorum.hpp"

namespace meridian::changes {
namespace {

constexpr Duration between_requests = leave_life / 4;

}  // namespace

// Other roles needn't be restarted for a new retention time, so theirs may be old.
bool agrees_to(const LeaveRequest& request, const site::Site& site, Role own_role) {
  const Duration own = site.settings.retention;
  return own_role != Role::store || (own > Duration{0} && own <= request.retention);
}

void LeaveSeeker::ask(Instant now, const site::Site& site, const std::set<node::Peer>& compared) {
  // Nodes of an earlier release grant nothing, and call a hold saved without waiting.
  if (site.settings.retention == Duration{0} || !site.allows(site::Release::v0_3)) return;
  const Duration steady = host_.steady_time();
  if (steady >= next_request_) {
    next_request_ = steady + between_requests;
    for (const node::Peer peer : compared) {
      if (peer.role != Role::gateway) host_.send(peer, LeaveRequest{steady, site.settings.retention});
    }
  }
  host_.wake_by(now + (next_request_ - steady));
}

void LeaveSeeker::on_grant(node::Peer from, const LeaveGrant& grant) {
  if (grant.asked_at > host_.steady_time()) throw Malformed("it grants a leave that was never asked for");
  granted_[from] = grant.asked_at;
}

std::optional<Duration> LeaveSeeker::take(const site::Site& site, const site::NodeSpec& self) {
  std::erase_if(granted_, [&](const auto& grant) { return grant.second <= taken_; });
  std::map<Duration, std::vector<node::Peer>, std::greater<>> newest_first;
  for (const auto& [peer, asked_at] : granted_) newest_first[asked_at].push_back(peer);
  std::set<node::Peer> heard;
  for (const auto& [asked_at, peers] : newest_first) {
    heard.insert(peers.begin(), peers.end());
    const auto stores = 1 + std::ranges::count(heard, Role::store, &node::Peer::role);
    if (2 * stores <= std::ssize(site.nodes_with(Role::store)) || !includes_a_holder(site, self, heard))
      continue;
    taken_ = asked_at;
    return asked_at + leave_life;
  }
  return std::nullopt;
}

}  // namespace meridian::changes
