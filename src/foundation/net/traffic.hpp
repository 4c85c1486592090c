#pragma once

#include <array>
#include <atomic>
#include <cstdint>

namespace meridian::net {

// What passes through all of this process's sockets, one way. Threads count on cache lines of their own.
class Traffic {
 public:
  void add(std::uint64_t bytes) {
    static std::atomic<std::size_t> threads_seen = 0;
    thread_local const std::size_t own = threads_seen++ % share_count;
    shares_[own].bytes.fetch_add(bytes, std::memory_order_relaxed);
    shares_[own].transfers.fetch_add(1, std::memory_order_relaxed);
  }

  [[nodiscard]] std::uint64_t bytes() const { return sum_of(&Share::bytes); }
  // Datagrams, and reads or writes of a stream.
  [[nodiscard]] std::uint64_t transfers() const { return sum_of(&Share::transfers); }

 private:
  static constexpr std::size_t share_count = 32;
  struct alignas(64) Share {
    std::atomic<std::uint64_t> bytes, transfers;
  };

  [[nodiscard]] std::uint64_t sum_of(std::atomic<std::uint64_t> Share::* count) const {
    std::uint64_t sum = 0;
    for (const Share& share : shares_) sum += (share.*count).load(std::memory_order_relaxed);
    return sum;
  }

  std::array<Share, share_count> shares_{};
};

inline Traffic traffic_in, traffic_out;

}  // namespace meridian::net
