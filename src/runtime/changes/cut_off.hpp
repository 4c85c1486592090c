#pragma once

#include "node/node.hpp"

namespace meridian::changes {

// A node that has lost the others can't know who has been removed, so it stops giving users data.
class CutOff {
 public:
  explicit CutOff(node::Host& host)
      : host_(host),
        from_(host.steady_time() + patience + link_silence),
        outdated_from_(host.steady_time() + outdated_after) {}

  // A *holder* is some node that would know of any saved change.
  void note_in_touch(bool is_in_touch, bool hears_a_holder) {
    if (is_in_touch) from_.reset();
    if (!is_in_touch && !from_) from_ = host_.steady_time() + patience;
    if (hears_a_holder) outdated_from_.reset();
    if (!hears_a_holder && !outdated_from_) outdated_from_ = host_.steady_time() + outdated_after;
  }

  void advance(Instant now) {
    const bool was_cut_off = std::exchange(is_cut_off_, has_come(now, from_));
    const bool was_outdated = std::exchange(is_outdated_, has_come(now, outdated_from_));
    if (was_cut_off != is_cut_off_) host_.note_cut_off(is_cut_off_);
    if (was_cut_off == is_cut_off_ && was_outdated == is_outdated_) return;
    for (const node::Peer user : std::exchange(readers_, {})) admits(user);
  }

  // For a user who asks for data. If not, or once that is no longer so, it closes the link. An administrator
  // must be able to read the archive from two stores that are left.
  bool admits(node::Peer user) {
    const bool is_refused = is_cut_off_ || (is_outdated_ && user.role != Role::administrator);
    is_refused ? host_.disconnect(user) : void(readers_.insert(user));
    return !is_refused;
  }
  void forget(node::Peer user) { readers_.erase(user); }

 private:
  static constexpr Duration link_silence = 1s;     // Before the host drops a link.
  static constexpr Duration patience = 1s;         // After that, for links to be made again.
  static constexpr Duration outdated_after = 10s;  // A restart of several machines' nodes takes less.

  bool has_come(Instant now, std::optional<Duration> time) {
    if (!time) return false;
    const Duration left = *time - host_.steady_time();
    if (left > 0s) host_.wake_by(now + left);
    return left <= 0s;
  }

  node::Host& host_;
  std::optional<Duration> from_, outdated_from_;  // By steady time. Nothing while all is well.
  bool is_cut_off_ = false, is_outdated_ = false;
  std::set<node::Peer> readers_;
};

}  // namespace meridian::changes
