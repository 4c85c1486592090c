#include "net/socket.hpp"

#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/sockios.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstring>
#include <system_error>

#include "base/error.hpp"

namespace meridian::net {
namespace {

Socket open_socket(int type) {
  const int descriptor = socket(AF_INET, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (descriptor < 0) throw Error("can't open a socket: {}", describe_errno(errno));
  return Socket(descriptor);
}

// Our traffic is bursts that must leave at once. BBR, some systems' default, spreads each over the rate that
// it last measured, and every ten seconds holds a link to four packets. Any user may choose Reno; CUBIC then
// replaces it where it is allowed. Accepted sockets inherit the choice.
Socket open_tcp_socket() {
  Socket socket = open_socket(SOCK_STREAM);
  for (const std::string_view control : {"reno", "cubic"})
    setsockopt(socket.descriptor(), IPPROTO_TCP, TCP_CONGESTION, control.data(), control.size());
  return socket;
}

const sockaddr* generic(const Endpoint& endpoint) { return reinterpret_cast<const sockaddr*>(&endpoint); }

}  // namespace

std::string describe_errno(int number) { return std::generic_category().message(number); }

Endpoint resolve(const Address& address) {
  const addrinfo hints{.ai_family = AF_INET};
  addrinfo* found = nullptr;
  if (const int code = getaddrinfo(address.host.c_str(), nullptr, &hints, &found); code != 0)
    throw Error("can't look up {}: {}", address.host, gai_strerror(code));
  Endpoint endpoint = *reinterpret_cast<const Endpoint*>(found->ai_addr);
  freeaddrinfo(found);
  endpoint.sin_port = htons(address.port);
  return endpoint;
}

Address address_of(const Endpoint& endpoint) {
  std::array<char, INET_ADDRSTRLEN> text{};
  return {inet_ntop(AF_INET, &endpoint.sin_addr, text.data(), text.size()), ntohs(endpoint.sin_port)};
}

Address listening_address(const std::string& host, std::uint16_t port) {
  const bool loopback = host == "localhost" || host.starts_with("127.");
  return {loopback ? host : "0.0.0.0", port};
}

Socket::~Socket() {
  if (descriptor_ >= 0) close(descriptor_);
}

Socket Socket::listen_tcp(const Address& address) {
  const Endpoint endpoint = resolve(address);
  Socket socket = open_tcp_socket();
  socket.set_option(SOL_SOCKET, SO_REUSEADDR, 1);
  if (bind(socket.descriptor(), generic(endpoint), sizeof endpoint) != 0 ||
      listen(socket.descriptor(), SOMAXCONN) != 0) {
    throw Error("can't listen on {}: {}", address.text(), describe_errno(errno));
  }
  return socket;
}

Socket Socket::start_connecting(const Endpoint& endpoint) {
  Socket socket = open_tcp_socket();
  if (connect(socket.descriptor(), generic(endpoint), sizeof endpoint) != 0 && errno != EINPROGRESS) {
    throw Error("{}", describe_errno(errno));
  }
  return socket;
}

Socket Socket::bind_udp(const Address& address) {
  const Endpoint endpoint = resolve(address);
  Socket socket = open_socket(SOCK_DGRAM);
  if (IN_MULTICAST(ntohl(endpoint.sin_addr.s_addr))) socket.set_option(SOL_SOCKET, SO_REUSEADDR, 1);
  if (bind(socket.descriptor(), generic(endpoint), sizeof endpoint) != 0) {
    throw Error("can't receive on {}: {}", address.text(), describe_errno(errno));
  }
  return socket;
}

Socket Socket::duplicate() const {
  Socket copy(fcntl(descriptor_, F_DUPFD_CLOEXEC, 0));
  if (copy.descriptor_ < 0) throw Error("can't duplicate a socket: {}", describe_errno(errno));
  return copy;
}

std::uint16_t Socket::local_port() const {
  Endpoint endpoint{};
  socklen_t size = sizeof endpoint;
  getsockname(descriptor_, reinterpret_cast<sockaddr*>(&endpoint), &size);
  return ntohs(endpoint.sin_port);
}

Endpoint remote_end_of(int descriptor) {
  Endpoint endpoint{};
  socklen_t size = sizeof endpoint;
  getpeername(descriptor, reinterpret_cast<sockaddr*>(&endpoint), &size);
  return endpoint;
}

void Socket::hold_little_unsent() const { set_option(IPPROTO_TCP, TCP_NOTSENT_LOWAT, 192 << 10); }

bool Socket::ends_on_this_machine() const {
  Endpoint own{};
  socklen_t size = sizeof own;
  getsockname(descriptor_, reinterpret_cast<sockaddr*>(&own), &size);
  const in_addr_t other = remote().sin_addr.s_addr;
  return other == own.sin_addr.s_addr || ntohl(other) >> 24 == IN_LOOPBACKNET;
}

std::size_t Socket::unsent_bytes() const {
  int bytes = 0;
  ioctl(descriptor_, SIOCOUTQNSD, &bytes);
  return bytes;
}

std::size_t Socket::unacknowledged_bytes() const {
  int bytes = 0;
  ioctl(descriptor_, SIOCOUTQ, &bytes);
  return bytes;
}

std::size_t Socket::unread_bytes() const {
  int bytes = 0;
  ioctl(descriptor_, SIOCINQ, &bytes);
  return bytes;
}

std::size_t Socket::receiving_room_bytes() const {
  int bytes = 0;
  socklen_t size = sizeof bytes;
  getsockopt(descriptor_, SOL_SOCKET, SO_RCVBUF, &bytes, &size);
  return bytes;
}

bool Socket::is_unanswered_for(Duration span) const {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(descriptor_, IPPROTO_TCP, TCP_INFO, &info, &size);
  return (info.tcpi_retransmits > 0 || info.tcpi_probes > 0) && info.tcpi_last_ack_recv * 1ms > span;
}

bool Socket::is_left_unread() const {
  // Linux 5.4 added the other end's window at this place, and this C library's structure ends before it.
  constexpr std::size_t window_offset = 228;
  struct {
    tcp_info known{};
    std::array<std::uint8_t, window_offset + sizeof(std::uint32_t)> room{};
  } info;
  socklen_t size = sizeof info;
  std::uint32_t window_bytes = 0;
  if (getsockopt(descriptor_, IPPROTO_TCP, TCP_INFO, &info, &size) != 0 ||
      size < window_offset + sizeof window_bytes)
    return false;
  std::memcpy(&window_bytes, reinterpret_cast<const char*>(&info) + window_offset, sizeof window_bytes);
  return window_bytes < info.known.tcpi_snd_mss;
}

void Socket::resend_promptly() const {
  // From Linux 6.15, which this C library doesn't know. Earlier ones refuse it.
  constexpr int tcp_rto_min_us = 45;
  // Just over a delayed acknowledgement; the default is 200 ms.
  set_option(IPPROTO_TCP, tcp_rto_min_us, 50'000);
}

void Socket::join_group(const Endpoint& group, const Endpoint& sender) const {
  // Connecting a UDP socket sends nothing, and tells which local address the route has.
  const Socket route = open_socket(SOCK_DGRAM);
  Endpoint local{};
  socklen_t size = sizeof local;
  if (connect(route.descriptor(), generic(sender), sizeof sender) == 0 &&
      getsockname(route.descriptor(), reinterpret_cast<sockaddr*>(&local), &size) == 0) {
    const ip_mreq membership{group.sin_addr, local.sin_addr};
    if (setsockopt(descriptor_, IPPROTO_IP, IP_ADD_MEMBERSHIP, &membership, sizeof membership) == 0) return;
    if (errno == EADDRINUSE) return;  // It is a member there already.
  }
  throw Error("can't join the group {}: {}", address_of(group).host, describe_errno(errno));
}

void Socket::set_option(int level, int name, int value) const {
  setsockopt(descriptor_, level, name, &value, sizeof value);
}

}  // namespace meridian::net
