#pragma once

// What the logbook's readers and writers need of the network, so that they also run in the seeded world.

#include "base/bytes.hpp"
#include "base/identity.hpp"

namespace meridian::logbook {

// None of these calls the listener.
class Links {
 public:
  virtual ~Links() = default;
  [[nodiscard]] virtual std::vector<NodeId> keepers() const = 0;
  virtual void send(NodeId store, ByteView message) = 0;  // It is lost if the link is down.
  virtual void renew() = 0;  // Replaces every link. The old ones may end without a word.
};

class LinkListener {
 public:
  virtual ~LinkListener() = default;
  virtual void on_link_up(NodeId store) = 0;
  virtual void on_link_down(NodeId store) = 0;  // Also when a dial fails.
  virtual void on_message(NodeId store, ByteView message) = 0;
};

}  // namespace meridian::logbook
