#pragma once

// Changes that may be rivals are judged by one node at a time: the one to which most stores have given the
// floor. It keeps the floor until its change is saved, and the next one calls the roll only once it has the
// floor, so it knows of that change. Times are steady, so no step of a clock matters.

#include <map>

#include "changes/messages.hpp"
#include "node/node.hpp"

namespace meridian::changes {

class Floor {
 public:
  explicit Floor(node::Host& host);

  // A store's side. Returns RollAnswer::floor_for.
  Duration grant(NodeId to, FloorWish wish);

  // A judge's side. Asks for the floor or renews it, if that is due, and asks to be woken for the next time.
  void seek(Instant now, const site::Site& site, const std::set<node::Peer>& compared);
  void on_answer(const site::Site& site, NodeId store, const RollAnswer& answer);
  // The steady time since which it has had the floor without a break. Nothing if it hasn't got it now.
  [[nodiscard]] std::optional<Duration> held_since(const site::Site& site) const;

 private:
  [[nodiscard]] bool is_held(const site::Site& site) const;

  node::Host& host_;
  NodeId given_to_ = 0;
  Duration given_until_;
  Duration next_call_{};
  std::map<NodeId, Duration> until_;  // By store.
  Duration held_since_{};
};

}  // namespace meridian::changes
