#pragma once

#include "store/retention/retention.hpp"
#include "store/summaries/maker.hpp"

namespace meridian::store {

// Later windows may still get live items, and have no summary yet.
Window sealed_before(const site::Site& site, Family family, Instant now);

// Of one family, from round to round.
struct FamilyProgress {
  std::set<Window> open_pages;       // They have changed on some store, and not been found in order since.
  std::set<Window> unfetched_pages;  // Those of them in which another store may have later editions.
  std::set<Window> wanting_pages;    // And those in which some summary may be overdue.
  std::size_t pages_waiting = 0;     // Their number after the last round.
  WindowSet summarized;              // On three machines, and no store that has caught up holds more.
  std::set<Window> searched_pages;   // In this run, for summaries with frames whose MACs weren't checked.
  Window next_page = 0;
  Window sealed_until = 0;  // At the last round.
  bool is_maker = false;    // Likewise.
  bool needs_room = false;  // Likewise, as some store has said.
  Duration unfit_until{};   // Its last round failed, so the next keeper makes the summaries for a while.
  Duration next_round{};    // At the latest, by steady time.
  bool has_all = false;     // It has once fetched all from stores that between them have every saved summary.
  bool is_keeper = false;
};

// One turn at one family's open pages: fetch, add up, and make if this store is the maker. The newest pages
// come first, and then a few of the rest in turn, so a round takes no longer for a long archive.
class SummaryRound {
 public:
  struct Setting {
    SummarySitePtr site;
    NodeId self = 0;
    std::set<NodeId> stores;  // This one, and those that have told it all their pages.
    Instant now;
    Window made_at_once = 1;
    bool makes_only_overdue = false;  // The site is overloaded, or the disk is full.
    Retention::Snapshot retention;
  };

  SummaryRound(const Setting& setting, Family family, FamilyProgress& progress, Errands& errands,
               SummaryFiles& files, Holdings& holdings, const node::Host& host);

  void run();

  bool has_made = false;
  bool has_more = false;  // Another round would find work at once.

 private:
  void drop_expired();
  [[nodiscard]] std::uint64_t print_at(NodeId store, Window page) const;
  void note_summarized(FamilyPage key, bool is_on_three);
  std::optional<WindowSet> read_whole_at(NodeId store, FamilyPage key);
  bool can_replace(FamilyPage key);
  bool fetch(Window page);  // False if no store has anything later.
  [[nodiscard]] WindowSet wanted_in(Window page) const;
  WindowSet find_unverified(FamilyPage key);
  [[nodiscard]] WindowSet settled() const;
  [[nodiscard]] bool is_maker() const;
  bool make(const WindowSet& wanted, const WindowSet& unverified);
  bool tend(Window page);  // True if it did work.

  const Setting& setting_;
  const site::Site& site_;
  Family family_;
  archive::FamilyHome home_;
  FamilyProgress& progress_;
  Errands& errands_;
  SummaryFiles& files_;
  Holdings& holdings_;
  const node::Host& host_;
  archive::ArchiveReader reader_;
  WindowSet unkept_;
  Window sealed_until_;
  archive::Currency currency_;
  bool has_advanced_ = false;
};

}  // namespace meridian::store
