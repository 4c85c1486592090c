#pragma once

#include <map>

#include "switching/points.hpp"
#include "switching/setting.hpp"

namespace meridian::switching {

// What a shard's stores have synced, and from that what is saved: for each point, the newest report that
// three of them have, or have a newer one than. It never goes back, even if a store does.
class SavedReports {
 public:
  // Whether more is saved now. The store had none of it at the time `since`. Throws Malformed.
  bool add(NodeId store, const logbook::Entry& entry, Duration since = {});
  void keep_stores(std::span<const NodeId> stores);
  void note_whole() { is_whole_ = true; }  // It has been given all that was saved before it began.

  [[nodiscard]] bool is_whole() const { return is_whole_; }
  [[nodiscard]] std::optional<Report> heartbeat() const;
  [[nodiscard]] Progress progress() const { return progress_; }
  // For each store that has shown a report which isn't known to be saved: the earliest `since` of those.
  [[nodiscard]] std::map<NodeId, Duration> unsettled() const;
  [[nodiscard]] bool empty() const { return empty_; }
  [[nodiscard]] std::vector<Report> all() const;  // By point.

 private:
  struct Shown {
    std::vector<Report> reports;
    Duration since{};
  };
  struct Bucket {
    std::vector<Report> saved;
    std::map<NodeId, Shown> newer;  // Than those, by the store that has them.
  };
  std::vector<Bucket> buckets_{std::size_t{1} << logbook::bucket_bits};
  Progress progress_ = 0;
  bool empty_ = true, is_whole_ = false;
};

}  // namespace meridian::switching
