#pragma once

#include "client/model_names.hpp"
#include "client/record.hpp"

namespace meridian::client {

// A record as one line of JSON, without the line end (docs/reference/records.md).
std::string to_json(const Estimate& estimate, const ModelNames& names = {});
std::string to_json(std::span<const wire::BusSection> sections);
std::string to_json(const Skipped& skipped);
std::string to_json(wire::MissedCorrections missed);

}  // namespace meridian::client
