#pragma once

#include <optional>

#include "net/backlog.hpp"
#include "net/stream.hpp"

namespace meridian::net {

// A UDP socket on a loop. What the kernel can't queue, in either direction, is lost.
class DatagramSocket {
 public:
  using Handler = std::function<void(ByteView datagram, const Endpoint& from)>;

  // Port 0 takes any. Longer datagrams than `bytes_max` are dropped. It must not be destroyed from its
  // handler. Throws Error.
  DatagramSocket(Loop& loop, const Address& address, Handler handler, std::size_t bytes_max = 65535)
      : DatagramSocket(loop, Socket::bind_udp(address), std::move(handler), bytes_max) {}
  DatagramSocket(Loop& loop, Socket bound, Handler handler, std::size_t bytes_max = 65535);

  void send(ByteView datagram, const Endpoint& to) const;
  // Each is a packet of its own, but they share a system call.
  struct Outgoing {
    ByteView datagram;
    Endpoint to{};
  };
  static constexpr std::size_t outgoing_max = 16;
  void send(std::span<Outgoing> batch) const;
  void join_group(const Endpoint& group, const Endpoint& sender) const { socket_.join_group(group, sender); }
  [[nodiscard]] std::uint16_t port() const { return socket_.local_port(); }
  [[nodiscard]] const Socket& socket() const { return socket_; }

  // Optional: is shown each batch before the handler gets its datagrams, to start loading what they need.
  std::function<void(std::span<const ByteView> datagrams)> preview;

 private:
  void read();

  Loop& loop_;
  Socket socket_;
  Handler handler_;
  std::size_t bytes_max_;
  Backlog backlog_;
  Event readable_;
};

// Lets the two ends of a TLS stream also exchange datagrams that nobody else can read, forge or replay.
// A datagram is the session's id (8 bytes), a counter (8), and the message under ChaCha20-Poly1305. Once an
// end has heard that the other has AES in hardware too, it uses AES-GCM, which takes a third of the time.
class DatagramSeal {
 public:
  enum class Side { dialer, listener };

  static constexpr std::size_t overhead_bytes = 32;
  static constexpr std::size_t message_bytes_max = 1400;  // Never fragmented on Ethernet.

  // One AES-GCM key is good for 2^34.5 blocks (RFC 8446, 5.5), which this many of the longest datagrams make:
  // 52 days at 60 a second. ChaCha20 has no such limit, so it takes over, and no key need be renewed.
  static constexpr std::uint32_t aes_datagrams_max = 1 << 28;

  // With no `aes_datagrams` it doesn't offer AES.
  DatagramSeal(const Stream& stream, Side side, std::uint32_t aes_datagrams = aes_datagrams_max);

  [[nodiscard]] std::uint64_t session() const { return session_; }
  static std::optional<std::uint64_t> session_of(ByteView datagram);

  // Both use `buffer` for their result. open() gives nothing for a forgery or a replay.
  ByteView seal(ByteView message, Bytes& buffer);
  std::optional<ByteView> open(ByteView datagram, Bytes& buffer);

 private:
  struct Keys {
    Keys(const Stream& stream, Side side, std::string_view use);
    Digest sending, receiving;
  };

  Keys chacha_keys_, aes_keys_;
  bool has_aes_ = false;
  bool peer_has_aes_ = false;
  std::uint32_t aes_datagrams_;
  std::uint64_t session_;
  std::uint64_t sent_ = 0;
  std::uint64_t newest_received_ = 0;
  std::uint64_t received_bits_ = 1;  // Bit n: the counter newest_received_ - n has been seen.
};

}  // namespace meridian::net
