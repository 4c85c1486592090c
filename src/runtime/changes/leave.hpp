#pragma once

// A store deletes only under a short leave, so that a hold which is called saved is never overlooked.
//
// The store asks, and has leave for `leave_life` from the moment of asking, once all but two machines' stores
// have answered and it has applied all that they hold. They include a holder of each saved change. A hold is
// called saved only `leave_wait` after enough disks have it. A leave that was asked for before then has run
// out, and one that was asked for later came with the hold. Both times are steady, so no step of a clock
// matters.
//
// A store neither answers nor counts itself until it is sure to have forgotten no change: see recall.hpp.
//
// A new retention time is called saved as late as a hold. Those stores must also agree to the time, so one
// that comes back with old settings deletes nothing that the others count on.
//
// A store that reaches too few may share the rest of another's leave, if it has the very holds and retention
// times that went with that. Its share ends no later, and it passes none on.

#include <map>

#include "changes/recall.hpp"

namespace meridian::changes {

constexpr Duration leave_life = 3s;
constexpr Duration leave_wait = leave_life * 11 / 10;  // Two machines' steady times differ by far less.

class LeaveSeeker {
 public:
  LeaveSeeker(node::Host& host, const Recall& recall) : host_(host), recall_(recall) {}

  // Asks those peers, if that is due.
  void ask(Instant now, const site::Site& site, const std::set<node::Peer>& compared);
  [[nodiscard]] bool grants(const LeaveRequest& request, const site::Site& site) const;
  void on_grant(node::Peer from, const LeaveGrant& grant);
  [[nodiscard]] std::optional<LeaveShare> share(const LeaveShareRequest& request) const;
  void on_share(const LeaveShare& share);
  // What it offered may not have been fetched.
  void forget(node::Peer peer) { granted_.erase(peer); }

  // The end of a longer leave than it has yet returned. Call it only when `site` has every change that any
  // linked node has told of.
  std::optional<Duration> take(const site::Site& site);

 private:
  bool take_own(const site::Site& site);

  node::Host& host_;
  const Recall& recall_;
  Duration next_request_{};
  std::map<node::Peer, Duration> granted_;  // When the latest request that each has granted was made.
  Duration taken_{};                        // The same for the last leave of its own.
  std::optional<Digest> terms_;             // Of that leave.
  std::optional<LeaveShare> offered_;
  Duration until_{};  // Of the longest leave, its own or shared.
};

}  // namespace meridian::changes
