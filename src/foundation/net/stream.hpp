#pragma once

#include "net/connection.hpp"
#include "net/traffic.hpp"

namespace meridian::net {

// One connection on a loop, TLS or plain, carrying either messages (a 32-bit little-endian length, then
// the bytes) or bare bytes. Destroying it closes it, and is allowed from its own callbacks.
// No callback runs from inside one of its methods.
class Stream {
 public:
  struct Handlers {
    std::function<void()> on_open;             // Dialled streams only.
    std::function<void(ByteView)> on_message;  // Set this or on_bytes. Throwing Malformed closes the stream.
    std::function<void(ByteView)> on_bytes;
    std::function<void(const std::string& cause)> on_close;  // Also when dialling fails. The last callback.
  };

  struct Limits {
    std::size_t message_bytes = 32 << 20;  // Incoming.
    std::size_t queued_bytes = 64 << 20;   // Outgoing. Passing either closes the stream.
    std::size_t read_bytes =
        Loop::buffer_bytes;  // Its share of one turn of the loop. No more than this default.
    // Then the sending key is renewed. AES-GCM keeps its margin for 2^24.5 records (RFC 8446, section 5.5).
    std::uint64_t records_per_key = 1 << 22;
  };

  Stream(Loop& loop, const ConnectionPtr& connection, Handlers handlers, Limits limits);
  Stream(Loop& loop, const Address& address, TlsPtr tls, Handlers handlers, Limits limits);
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;
  ~Stream();

  [[nodiscard]] bool is_open() const;
  // These five need an open stream. The caller decides whether the peer is whom it meant to reach.
  [[nodiscard]] const Identity& peer() const;
  [[nodiscard]] const ssl_st* session() const;
  [[nodiscard]] const Socket& socket() const;
  [[nodiscard]] Endpoint remote() const;
  [[nodiscard]] Digest export_key(std::string_view label) const;  // The same at both ends of a TLS stream.

  // Small writes go out together at the end of the loop's turn, or at flush(). A stream that isn't open
  // drops them.
  void send(ByteView message);
  // For a large message that goes to many: it is not copied, and is sealed by whichever thread sends it.
  void send(SharedBytes message);
  void write(ByteView bytes);
  void flush();
  void close(const std::string& cause);  // Flushes first. on_close follows at the end of the turn.
  [[nodiscard]] std::size_t queued_bytes() const;

 private:
  class State;
  std::shared_ptr<State> state_;
};

}  // namespace meridian::net
