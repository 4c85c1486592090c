#pragma once

#include "store/repair/exchange.hpp"

namespace meridian::store {

// Looks for windows whose receipts list blocks of a shard of which no store has any. Repair can't see those,
// as the stores agree. It goes through the archive a page at a time, after each start and then now and again.
// Nothing is stored, so a finding ends when the segments are put back.
class Inventory {
 public:
  Inventory(node::Host& host, const site::SitePtr& site, SegmentStore& segment_store,
            const Retention& retention, ReadService& own_reads, const Coverage& coverage);

  void on_tick(Instant now);
  [[nodiscard]] WindowSet vanished(Kind kind) const;
  [[nodiscard]] WindowSet vanished() const;
  Exchange& exchange() { return exchange_; }

 private:
  using Found = ByKind<WindowSet>;
  using Gaps = std::map<std::size_t, Found>;  // By the shards in which this store is among the first three.
  struct Question {
    NodeId store = 0;
    std::optional<Kind> deletion_of{};  // Otherwise it is a survey.
  };

  [[nodiscard]] WindowSet may_be_deleted(Kind kind) const;
  void find_own_gaps();
  void ask_others(Instant now, Gaps gaps);
  void conclude(Gaps gaps, std::span<const Question> questions, const std::vector<Bytes>& replies);
  void finish_page(const Found& found);

  node::Host& host_;
  const site::SitePtr& site_;
  SegmentStore& segment_store_;
  const Retention& retention_;
  const Coverage& coverage_;
  Exchange exchange_;
  node::Worker& worker_;

  Found vanished_;
  WindowSet left_;                                            // Of this round.
  WindowSet undecided_;                                       // Too few stores could speak for these.
  WindowSet windows_;                                         // Of the page in hand.
  Duration next_page_{}, next_second_look_{}, next_round_{};  // By steady time.
};

}  // namespace meridian::store
