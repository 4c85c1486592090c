#include "changes/leave.hpp"

#include <algorithm>

#include "changes/quorum.hpp"
#include "site/retention.hpp"

namespace meridian::changes {
namespace {

constexpr Duration between_requests = leave_life / 4;

}  // namespace

bool LeaveSeeker::grants(const LeaveRequest& request, const site::Site& site) const {
  const Duration own = site.settings.retention;
  return recall_.is_sure() && (request.retention == 0s || (own > 0s && own <= request.retention));
}

void LeaveSeeker::ask(Instant now, const site::Site& site, const std::set<node::Peer>& compared) {
  if (!site::RetentionTimes(site.settings).deletes_any()) return;
  const Duration steady = host_.steady_time();
  if (steady >= next_request_) {
    next_request_ = steady + between_requests;
    for (const node::Peer peer : compared) {
      if (peer.role == Role::store) host_.send(peer, LeaveRequest{steady, site.settings.retention});
    }
  }
  host_.wake_by(now + (next_request_ - steady));
}

void LeaveSeeker::on_grant(node::Peer from, const LeaveGrant& grant) {
  if (grant.asked_at > host_.steady_time()) throw Malformed("it grants a leave that was never asked for");
  granted_[from] = grant.asked_at;
}

std::optional<Duration> LeaveSeeker::take(const site::Site& site) {
  std::erase_if(granted_, [&](const auto& grant) { return grant.second <= taken_; });
  if (granted_.empty()) return std::nullopt;
  std::multimap<Duration, node::Peer, std::greater<>> newest_first;
  for (const auto& [peer, asked_at] : granted_) newest_first.emplace(asked_at, peer);
  std::set<node::Peer> heard;
  if (recall_.is_sure()) heard.insert({Role::store, host_.self()});
  for (const auto& [asked_at, peer] : newest_first) {
    heard.insert(peer);
    if (!stores_include_a_holder(site, heard)) continue;
    taken_ = asked_at;
    return taken_ + leave_life;
  }
  return std::nullopt;
}

}  // namespace meridian::changes
