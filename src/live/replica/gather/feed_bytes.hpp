#pragma once

#include <fmt/format.h>

#include "node/node.hpp"

namespace meridian::estimator {

// Counts the bytes of frames that come to a replica, by why they were sent. The first two are its due.
struct FeedBytes {
  explicit FeedBytes(node::Host& host)
      : proposer(counter(host, "proposer")),
        twin(counter(host, "twin")),
        stand_in(counter(host, "stand_in")),
        late(counter(host, "late")),
        unneeded(counter(host, "unneeded")) {}

  node::Metric& proposer;
  node::Metric& twin;
  node::Metric& stand_in;  // It reads the slot from third place in the line, or later.
  node::Metric& late;      // Past the deadline, and of use only to corrections.
  node::Metric& unneeded;

 private:
  static node::Metric& counter(node::Host& host, const std::string& cause) {
    return host.metric(node::MetricType::counter, "meridian_estimator_feed_bytes_total",
                       "Bytes of frames from concentrators, by why they were sent",
                       fmt::format(R"(cause="{}")", cause));
  }
};

}  // namespace meridian::estimator
