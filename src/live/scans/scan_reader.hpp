#pragma once

#include "scan/disturbances.hpp"
#include "scan/scanner.hpp"
#include "scans/stored_analogs.hpp"

namespace meridian::scans {

constexpr Duration scan_interval = 4s;  // Scans are at its whole multiples.
// By then a scan's estimate has as a rule reached the stores, and they take no more analogs for it.
constexpr Duration scan_delay = archive::analogs_close_after;

constexpr Instant scan_at_or_before(Instant time) { return time - time.time_since_epoch() % scan_interval; }

struct Scan {
  Instant time;
  std::optional<scan::ScanState> state;  // None if the archive has no estimate of the second up to then.
  archive::Completeness completeness;    // Of the analogs and the estimates.
};

// A scan state is a function of the archive: of the estimate at its time, the analogs that had arrived by
// then, and the estimates of the seconds between. So whoever asks works it out, and no node's failure can
// cost one. This keeps what the next scan would read and analyse again.
class ScanReader {
 public:
  explicit ScanReader(Duration age_max = scan::ScanOptions{}.age_max) : age_max_(age_max) {}

  // With `analogs`, those stand in for the archive's. They must be of the model at that time.
  Scan scan_at(archive::ArchiveReader& stores, Instant time, const AnalogBatch* analogs = nullptr);

 private:
  archive::Completeness read_analogs(archive::ArchiveReader& stores, Instant from, Instant until);
  archive::Completeness read_estimates(archive::ArchiveReader& stores, Instant from, Instant until);
  scan::Scanner& scanner_for(const cases::Snapshot& estimate, double model_error);

  Duration age_max_;
  Instant last_ = Instant::min();
  std::map<Instant, std::vector<AnalogBatch>> batches_;  // By the second of their arrival.
  scan::Disturbances disturbances_{age_max_ + 1s};
  Instant traced_until_ = Instant::min();
  std::optional<scan::Scanner> scanner_;
  Digest scanner_serves_{};
};

// One line, without its end. It has the buses that are wanted.
std::string to_json(const Scan& scan, const std::function<bool(std::int32_t number)>& wants_bus);
std::string to_text(const Scan& scan, const std::function<bool(std::int32_t number)>& wants_bus);

}  // namespace meridian::scans
