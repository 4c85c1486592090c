#pragma once

#include <netinet/in.h>

#include <cstdint>
#include <string>
#include <utility>

#include "base/error.hpp"
#include "base/time.hpp"

namespace meridian::net {

struct Address {
  std::string host;  // A name or an IPv4 address.
  std::uint16_t port = 0;

  [[nodiscard]] std::string text() const { return host + ":" + std::to_string(port); }
};

using Endpoint = sockaddr_in;

// May block on a name server, so a running loop uses a Lookup. Throws Error.
Endpoint resolve(const Address& address);
Address address_of(const Endpoint& endpoint);
Endpoint remote_end_of(int descriptor);  // All zero once the connection has been reset.

// Where a server known as `host` listens: there if that is loopback, and otherwise on every interface.
Address listening_address(const std::string& host, std::uint16_t port);

// Owns a non-blocking descriptor.
class Socket {
 public:
  Socket() = default;
  explicit Socket(int descriptor) : descriptor_(descriptor) {}
  Socket(Socket&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}
  Socket& operator=(Socket other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~Socket();

  // All three throw Error.
  static Socket listen_tcp(const Address& address);
  static Socket start_connecting(const Endpoint& endpoint);
  static Socket bind_udp(const Address& address);  // Several may bind one multicast group.

  [[nodiscard]] int descriptor() const { return descriptor_; }
  [[nodiscard]] std::uint16_t local_port() const;
  [[nodiscard]] Endpoint remote() const { return remote_end_of(descriptor_); }
  [[nodiscard]] bool ends_on_this_machine() const;  // Of a connection.
  [[nodiscard]] Socket duplicate()
      const;  // The connection or port lasts until both are closed. Throws Error.
  int release() { return std::exchange(descriptor_, -1); }
  // For TCP that carries records with a deadline. With the first, the kernel holds little that it hasn't
  // sent, so the sender sees a backlog in time to choose what goes next.
  void hold_little_unsent() const;
  [[nodiscard]] std::size_t unsent_bytes() const;  // That wait in the kernel for the network to have room.
  [[nodiscard]] std::size_t unacknowledged_bytes() const;  // Those, and all that are on their way.
  [[nodiscard]] std::size_t unread_bytes() const;          // Of a TCP connection.
  [[nodiscard]] std::size_t receiving_room_bytes() const;
  // Whether the other machine is overdue with an acknowledgement, and has given none for this long.
  [[nodiscard]] bool is_unanswered_for(Duration span) const;
  // Whether the other end has no room for a packet, because its program hasn't read what has arrived.
  [[nodiscard]] bool is_left_unread() const;
  void resend_promptly() const;
  // Joins on the interface that faces `sender`. Left to itself the kernel takes that of the default route,
  // which is seldom the stations' network. Throws Error.
  void join_group(const Endpoint& group, const Endpoint& sender) const;
  void set_option(int level, int name, int value) const;

 private:
  int descriptor_ = -1;
};

std::string describe_errno(int number);

}  // namespace meridian::net
