#pragma once

#include "archive/reader/reader.hpp"
#include "wire/subscription.hpp"

namespace meridian::cli {

// `watch --scans` and `history --scans`. Both return the exit code.
int watch_scans(const std::string& site_folder, const std::vector<std::string>& buses, bool as_json,
                double seconds);
int print_past_scans(archive::ArchiveReader& stores, Instant from, Instant until, const wire::Filter& filter);

}  // namespace meridian::cli
