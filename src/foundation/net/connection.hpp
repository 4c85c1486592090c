#pragma once

#include <atomic>

#include "net/loop.hpp"
#include "net/socket.hpp"
#include "net/tls.hpp"

namespace meridian::net {

// An established TCP connection, past its TLS handshake if it has one, and not yet tied to a loop.
struct Connection {
  Socket socket;
  SslPtr session{nullptr, nullptr};
  Identity peer;  // Only with TLS.
};

// Shared only because std::function must be copyable.
using ConnectionPtr = std::shared_ptr<Connection>;

// Connects on `loop`'s helper thread, and calls back on `loop` with a connection, or null and the cause.
// Without `tls` the connection is plain.
void dial(Loop& loop, const Endpoint& endpoint, TlsPtr tls,
          std::function<void(ConnectionPtr, const std::string& failure)> done);

// Accepts and shakes hands on threads of its own, so that strangers cost the loop nothing.
class Listener {
 public:
  static constexpr std::size_t handshakes_max = 1024;
  // Beyond that the oldest is dropped, but not before it has had this long if it has begun: the newcomers
  // wait in the kernel's queue. Otherwise a crowd would push each other out half-way, for ever.
  static constexpr Duration handshake_grace = 2s;

  // Calls back on `loop`. Throws Error if the address can't be had.
  Listener(Loop& loop, const Address& address, TlsPtr tls, std::function<void(ConnectionPtr)> accepted);
  ~Listener();

  [[nodiscard]] std::uint16_t port() const { return socket_.local_port(); }
  // For so long, handshakes get a tenth of a core. The others wait in the kernel's queue, at no cost.
  void ration_for(Duration span) { rationed_until_ = steady_clock() + span; }
  [[nodiscard]] std::string last_failure() const;  // Of a handshake. Empty if none has failed.

 private:
  class Doorman;

  void hand_over(const ConnectionPtr& connection);

  Loop& loop_;
  TlsPtr tls_;
  std::shared_ptr<std::function<void(ConnectionPtr)>> accepted_;
  Socket socket_;
  std::atomic<std::size_t> handshake_count_ = 0;
  std::atomic<Duration> rationed_until_{};
  mutable std::mutex failure_mutex_;
  std::string last_failure_;
  int threads_;
  std::vector<std::unique_ptr<Doorman>> doormen_;
};

}  // namespace meridian::net
