#pragma once

#include <mutex>

#include "site/site.hpp"

namespace meridian::bench {

// When concentrators were struck, and so which stations have had the time to turn to a spare. Any thread may
// use it.
class Outages {
 public:
  static constexpr Duration failover_time = 250ms;

  explicit Outages(const site::Site& site);

  void begin(NodeId concentrator, Instant time);
  void end(NodeId concentrator, Instant time);

  // Whether the station owes this timestamp's frame wherever it sent it: it lists a concentrator that works,
  // and each that doesn't has been out for `failover_time`. False if none is out.
  [[nodiscard]] bool leaves_no_excuse(const grid::Station& station, Instant time) const;

 private:
  struct Outage {
    std::string concentrator;
    Instant from, until = Instant::max();
  };

  std::map<NodeId, std::string> names_;
  Duration wait_;
  mutable std::mutex mutex_;
  std::vector<Outage> outages_;
};

}  // namespace meridian::bench
