#pragma once

#include <map>

#include "node/node.hpp"
#include "wire/estimate_record.hpp"

namespace meridian::gateway {

// What first versions make of each station, for metrics and status. Its cost goes with the findings, not the
// stations. A station that several cells use counts in the first.
class StationUse {
 public:
  explicit StationUse(node::Host& host);

  void add(const grid::Model& model, CellId cell, Instant time, std::span<const wire::FindingRecord> findings,
           bool counts = true);

  // A station is unusable once estimates have taken nothing from it for two seconds.
  [[nodiscard]] nlohmann::json describe(const grid::Model& model) const;

 private:
  // Estimates go by their number in their cell.
  struct Station {
    std::array<node::Metric*, 3> counters{};  // By Verdict; made when first needed, as most never are.
    std::array<std::uint64_t, 3> counted_in{};
    std::uint64_t named_in = 0;
    int channels_unused = 0;  // In that one.
    std::uint64_t unused_in = 0;
    Instant unused_since;
  };
  struct Cell {
    std::uint64_t estimates = 1;  // Past the zeros of a new Station.
    Instant latest;
    int readings_disputed = 0;
  };

  void count(Station& station, StationId id, estimation::Verdict verdict, std::uint64_t estimate);

  node::Host& host_;
  node::Metric& doubted_;
  std::vector<Station> stations_;  // By id.
  std::map<CellId, Cell> cells_;
};

}  // namespace meridian::gateway
