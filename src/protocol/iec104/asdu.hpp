#pragma once

// The messages (ASDUs) of IEC 60870-5-104 that a client needs to follow positions. It sends no controls.

#include <optional>
#include <vector>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace meridian::iec104 {

using CommonAddress = std::uint16_t;  // Of one station behind a server.
using ObjectAddress = std::uint32_t;  // Of one of its points: the IOA.

constexpr ObjectAddress object_address_max = 0xFF'FFFF;

namespace type {
constexpr std::uint8_t end_of_initialisation = 70;
constexpr std::uint8_t interrogation = 100;
}  // namespace type

namespace cause {
constexpr std::uint8_t activation = 6;
constexpr std::uint8_t termination = 10;
constexpr std::uint8_t interrogated = 20;
constexpr std::uint8_t unknown_type = 44;  // The first of the four with which a server rejects a command.
}  // namespace cause

enum class Form : std::uint8_t { single, double_, step, normalised, measured };

struct Reading {
  ObjectAddress address = 0;
  Form form{};
  double value =
      0;  // Single and double points have 1 for on and 0 for off. A normalised value is from -1 to 1.
  bool is_invalid = false;      // Also an overflow, and a double point that is neither on nor off.
  bool is_doubtful = false;     // Not topical, substituted or blocked, or a tap changer that is moving.
  std::optional<Instant> time;  // By the server's clock and zone, without summer time.
};

struct Asdu {
  std::uint8_t type = 0;
  std::uint8_t cause = 0;
  bool is_negative = false;
  bool is_test = false;
  CommonAddress station = 0;
  std::vector<Reading> readings;  // None for a type that has no position or measured value.
};

Asdu parse_asdu(ByteView bytes);  // Throws Malformed.
Bytes general_interrogation(CommonAddress station);

}  // namespace meridian::iec104
