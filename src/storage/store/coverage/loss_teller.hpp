#pragma once

#include "node/node.hpp"
#include "store/coverage/losses.hpp"

namespace meridian::store {

// Keeps the linked stores told of the losses that this one knows of, and learns theirs.
class LossTeller {
 public:
  LossTeller(node::Host& host, Losses& losses) : host_(host), losses_(losses) {}

  void on_link_up(node::Peer store) { told_[store] = 0; }
  void on_link_down(node::Peer store) { told_.erase(store); }

  void on_message(const archive::KnownLosses& known) {
    for (const archive::Loss& loss : known.losses) {
      if (loss.window < 0 || loss.window >= archive::window_end) throw Malformed("a loss names no window");
      losses_.add(loss);
    }
  }

  // Call it before serving a catch-up too, so that a new disk knows of the losses before it vouches for
  // reads.
  void tell() {
    const std::uint64_t changes = losses_.changes();
    for (auto& [store, told] : told_) {
      if (std::exchange(told, changes) != changes) host_.send(store, archive::KnownLosses{losses_.all()});
    }
  }

 private:
  node::Host& host_;
  Losses& losses_;
  std::map<node::Peer, std::uint64_t> told_;  // As Losses::changes.
};

}  // namespace meridian::store
