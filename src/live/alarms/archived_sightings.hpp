#pragma once

#include "alarms/inbox.hpp"
#include "archive/reader/reader.hpp"

namespace meridian::alarms {

// The first versions of the span's slots that are a multiple of `every`, as a subscriber got them. It blocks,
// and throws Error.
Fetched fetch_sightings(archive::ArchiveReader& reader, logbook::Span span, std::uint32_t every);

}  // namespace meridian::alarms
