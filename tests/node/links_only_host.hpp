#pragma once

#include <cstdlib>

#include "node/node.hpp"

namespace meridian::node {

// For the parts of a node that only send: it keeps what they sent, and its links can be made to look full.
struct LinksOnlyHost : Host {
  [[nodiscard]] NodeId self() const override { return 1; }
  bool send(Peer, ByteView message) override {
    sent.emplace_back(message.begin(), message.end());
    queued += queued_by_each;
    return true;
  }
  [[nodiscard]] std::size_t queued_bytes(Peer) const override { return queued; }
  [[nodiscard]] std::size_t unsent_bytes(Peer) const override { return queued + in_kernel; }
  void disconnect(Peer) override { std::abort(); }
  void wake_by(Instant time) override { wake = std::min(wake, time); }
  Worker& make_worker(const std::string&, int, Priority) override { return worker; }
  Disk& disk() override { std::abort(); }
  std::uint64_t random() override { std::abort(); }
  [[nodiscard]] Duration steady_time() const override { std::abort(); }
  Metric& metric(MetricType, const std::string&, const std::string&, const std::string&) override {
    std::abort();
  }

  struct IdleWorker : Worker {
    void submit(std::function<void()>, std::function<void(Instant)>) override {}
  } worker;
  std::vector<Bytes> sent;
  Instant wake = Instant::max();
  std::size_t queued = 0;
  std::size_t queued_by_each = 0;
  std::size_t in_kernel = 0;
};

}  // namespace meridian::node
