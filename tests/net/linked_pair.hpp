#pragma once

#include "net/credentials.hpp"
#include "net/stream.hpp"

namespace meridian::testing {

// Both ends of a TLS link on loopback. The accepted end is still bare, so the test chooses its handlers.
struct LinkedPair {
  LinkedPair(net::Loop& loop, const net::TlsPtr& tls) {
    const net::Listener listener(loop, {"127.0.0.1", 0}, tls, [&](const auto& made) { accepted = made; });
    net::dial(loop, {"127.0.0.1", listener.port()}, tls, [&](const auto& made, const std::string&) {
      MERIDIAN_CHECK(made != nullptr);
      dialled = made;
    });
    while (!accepted || !dialled) loop.run_turn();
  }

  net::ConnectionPtr dialled, accepted;
};

}  // namespace meridian::testing
