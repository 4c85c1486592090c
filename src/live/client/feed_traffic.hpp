#pragma once

#include <cstdint>

namespace meridian::client {

// What a subscription has taken from its gateways.
struct FeedTraffic {
  std::uint64_t bytes = 0;
  std::uint64_t first_bytes = 0;  // Of first versions and their previews, needed or not.
  std::uint64_t correction_bytes = 0;
  std::uint64_t needed_bytes = 0;  // Of the first versions that it still lacked and awaited.
  std::uint64_t races = 0;         // Times that it asked a standby too.

  FeedTraffic& operator+=(const FeedTraffic& other) {
    bytes += other.bytes;
    first_bytes += other.first_bytes;
    correction_bytes += other.correction_bytes;
    needed_bytes += other.needed_bytes;
    races += other.races;
    return *this;
  }
};

}  // namespace meridian::client
