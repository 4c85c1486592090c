#include "changes/waiting_role.hpp"

#include <utility>

namespace meridian::changes {
namespace {

constexpr std::size_t role_backlog_bytes_max = 256 << 10;
constexpr std::size_t message_overhead_bytes = 64;

}  // namespace

void WaitingRole::start(Instant now, std::unique_ptr<node::Node> role) {
  role_ = std::move(role);
  role_->on_start(now);
  for (const auto& [peer, backlog] : std::exchange(backlogs_, {})) {
    role_->on_link_up(now, peer);
    try {
      for (const Bytes& message : backlog.messages) role_->on_message(now, peer, message);
    } catch (const Malformed&) {
      role_->on_link_down(now, peer);
      closing_.insert(peer);
      host_.disconnect(peer);
    }
  }
}

void WaitingRole::on_link_up(Instant now, node::Peer peer) {
  if (role_) return role_->on_link_up(now, peer);
  backlogs_[peer] = {};
}

void WaitingRole::on_link_down(Instant now, node::Peer peer) {
  if (closing_.erase(peer) > 0) return;
  if (role_) return role_->on_link_down(now, peer);
  backlogs_.erase(peer);
}

void WaitingRole::on_message(Instant now, node::Peer from, ByteView message) {
  if (closing_.contains(from)) return;
  if (role_) return role_->on_message(now, from, message);
  Backlog& backlog = backlogs_[from];
  backlog.bytes += message.size() + message_overhead_bytes;
  if (backlog.bytes <= role_backlog_bytes_max) {
    backlog.messages.emplace_back(message.begin(), message.end());
    return;
  }
  backlogs_.erase(from);
  closing_.insert(from);
  host_.disconnect(from);
}

}  // namespace meridian::changes
