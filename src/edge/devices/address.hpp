#pragma once

#include <optional>

#include "c37118/frame.hpp"
#include "net/socket.hpp"

namespace meridian::devices {

enum class Transport : std::uint8_t {
  tcp,      // tcp://HOST[:4712]
  udp,      // udp://HOST[:4713][?data_port=N]      Commands and data as datagrams.
  tcp_udp,  // tcp+udp://HOST[:4712]?data_port=N    Commands over TCP, data as datagrams.
  push,     // push://HOST[?data_port=N][&group=G]  Datagrams that HOST sends unasked.
  sttp,     // sttp://HOST[:7165][?device=ACRONYM | pmu=N][&partner=NAME]  A device at an STTP publisher.
};

// Where and how to reach a plain device. Any form but the last may also have id=N, the stream's id; pmu=N,
// the station's id in that stream; and cfg=1|2|3, the configuration frame to prefer.
struct DeviceAddress {
  Transport transport{};
  net::Address device;
  std::optional<std::uint16_t> stream_id;
  std::optional<std::uint16_t> pmu_id;
  std::uint16_t data_port = 0;  // On this machine.
  std::string group;            // A multicast address.
  c37118::FrameType configuration = c37118::FrameType::cfg2;
  std::string acronym;
  std::string partner;  // Whose certificate the publisher must show. Without one there is no TLS.
};

// The same text for all that share one connection.
std::string name_of_stream(const DeviceAddress& address);

// Throws Error, saying what is wrong with it.
DeviceAddress parse_address(std::string_view text);
// Nothing unless it is a sound address of STTP.
std::optional<DeviceAddress> publisher_at(std::string_view text);

bool is_multicast_group(const std::string& host);

}  // namespace meridian::devices
