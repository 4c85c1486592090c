#pragma once

#include <map>
#include <mutex>

#include "archive/deadline.hpp"
#include "archive/gaps.hpp"
#include "base/disk.hpp"
#include "site/site.hpp"

namespace meridian::store {

// What the estimators say that they have yet to save. They don't save in order, so when too few are left to
// ask, the newest saved estimate doesn't show how far history is whole. Their last word does, which is
// therefore kept on the disk.
class Accounts {
 public:
  std::map<NodeId, archive::DatedAccount> linked;

  // These two on a worker, and the rest on the node's thread.
  void load(Disk& disk);
  void save(Disk& disk);

  void on_tick(Instant now, const site::Site& site);
  // Only accounts that reach from that slot to the present count.
  [[nodiscard]] std::map<CellId, archive::CellGaps> by_cell(const site::Site& site, Slot from,
                                                            Instant now) const;
  [[nodiscard]] Slot accounted_until(CellId cell) const;
  // As in archive::LostSpan. Nothing if that estimator has lost no disk, or it is too soon to say.
  [[nodiscard]] std::optional<archive::SlotRange> lost_span(const site::Site& site,
                                                            const site::NodeSpec& estimator,
                                                            const archive::DatedAccount& account,
                                                            Instant now) const;
  // Whether the estimators have said that no earlier estimate waits, so that none can come any more.
  [[nodiscard]] bool has_closed(const site::Site& site, Slot until) const;

 private:
  // Before this slot, all three voters of an estimate may have lost their disks.
  [[nodiscard]] Slot lost_until(const site::Site& site, CellId cell) const;

  mutable std::mutex mutex_;
  std::map<CellId, Slot> accounted_until_;
  bool changed_ = false;
  std::optional<Instant> last_tick_;
  archive::Deadline links_tested_;
};

}  // namespace meridian::store
