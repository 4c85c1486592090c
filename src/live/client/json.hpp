#pragma once

#include "client/record.hpp"

namespace meridian::client {

// A record as one line of JSON, without the line end (docs/use/subscribing.md).
std::string to_json(const Estimate& estimate);
std::string to_json(std::span<const wire::BusSection> sections);
std::string to_json(const Skipped& skipped);
std::string to_json(wire::MissedCorrections missed);

}  // namespace meridian::client
