#pragma once

#include <map>

#include "estimation/memory/named_channels.hpp"

namespace meridian::estimation {

// Remembers which signed channels other stations contradicted, and who was silent then. The estimates may be
// anyone's, of any version and model, and in any order.
class DisputeMemory {
 public:
  void learn(const grid::Model& model, Instant time, std::span<const Finding> findings);
  [[nodiscard]] std::vector<DisputedChannel> recall(const grid::Model& model, Instant time) const;

 private:
  struct Entry {
    Instant since, last_seen;
    Instant until{};  // When an estimate next had nothing against it, or the dispute lapses.
    Digest model{};   // That of `unheard`.
    std::shared_ptr<const std::vector<bool>> unheard{};
  };

  std::map<ChannelName, Entry> entries_;
};

}  // namespace meridian::estimation
