#pragma once

#include <map>

#include "estimation/memory/named_channels.hpp"

namespace meridian::estimation {

// Remembers which signed channels other stations contradicted, and who was silent then. The estimates may be
// anyone's, of any version and model, and in any order. Time ends no dispute, as it mends no sensor.
class DisputeMemory {
 public:
  // Channels that were last contradicted in the same estimate, and what that lacked. It is stored.
  struct Dispute {
    std::vector<ChannelName> channels, unheard;
    MERIDIAN_FIELDS(channels, unheard)

    bool operator==(const Dispute&) const = default;
  };

  void learn(const grid::Model& model, Instant time, std::span<const Finding> findings);
  [[nodiscard]] std::vector<DisputedChannel> recall(const grid::Model& model, Instant time) const;

  // Those that nothing has ended yet.
  [[nodiscard]] std::vector<Dispute> standing() const;
  void restore(std::span<const Dispute> disputes);

 private:
  struct Entry {
    Instant since, last_seen;
    Instant until = Instant::max();  // When an estimate next had nothing against it.
    std::shared_ptr<const std::vector<ChannelName>> unheard{};
  };

  std::map<ChannelName, Entry> entries_;
};

}  // namespace meridian::estimation
