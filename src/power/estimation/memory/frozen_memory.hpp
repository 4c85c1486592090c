#pragma once

#include <map>

#include "estimation/memory/named_channels.hpp"

namespace meridian::estimation {

// Remembers which channels estimates have named as frozen, for solvers that haven't watched them: those of
// corrections, of a new model, and of a replica that has just started. The estimates may be anyone's, of any
// version and model, and in any order.
class FrozenMemory {
 public:
  void learn(const grid::Model& model, Instant time, std::span<const Finding> findings);
  // In increasing order.
  [[nodiscard]] std::vector<FrozenChannel> recall(const grid::Model& model, Instant time) const;

 private:
  struct Entry {
    Instant since, last_seen;
    Instant until = Instant::max();  // When an estimate first used it with nothing against it.
    bool is_excluded = false;
  };

  std::map<ChannelName, Entry> entries_;
};

}  // namespace meridian::estimation
