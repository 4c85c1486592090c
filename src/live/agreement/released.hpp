#pragma once

#include <map>
#include <ranges>

#include "agreement/messages.hpp"
#include "node/node.hpp"

namespace meridian::agreement {

// The last decisions that a gateway hasn't heard to be saved. It can count the third vote before any replica
// does, so if they all stop then, it alone has what it published.
class Released {
 public:
  // Longer than a replica's spool takes to sync, with a correction for each timestamp.
  explicit Released(SlotRate rate) : count_max_(2 * rate.slots_in(3s)) {}

  void add(Key key, const Value& value) {
    values_[key] = value;
    if (std::ssize(values_) > count_max_) values_.erase(values_.begin());
  }
  void on_saved(Key key) { values_.erase(key); }

  // The newest first, as many as the link takes.
  void answer(node::Host& host, node::Peer replica, const AskReleased& request) const {
    for (const auto& [key, value] : std::views::reverse(values_)) {
      if (key.slot < request.before && host.queued_bytes(replica) < node::message_bytes_max)
        host.send(replica, Fetched{key, value.digest, *value.record});
    }
  }

 private:
  Slot count_max_;
  std::map<Key, Value> values_;
};

}  // namespace meridian::agreement
