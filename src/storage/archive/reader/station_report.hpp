#pragma once

#include "archive/reader/scan.hpp"
#include "archive/summaries/summary_reader.hpp"

namespace meridian::archive {

// How well one station's frames came in over a span. The counts are of frames' times.
struct StationRecord {
  StationId station = 0;
  std::string name;
  std::int64_t due = 0;      // Frames, at the rate that its configuration states, even above the site's.
  std::int64_t present = 0;  // With a reading.
  std::int64_t unusable = 0;
  std::int64_t conflicts = 0;
  std::int64_t forged = 0;  // With a frame whose signature is bad, or that can't be decoded.
  std::int64_t late = 0;    // Its first copy reached a concentrator after the site's wait.
  Duration longest_gap{0};
  // From the frame's time to that arrival. Above 256 ms they are rounded down, by up to 3%. NaN without
  // frames.
  double delay_median_ms = no_value;
  double delay_p99_ms = no_value;
  double delay_max_ms = no_value;
};

struct StationReport : QueryResult {
  std::vector<StationRecord> stations;  // By id, silent ones too.
};

// Ends its span at the present: what isn't due yet isn't missing. An end whose frames are deleted is moved
// out to that of its window.
Query due_by(ArchiveReader& reader, Query query, Slot present, VouchingWait& wait);

StationReport report_stations(ArchiveReader& reader, const Query& query, VouchingWait wait = {});

}  // namespace meridian::archive
