#pragma once

// Changes that may be rivals are judged by one node at a time: the one to which most stores have given the
// floor. It keeps the lease until its change is saved, and the next one calls the roll only once it has the
// floor, so it knows of that change. Times are steady, so no step of a clock matters.

#include <map>

#include "changes/intents.hpp"
#include "changes/messages.hpp"
#include "node/node.hpp"

namespace meridian::changes {

class ChangeLease {
 public:
  ChangeLease(node::Host& host, Intents& intents);

  // A store's side.
  RollAnswer answer(NodeId to, const RollCall& call);

  // A judge's side. Asks for the lease or renews it, if that is due, and asks to be woken for the next time.
  void seek(Instant now, const site::Site& site, const std::set<node::Peer>& compared,
            const std::optional<Digest>& intent);
  void on_answer(const site::Site& site, NodeId store, const RollAnswer& answer);
  // The steady time since which it has had the lease without a break. Nothing if it hasn't got it now.
  [[nodiscard]] std::optional<Duration> held_since(const site::Site& site) const;
  // With an intent: whether most stores give it the lease and have that on their disks.
  [[nodiscard]] bool is_held(const site::Site& site, const std::optional<Digest>& intent = {}) const;
  // What the stores that give it the lease have noted.
  [[nodiscard]] std::set<Digest> noted_intents() const;

 private:
  struct Grant {
    Duration until{};
    RollAnswer latest;
  };

  node::Host& host_;
  Intents& intents_;
  NodeId given_to_ = 0;
  Duration given_until_;
  std::optional<Duration> called_at_;
  Duration stagger_{};
  std::map<NodeId, Grant> grants_;  // By store.
  Duration held_since_{};
};

}  // namespace meridian::changes
