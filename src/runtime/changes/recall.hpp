#pragma once

// A store or estimator that has just started may have an old or empty disk, and so have forgotten a change
// that it once held. Its word that there is no such change counts only once it is *sure*, which it is when
// it has applied all that one of these has told of:
//
// - Sure nodes that must include a holder of each saved change.
// - Every other store of its group, or estimator of its cell, as at most two machines are lost at a time.
// - Enough nodes to found a site, if it and all that it hears began on empty disks.

#include <map>

#include "changes/messages.hpp"
#include "node/node.hpp"

namespace meridian::changes {

class Recall {
 public:
  // `self` must outlive it.
  Recall(node::Host& host, const site::NodeSpec& self) : host_(host), self_(self) {}

  void note_blank_start() { own_.began_blank = true; }
  void on_notice(node::Peer from, const RecallNotice& notice) { heard_[from] = notice; }
  void forget(node::Peer peer);

  // Call it only when `site` has every change that any linked node has told of. It tells the peers any news.
  void advance(const site::Site& site, const std::set<node::Peer>& compared);

  [[nodiscard]] bool is_sure() const { return own_.is_sure; }

 private:
  [[nodiscard]] bool has_heard_enough(const site::Site& site, const std::set<node::Peer>& compared) const;

  node::Host& host_;
  const site::NodeSpec& self_;
  RecallNotice own_;
  std::map<node::Peer, RecallNotice> heard_;
  std::set<node::Peer> told_;
};

}  // namespace meridian::changes
