#pragma once

#include "c37118/splitter.hpp"
#include "devices/address.hpp"
#include "net/stream.hpp"

namespace meridian::devices {

// Finds out whether a device that has a TCP client would serve one more, by being that one for a moment.
class SecondClient {
 public:
  // The address has a stream id.
  SecondClient(net::Loop& loop, const DeviceAddress& address);

  // A connection alone proves nothing: the device's kernel may accept one that the device never reads.
  [[nodiscard]] bool was_served() const { return was_served_; }
  [[nodiscard]] bool has_ended() const { return has_ended_; }

 private:
  c37118::Splitter splitter_;
  std::optional<net::Stream> stream_;
  bool was_served_ = false, has_ended_ = false;
};

}  // namespace meridian::devices
