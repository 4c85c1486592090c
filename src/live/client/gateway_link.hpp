#pragma once

#include "net/mailbox.hpp"
#include "net/stream.hpp"

namespace meridian::client {

// A link to a gateway: over TLS, or within the process. It may be destroyed from its own callbacks.
class GatewayLink {
 public:
  GatewayLink(net::Loop& loop, const net::Address& address, net::TlsPtr tls, net::Stream::Handlers handlers);
  GatewayLink(net::Loop& loop, net::LocalDoor& door, net::Stream::Handlers handlers);
  GatewayLink(const GatewayLink&) = delete;
  GatewayLink& operator=(const GatewayLink&) = delete;
  ~GatewayLink();

  [[nodiscard]] bool is_local() const { return local_.has_value(); }
  [[nodiscard]] bool is_open() const { return local_ || stream_->is_open(); }
  // Null unless it is open and over TLS.
  [[nodiscard]] const Identity* peer() const { return stream_ && is_open() ? &stream_->peer() : nullptr; }
  [[nodiscard]] bool is_on_this_machine() const;  // Of an open link.
  void send(Bytes message);

 private:
  std::optional<net::Stream> stream_;
  std::optional<net::LocalLink> local_;
};

}  // namespace meridian::client
