#pragma once

#include <map>
#include <set>

#include "switching/feeders.hpp"

namespace meridian::switching {

// What a shard's stores have shown, and from that what holds at each time: for each point, the newest report
// that three of them have by then, or have a newer one than. It never goes back, even if a store does.
class SavedReports {
 public:
  // For a report that is still to be settled: from when each store has it, or a newer one. Instant::max() if
  // the store hasn't shown that.
  using Holders = std::vector<Instant>;

  void add(NodeId store, const logbook::Entry& version);  // Throws Malformed.
  // A store that has begun a new life shows all that it has again. The second call ends that, and gives the
  // reports that three stores once had and that it now lacks.
  void begin_comparing(NodeId store) { shown_anew_[store].clear(); }
  std::vector<Report> take_lost_by(NodeId store);
  // Works out what follows from all that was added, for `oldest` and later. False if that is as before.
  bool settle(std::span<const NodeId> stores, Instant oldest, const Feeders& feeders);

  [[nodiscard]] bool empty() const { return settled_.empty() && changes_.empty(); }
  [[nodiscard]] std::vector<Report> in_force_at(Instant time) const;  // By point.
  [[nodiscard]] std::set<Instant> times_of_change() const;
  [[nodiscard]] const std::set<Holders>& holders() const { return holders_; }  // In the order of `stores`.

 private:
  struct Claim {
    NodeId store = 0;
    Report report;
    Instant from;
  };
  struct Change {
    Report report;
    Instant from;
    bool operator==(const Change&) const = default;
  };

  std::optional<Change> settle_point(std::vector<Claim>& claims, std::span<const NodeId> stores,
                                     Instant oldest);

  std::map<PointId, Report> settled_;             // What holds at the oldest time.
  std::map<PointId, std::vector<Claim>> claims_;  // Of newer reports than those.
  std::vector<Change> changes_;                   // After the oldest time. By point, and the newest first.
  std::set<Holders> holders_;
  std::map<NodeId, std::map<PointId, Report>> shown_anew_;
};

}  // namespace meridian::switching
