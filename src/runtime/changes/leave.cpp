#include "changes/leave.hpp"

#include <algorithm>

#include "changes/quorum.hpp"
#include "site/retention.hpp"

namespace meridian::changes {
namespace {

constexpr Duration between_requests = leave_life / 4;

Digest terms_of_leave(const site::Site& site) {
  const site::RetentionTimes times(site.settings);
  Bytes terms;
  Writer{terms}(times.frames, times.estimates, times.summaries);
  for (const site::Hold& hold : site.holds) Writer{terms}(hold.from_slot, hold.until_slot);
  return sha256(terms);
}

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
    const bool lacks_grants = steady > taken_ + 2 * between_requests;
    for (const node::Peer peer : compared) {
      if (peer.role != Role::store) continue;
      host_.send(peer, LeaveRequest{steady, site.settings.retention});
      if (lacks_grants) host_.send(peer, LeaveShareRequest{steady});
    }
  }
  host_.wake_by(now + (next_request_ - steady));
}

void LeaveSeeker::on_grant(node::Peer from, const LeaveGrant& grant) {
  if (grant.asked_at > host_.steady_time()) throw Malformed("it grants a leave that was never asked for");
  granted_[from] = grant.asked_at;
}

std::optional<LeaveShare> LeaveSeeker::share(const LeaveShareRequest& request) const {
  const Duration left = taken_ + leave_life - host_.steady_time();
  if (!terms_ || left <= 0s) return std::nullopt;
  return LeaveShare{request.asked_at, left, *terms_};
}

void LeaveSeeker::on_share(const LeaveShare& share) {
  if (share.asked_at > host_.steady_time() || share.left <= 0s || share.left > leave_life)
    throw Malformed("it shares a leave that there can't be");
  offered_ = share;
}

std::optional<Duration> LeaveSeeker::take(const site::Site& site) {
  const Duration before = until_;
  if (take_own(site)) until_ = std::max(until_, taken_ + leave_life);
  if (const auto share = std::exchange(offered_, {}); share && share->terms == terms_of_leave(site))
    until_ = std::max(until_, share->asked_at + share->left);
  return until_ > before ? std::optional(until_) : std::nullopt;
}

bool LeaveSeeker::take_own(const site::Site& site) {
  std::erase_if(granted_, [&](const auto& grant) { return grant.second <= taken_; });
  if (granted_.empty()) return false;
  std::multimap<Duration, node::Peer, std::greater<>> newest_first;
  for (const auto& [peer, asked_at] : granted_) newest_first.emplace(asked_at, peer);
  std::set<node::Peer> heard;
  if (recall_.is_sure()) heard.insert({Role::store, host_.self()});
  for (const auto& [asked_at, peer] : newest_first) {
    heard.insert(peer);
    if (!stores_include_a_holder(site, heard)) continue;
    taken_ = asked_at;
    terms_ = terms_of_leave(site);
    return true;
  }
  return false;
}

}  // namespace meridian::changes
