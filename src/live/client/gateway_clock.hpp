#pragma once

#include <map>
#include <optional>

#include "base/time.hpp"

namespace meridian::client {

// This machine's clock, held to the median of it and the gateways', so that no one clock causes skips.
class GatewayClock {
 public:
  void sample(const std::string& gateway, Instant its_time, Duration steady);
  // Before a new link's first sample: the gateway may have put its clock right while it wasn't heard.
  void forget_if_old(const std::string& gateway, Duration steady);
  void forget(const std::string& gateway) { samples_.erase(gateway); }
  // A gateway in this process knows the cluster's time, which then counts in place of the machine's.
  void trust(const std::string& gateway) { trusted_ = gateway; }

  [[nodiscard]] Instant now(Instant machine_time, Duration steady) const;
  // The same, but of two clocks the later: a gateway's seems behind to a subscriber that reads it late.
  [[nodiscard]] Instant latest(Instant machine_time, Duration steady) const {
    return samples_.size() < 2 ? std::max(machine_time, now(machine_time, steady))
                               : now(machine_time, steady);
  }
  // How many of the clocks, this machine's included, haven't reached `time`.
  [[nodiscard]] int count_before(Instant time, Instant machine_time, Duration steady) const;

  void note_estimate(Instant time, Duration steady) { estimate_offset_ = time.time_since_epoch() - steady; }

 private:
  struct Sample {
    Duration offset{};  // The gateway's time less our steady clock.
    Duration taken{};
  };

  struct Kept : Sample {
    std::optional<Sample> lower;  // The best of those that came since, with the time of their first.
  };

  std::map<std::string, Kept> samples_;
  Duration estimate_offset_ = Duration::min();
  std::string trusted_;
};

}  // namespace meridian::client
