#pragma once

#include "node/node.hpp"

namespace meridian::changes {

// A node that has lost the others can't know who has been removed. So it serves users only while it hears a
// *holder*, which is some node that would know of any saved change, and for a few seconds more.
class CutOff {
 public:
  // A file in the node's data folder. It lets administrators read from the last nodes of a site, and the node
  // removes it once it hears a holder again.
  static constexpr const char* exemption_name = "serve-alone";

  using Serve = std::function<void(Instant now, node::Peer user, ByteView request)>;
  CutOff(node::Host& host, node::Worker& disk_worker, Serve serve);

  void note_in_touch(bool is_in_touch, bool hears_a_holder);
  void advance(Instant now);

  // Whether to serve it now. If not, or once that is no longer so, it closes the user's link. A node that has
  // just started keeps the request until it knows, and then gives it to `serve`.
  bool admits(node::Peer user, ByteView request);
  void forget(node::Peer user);

 private:
  bool has_come(Instant now, std::optional<Duration> time);
  [[nodiscard]] bool is_undecided() const { return !has_heard_a_holder_ && !is_cut_off_ && !is_outdated_; }
  [[nodiscard]] bool serves(node::Peer user) const;

  node::Host& host_;
  node::Worker& disk_worker_;
  Serve serve_;
  std::optional<Duration> from_, outdated_from_;  // By steady time. Nothing while all is well.
  bool is_cut_off_ = false, is_outdated_ = false;
  bool has_heard_a_holder_ = false;
  std::set<node::Peer> readers_;
  std::vector<std::pair<node::Peer, Bytes>> kept_;
  std::size_t kept_bytes_ = 0;
};

}  // namespace meridian::changes
