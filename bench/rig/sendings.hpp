#pragma once

// What one simulator's record says of acknowledgements, and whether the archive bears them out.

#include <istream>
#include <map>
#include <set>
#include <unordered_map>

#include "rig/transits.hpp"
#include "simulation/stations/witness.hpp"

namespace meridian::bench {

// Gives each judge the departures that can have been in time for the timestamps that it grades, with the
// times of their arrival.
void deal(const site::Site& site, const std::filesystem::path& record, const Transits& transits, Slot from,
          Slot until, const std::vector<std::filesystem::path>& shares);

class Sendings {
 public:
  struct Comparison {
    std::size_t acknowledged = 0, archived = 0, lost = 0, doubled = 0;
  };

  // Of these slots. The acknowledgements of `liars` promise nothing.
  Sendings(SlotRate rate, Slot from, Slot until, std::set<NodeId> liars)
      : rate_(rate), from_(from), until_(until), liars_(std::move(liars)) {}

  void add(const simulation::Sighting& sighting);
  // `exported` is the output of `export --format frames`. Throws Error if it is anything else.
  Comparison compare(std::istream& exported);

  // Of one slot in seven: how many live frames were acknowledged on their path within each whole number of
  // milliseconds, and how many that path never answered.
  [[nodiscard]] const std::map<std::int64_t, std::int64_t>& delays_ms() const { return delays_ms_; }
  [[nodiscard]] std::size_t unanswered() const { return left_.size(); }

 private:
  SlotRate rate_;
  Slot from_, until_;
  std::set<NodeId> liars_;
  std::vector<std::uint64_t> acknowledged_;
  std::unordered_map<std::uint64_t, Instant> left_;
  std::map<std::int64_t, std::int64_t> delays_ms_;
};

}  // namespace meridian::bench
