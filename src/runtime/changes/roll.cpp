#include "changes/roll.hpp"

namespace meridian::changes {
namespace {

constexpr Duration between_roll_calls = 200ms;  // For peers that have been linked since.

}  // namespace

bool Roll::has_heard_since(Instant now, Duration since, const site::Site& site, const site::NodeSpec& self,
                           const std::set<node::Peer>& compared) {
  std::set<node::Peer> heard;
  for (const auto& [peer, asked_at] : answered_) {
    if (asked_at >= since) heard.insert(peer);
  }
  if (includes_a_holder(site, self, heard)) return true;
  const Duration steady = host_.steady_time();
  if (!called_at_ || *called_at_ < since || steady >= *called_at_ + between_roll_calls) {
    called_at_ = steady;
    for (const node::Peer peer : compared) {
      if (peer.role != Role::gateway) host_.send(peer, RollCall{steady});
    }
  }
  host_.wake_by(now + (*called_at_ + between_roll_calls - steady));
  return false;
}

}  // namespace meridian::changes
