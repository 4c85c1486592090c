#pragma once

#include <map>

#include "changes/messages.hpp"
#include "changes/quorum.hpp"

namespace meridian::changes {

// Shows that a node knows of every change that was saved before some moment. Its links alone don't: one that
// has been cut looks alive for a second, and so do all of a node that was frozen.
class Roll {
 public:
  explicit Roll(node::Host& host) : host_(host) {}

  // Whether nodes that must include a holder of each saved change have answered a call that was made at that
  // steady time or later. If not, it calls them, and asks to be woken to call again.
  bool has_heard_since(Instant now, Duration since, const site::Site& site, const site::NodeSpec& self,
                       const std::set<node::Peer>& compared);
  void on_answer(node::Peer from, const RollAnswer& answer) { answered_[from] = answer.asked_at; }
  void forget(node::Peer peer) { answered_.erase(peer); }

 private:
  node::Host& host_;
  std::optional<Duration> called_at_;
  std::map<node::Peer, Duration> answered_;
};

}  // namespace meridian::changes
