#pragma once

#include <map>

#include "archive/receipts/trails.hpp"
#include "node/node.hpp"

namespace meridian::archive {

// An estimator's or a gateway's memory of the stores' trails. If all the stores stop, nobody else knows how
// far they had come.
class TrailKeeper {
 public:
  explicit TrailKeeper(node::Host& host);

  void on_link_down(NodeId store) { is_answered_.erase(store); }
  void on_trails(Instant now, NodeId store, const Trails& trails);
  void on_wake(Instant now);

 private:
  void load();
  void answer();

  node::Host& host_;
  node::Worker& worker_;
  Trails trails_;
  std::map<NodeId, bool> is_answered_;  // For each store that has spoken on its present link.
  bool is_loaded_ = false;              // Never, if a later release wrote the file.
  bool is_busy_ = false;
  bool has_late_write_ = false;  // Since the last saving.
  // By steady time.
  Duration next_loading_{};
  Duration marks_wait_until_{};
  Duration late_writes_wait_until_{};
  std::optional<Duration> next_saving_;  // If there is news.
};

}  // namespace meridian::archive
