#pragma once

#include <mutex>

#include "scans/scan_reader.hpp"
#include "web/query_pool.hpp"

namespace meridian::web {

void get_analogs(const Request& request, Answer& answer);
void post_analogs(const Request& request, Answer& answer);

// Serves GET /api/v1/scan, from any thread. It does nothing until somebody asks, and all consoles share its
// answer.
class ScanQueries {
 public:
  void get(const Request& request, Answer& answer);

 private:
  std::mutex mutex_;
  scans::ScanReader reader_;
  Instant time_;
  net::SharedText text_;  // Of the scan at that time.
};

}  // namespace meridian::web
