#pragma once

#include "node/node.hpp"

namespace meridian::changes {

// A node that has lost the others can't know who has been removed, so it stops giving users data.
class CutOff {
 public:
  explicit CutOff(node::Host& host) : host_(host), from_(host.steady_time() + patience + link_silence) {}

  void note_in_touch(bool is_in_touch) {
    if (is_in_touch) from_.reset();
    if (!is_in_touch && !from_) from_ = host_.steady_time() + patience;
  }

  void advance(Instant now) {
    const Duration left = from_ ? *from_ - host_.steady_time() : Duration::max();
    if (from_ && left > 0s) host_.wake_by(now + left);
    if (std::exchange(is_cut_off_, left <= 0s) == (left <= 0s)) return;
    host_.note_cut_off(is_cut_off_);
    for (const node::Peer user : std::exchange(readers_, {})) host_.disconnect(user);
  }

  // For a user who asks for data. If not, or once that is no longer so, it closes the link.
  bool admits(node::Peer user) {
    is_cut_off_ ? host_.disconnect(user) : void(readers_.insert(user));
    return !is_cut_off_;
  }
  void forget(node::Peer user) { readers_.erase(user); }

 private:
  static constexpr Duration link_silence = 1s;  // Before the host drops a link.
  static constexpr Duration patience = 1s;      // After that, for links to be made again.

  node::Host& host_;
  std::optional<Duration> from_;  // By steady time. Nothing while it is in touch.
  bool is_cut_off_ = false;
  std::set<node::Peer> readers_;
};

}  // namespace meridian::changes
