#pragma once

#include "store/keeper.hpp"
#include "store/summaries/peer_messages.hpp"
#include "store/summaries/round.hpp"
#include "wire/pressure.hpp"

namespace meridian::store {

// A store's part in the summaries. It tells the other stores which pages have changed, and
// runs the rounds, at idle priority unless a store's room depends on them.
class Summaries {
 public:
  Summaries(node::Host& host, const site::SitePtr& site, SegmentStore& segment_store, Keeper& keeper,
            Errands::Send send);

  void on_tick(Instant now, wire::Pressure pressure);
  void on_link_up(NodeId store) { untold_.insert(store); }
  void on_link_down(NodeId store);
  void on_changes(NodeId store, const ChangedPages& changes);
  void on_wipe(WindowSet windows) { wiped_ = std::move(windows); }  // As SummarySite::wiped.
  Errands& errands() { return errands_; }
  SummaryFiles& files() { return files_; }
  Holdings& holdings() { return holdings_; }
  const SummarySitePtr& summary_site();

  // Since it started, it has fetched them from stores that between them have every saved one.
  [[nodiscard]] bool has_all_of(Family family) const { return whole_families_.contains(family); }
  [[nodiscard]] bool has_all() const;
  [[nodiscard]] bool can_make(Family family) const;
  [[nodiscard]] bool needs_room() const { return keeper_.needs_summaries_for_room(); }
  [[nodiscard]] bool are_urgent() const { return does_another_need_room_ || needs_room(); }
  // It has all, and all but the last minutes had a current summary, when it last looked.
  [[nodiscard]] bool is_done() const { return has_all() && pages_waiting_ == 0; }
  [[nodiscard]] std::size_t pages_waiting() const { return pages_waiting_; }
  [[nodiscard]] std::uint64_t bytes() const { return files_.bytes(); }

 private:
  struct Changes {
    std::vector<Window> pages, all_pages;
  };

  [[nodiscard]] WindowSet saved_among(const SummarySite& site, Kind kind, WindowSet windows);
  [[nodiscard]] ByKind<WindowSet> unsummarized();
  node::Worker& worker() { return are_urgent() ? urgent_worker_ : worker_; }
  Changes find_changes(bool with_all_pages, std::uint64_t random);
  void tell(const Changes& changes, const std::set<NodeId>& newcomers);
  void widen_changes(bool with_empty_pages);
  void run_round(Instant now, bool makes_only_overdue);

  node::Host& host_;
  const site::SitePtr& site_;
  SegmentStore& segment_store_;
  Keeper& keeper_;
  SummaryFiles files_;
  Holdings holdings_;
  node::Worker& worker_;
  node::Worker& urgent_worker_;  // One job at a time runs, on either.

  SummarySitePtr summary_site_;
  WindowSet wiped_;
  std::map<Family, bool> duties_;           // Whether it keeps the tables too.
  std::map<Family, WindowSet> summarized_;  // As of the last round.
  std::set<NodeId> untold_, told_, heard_;
  std::set<Window> changed_pages_, pages_ever_named_;
  std::uint64_t basis_of_rounds_ = 0;
  std::set<Family> whole_families_, urgent_, unfit_;
  std::size_t pages_waiting_ = 0, pages_when_filled_ = 0;
  bool is_busy_ = false;
  bool does_another_need_room_ = false;
  Duration next_look_{}, resting_until_{};  // By steady time.

  // These belong to the worker while it is busy.
  std::map<Family, FamilyProgress> progress_;
  std::vector<Family> made_;  // And not yet told of.
  std::uint64_t catalogue_changes_ = 0;
  Duration next_scrub_{};

  Errands errands_;  // Last, so that its task ends before what it uses.
};

}  // namespace meridian::store
