#pragma once

// Sealed datagrams that go between the same two sockets at the same moment may share a packet. Such a packet
// is eight zero bytes, where a datagram has its session, and then each datagram behind a 16-bit length.

#include "net/datagrams.hpp"

namespace meridian::net {

// The socket of stations and concentrators. It takes in datagrams whether they share a packet or not.
class SharingSocket {
 public:
  // It passes whole through any tunnel on Ethernet, so sharing works wherever single frames do.
  static constexpr std::size_t packet_bytes_max = 1200;

  struct Remote {
    Endpoint endpoint{};
    bool shares = false;  // Of a sender: this came in a shared packet. Of a receiver: it can read one.
  };
  using Handler = std::function<void(ByteView datagram, const Remote& from)>;
  using Preview = std::function<void(std::span<const ByteView> datagrams)>;  // As in DatagramSocket.

  SharingSocket(Loop& loop, const Address& address, Handler handler, Preview preview);  // Throws Error.

  // One that may share leaves when its packet is full, at flush(), or at the end of the loop's turn. So it
  // never waits for a datagram that doesn't exist yet.
  void send(ByteView datagram, const Remote& to);
  void flush();
  [[nodiscard]] const DatagramSocket& socket() const { return socket_; }

  // What it has sent in shared packets, and in how many.
  [[nodiscard]] std::uint64_t datagrams_shared() const { return datagrams_shared_; }
  [[nodiscard]] std::uint64_t packets_shared() const { return packets_shared_; }

 private:
  struct Packet {
    Endpoint to{};
    Bytes bytes;
  };

  Loop& loop_;
  DatagramSocket socket_;
  std::vector<Packet> packets_;  // Past `open_` they are kept only for their memory.
  std::size_t open_ = 0;
  std::uint64_t datagrams_shared_ = 0, packets_shared_ = 0;
  std::vector<ByteView> previewed_;
  std::shared_ptr<SharingSocket*> alive_ = std::make_shared<SharingSocket*>(this);
};

}  // namespace meridian::net
