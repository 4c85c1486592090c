#pragma once

#include "gateway/sequencer.hpp"

namespace meridian::gateway {

// One subscriber's place in the sequence. It has no queue of its own: one that reads slowly falls behind,
// and is told of what has left the history by the time that it reads on.
class Subscriber {
 public:
  // Throws Error if the filter can't be served.
  Subscriber(node::Host& host, node::Peer peer, std::string gateway_name, wire::Subscribe request,
             const site::Site& site, const Sequencer& sequence);

  // Each sends what the link has room for, and returns whether that was everything.
  bool send_first_records(const Sequencer& sequence, Bytes& scratch);
  bool send_corrections(const Sequencer& sequence, Bytes& scratch);

 private:
  [[nodiscard]] bool wants(Slot slot) const { return slot % filter_.every == 0; }
  [[nodiscard]] bool has_room() const;
  void send(const Publication& estimate, Bytes& scratch);

  node::Host& host_;
  node::Peer peer_;
  std::string gateway_name_;
  wire::Filter filter_;
  grid::ModelPtr model_;  // The one that selection_ is for.
  Selection selection_;
  Slot next_slot_;
  std::uint64_t next_correction_;
  bool sent_any_ = false;
};

}  // namespace meridian::gateway
