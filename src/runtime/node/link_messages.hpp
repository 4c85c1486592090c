#pragma once

// What hosts say to each other; a Node never sees these.

#include "base/codec.hpp"

namespace meridian::node {

constexpr std::uint8_t link_kind_max = 0x0F;

// The first message, each way, on a link between two nodes. A node speaks only its own release's protocol.
struct Join {
  static constexpr std::uint8_t kind = 0x01;
  static constexpr std::uint32_t current_protocol = 6;
  std::uint32_t protocol = current_protocol;
  MERIDIAN_FIELDS(protocol)
};

// In place of Join, from the node that dialled a link: this connection is for that link's control messages.
struct JoinControl {
  static constexpr std::uint8_t kind = 0x06;
  Digest link{};  // Drawn from that link's TLS session, so it can't be one of another start of the node.
  MERIDIAN_FIELDS(link)
};

// On both of a link's connections. It does what hanging up and dialling again would,
// without the handshake: the sender's Node has lost the link, and what follows is of the link's next life. A
// node that is still in the former life loses the link too, and says the same.
struct Relink {
  static constexpr std::uint8_t kind = 0x08;
  std::uint32_t life = 0;
  MERIDIAN_FIELDS(life)
};

// In place of a Join, to a concentrator that is banned or whose certificate is revoked. No node tells it of
// the site's changes any more, and it may be keeping a device from its stand-ins. So its Node does get this
// one.
struct Dismissal {
  static constexpr std::uint8_t kind = 0x09;
  MERIDIAN_FIELDS()
};

struct Ping {
  static constexpr std::uint8_t kind = 0x02;
  Duration sent{};  // On the sender's steady clock.
  MERIDIAN_FIELDS(sent)
};

struct Pong {
  static constexpr std::uint8_t kind = 0x03;
  Duration ping_sent{};
  Instant clock;  // An estimator's own, and from any other node the cluster's time.
  MERIDIAN_FIELDS(ping_sent, clock)
};

// In place of a Pong between nodes.
struct GradedPong {
  static constexpr std::uint8_t kind = 0x07;
  Pong pong;
  std::uint8_t standing = 0;  // A ClusterClock::Standing.
  Instant machine_clock;
  MERIDIAN_FIELDS(pong, standing, machine_clock)
};

struct StatusRequest {
  static constexpr std::uint8_t kind = 0x04;
  MERIDIAN_FIELDS()
};

struct StatusReply {
  static constexpr std::uint8_t kind = 0x05;
  std::string json;
  MERIDIAN_FIELDS(json)
};

}  // namespace meridian::node
