#pragma once

#include <atomic>

#include "rig/outages.hpp"
#include "simulation/stations/witness.hpp"
#include "site/site.hpp"

namespace meridian::bench {

// What became of each station's frame in each slot of a run: a byte apiece. The fleet's threads write it.
class Ledger {
 public:
  enum Mark : std::uint8_t {
    genuine = 1,  // The station itself made a frame,
    faulty = 2,   // though with a bad sensor or clock.
    forged = 4,   // A forger made one, in its place or as well.
    on_time = 8,  // A frame was on its way to a working concentrator by t + W.
    saved =
        16,  // A concentrator acknowledged one. A plain device hears nothing, so all that it sent is owed.
    sent_once = 32,   // It left live for a working concentrator,
    sent_twice = 64,  // and for another.
  };

  // Slots outside the span have no marks. audit() needs `auditing`, which costs a hash of every frame.
  Ledger(const site::Site& site, Instant from, Duration span, bool auditing);

  std::unique_ptr<simulation::Witness> make_witness();
  void set_working(NodeId concentrator, bool working, Instant now = wall_clock());
  [[nodiscard]] const Outages& outages() const { return outages_; }

  [[nodiscard]] std::uint8_t marks(grid::StationIndex station, Slot slot) const;

  // Reads the archive, and counts the acknowledged frames that nobody forged.
  struct Audit {
    std::uint64_t acknowledged = 0;
    std::uint64_t missing = 0;
    std::uint64_t doubled = 0;
    std::uint64_t slots_altered = 0;  // Those whose frames aren't byte for byte what was acknowledged.
    std::set<std::string> doubts;
  };
  [[nodiscard]] Audit audit(const site::SitePtr& site, Slot from, Slot until) const;

 private:
  class Clerk;
  [[nodiscard]] std::optional<std::size_t> place_of(grid::StationIndex station, Slot slot) const;

  bool auditing_;
  grid::ModelPtr model_;
  site::Settings settings_;
  Slot first_;
  std::vector<std::atomic<std::uint64_t>> saved_hash_sums_;  // By slot.
  std::vector<std::atomic<std::uint8_t>> marks_;
  std::vector<std::atomic<bool>> broken_;  // By NodeId.
  Outages outages_;
};

}  // namespace meridian::bench
