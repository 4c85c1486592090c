#pragma once

#include "store/receipts/receipt_files.hpp"
#include "store/repair/exchange.hpp"

namespace meridian::store {

// Looks for windows whose receipts list items that no store has. Repair can't see those, as the stores agree.
// It goes through the archive a page at a time, after each start and then now and again. Where this store
// lacks something, the others' fingerprints mostly settle it. The remaining windows are counted, one at a
// time. Nothing is stored, so a finding ends when the segments are put back.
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
  struct Lack {
    Gaps gaps;
    CountedBlocks blocks;  // As the receipt lists them. Only for a window that is being counted.
  };
  struct HeldWhole {
    ShardPrints of_page;  // What the store had when it compared these windows with their receipts.
    WindowSet windows;
  };
  struct Question {
    NodeId store = 0;
    std::optional<Kind> deletion_of{};  // Otherwise it asks for a survey, or for counts.
  };
  struct Answers {
    std::map<NodeId, archive::SurveyReply> surveys;
    std::vector<archive::Receipts> counts;
    std::set<NodeId> failed;
    ByKind<bool> is_deleted{};
  };

  // On the worker.
  Lack compare_with_receipts(const site::Site& site, WindowSet windows, const Found& excused,
                             bool with_blocks);
  CountedBlocks lacked_in(const site::Site& site, Window window);

  [[nodiscard]] WindowSet may_be_deleted(Kind kind) const;
  void find_own_gaps();
  void ask_others(Instant now, Lack lack);
  static Answers read_answers(std::span<const Question> questions, const std::vector<Bytes>& replies);
  void conclude(const Lack& lack, const Answers& answers);
  void finish_page(const Found& found);

  node::Host& host_;
  const site::SitePtr& site_;
  SegmentStore& segment_store_;
  const Retention& retention_;
  const Coverage& coverage_;
  Exchange exchange_;
  node::Worker& worker_;

  std::map<Window, HeldWhole> held_whole_;  // By page. Only the worker uses it.

  Found vanished_;
  WindowSet to_count_;
  bool is_counting_ = false;                                  // The one window in hand.
  WindowSet left_;                                            // Of this round.
  WindowSet undecided_;                                       // Too few stores could speak for these.
  WindowSet windows_;                                         // Of the page in hand.
  Duration next_page_{}, next_second_look_{}, next_round_{};  // By steady time.
};

}  // namespace meridian::store
