#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace meridian::scada {

// How long to wait before dialling a server again. One that serves only its newest client would otherwise be
// taken back and forth between two copies, with a scan each time.
class RedialPause {
 public:
  static constexpr Duration least = 1s;

  explicit RedialPause(Duration longest) : longest_(std::max(longest, least)) {}

  // After a link that had brought points. A rival waits as this one does, so a link that it ends lasts about
  // as long as the pause before it.
  Duration after_link_of(Duration life) {
    pause_ = life < 2 * pause_ + 2 * least ? std::clamp(2 * pause_, least, longest_) : least;
    return pause_;
  }

 private:
  Duration longest_, pause_{};
};

}  // namespace meridian::scada
