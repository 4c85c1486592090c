#pragma once

#include <deque>

#include "client/record.hpp"
#include "web/request.hpp"

namespace meridian::web {

// The last minute's first records, for clients that take too few of them to count skips themselves.
class Timeliness {
 public:
  static constexpr Duration span = 60s;

  void add(const client::Estimate& estimate, Instant received);  // One that lacks a cell counts as a skip.
  void add(const client::Skipped& skipped);
  [[nodiscard]] Json describe(Instant now) const;

 private:
  struct Record {
    Instant time;
    std::optional<Duration> age;  // Nothing for a skip.
  };

  void keep(const Record& record);

  std::deque<Record> records_;
  std::optional<client::Skipped> last_skip_;
};

}  // namespace meridian::web
