#pragma once

#include "base/bytes.hpp"

namespace meridian::alarms {

// The number of a format, and then the bytes as one frame of Zstandard.
std::string pack(ByteView plain, std::uint8_t format);
Bytes unpack(std::string_view packed, std::uint8_t format);  // Throws Malformed, also for another format.

}  // namespace meridian::alarms
