#pragma once

#include "store/receipts/audit.hpp"
#include "store/repair/exchange.hpp"

namespace meridian::store {

// Works off the receipts that a store owes. It takes over those that another member has settled, and
// otherwise has the members count what they hold. Only new windows and late writes are owed, so its steady
// work doesn't grow with the archive. It also removes the receipts of what retention has deleted, and writes
// off damage where they show that it has cost nothing.
class Auditor {
 public:
  Auditor(node::Host& host, const site::SitePtr& site, const SegmentStore& segment_store, Keeper& keeper,
          ReadService& own_reads, Coverage& coverage);

  void on_tick(Instant now);
  [[nodiscard]] bool is_done(Instant now) const;  // But for the latest windows.
  Exchange& exchange() { return exchange_; }

 private:
  // Each is true if it found something to do.
  bool remove_expired();
  bool take_over(Instant now);
  bool count(Instant now);

  [[nodiscard]] WindowSet kept_before(Window until) const;
  // Taken for a loss, in windows whose receipts list all that was saved.
  [[nodiscard]] WindowSet excusable_damage() const;
  [[nodiscard]] Audit begin(archive::WindowSpan span);
  void await(Instant now, Audit audit, std::vector<NodeId> asked, bool counts);

  node::Host& host_;
  const site::SitePtr& site_;
  const SegmentStore& segment_store_;
  Keeper& keeper_;
  const ReadService& reads_;
  Coverage& coverage_;
  Exchange exchange_;
  node::Worker& worker_;

  // Counted in this round. What is still owed of it waits for sealing or repair, and mustn't hold up the
  // rest.
  WindowSet tried_;
  // By steady time.
  Duration next_step_{};
  Duration next_count_{};
  Duration next_retry_{};
  Duration next_taking_{};
  Duration next_removal_{};
  bool is_busy_ = false;
};

}  // namespace meridian::store
