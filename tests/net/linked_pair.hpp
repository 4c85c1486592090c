#pragma once

#include "net/credentials.hpp"
#include "net/stream.hpp"

namespace meridian::testing {

// Both ends of a TLS link on loopback. The accepted end is still bare, so the test chooses its handlers.
struct LinkedPair {
  LinkedPair(net::Loop& loop, const net::TlsPtr& tls) {
    const net::Listener listener(loop, {"127.0.0.1", 0}, tls, [&](const auto& made) { accepted = made; });
    // On a starved machine a handshake can run out of time.
    for (bool failed = true; !accepted || !dialled; loop.run_turn()) {
      if (!std::exchange(failed, false)) continue;
      accepted = nullptr;
      net::dial(loop, net::resolve({"127.0.0.1", listener.port()}), tls,
                [&](const auto& made, const std::string&) {
                  dialled = made;
                  failed = made == nullptr;
                });
    }
  }

  net::ConnectionPtr dialled, accepted;
};

}  // namespace meridian::testing
