#pragma once

#include <set>

#include "archive/quorum.hpp"
#include "store/repair/absorbed.hpp"
#include "store/repair/surplus.hpp"
#include "store/write/admission.hpp"
#include "wire/pressure.hpp"

namespace meridian::store {

// Catch-up and repair, which are one procedure. In each pass a store compares fingerprints with the
// others, by page, by window and then by block, and copies every block that differs from its own unless three
// other members hold that very block. It does so for a shard:
//
//   - until it has caught up, after every start and on joining the shard;
//   - in a window where it has found damage;
//   - always, if it is among the shard's first three working members, or one of those lacks room for its
//   copies.
//
// Where three hold one block, and three that have caught up hold that or nothing, any other version is only a
// stand-in's part of it, and nobody copies, unless a store outside the shard has it. models/catch_up.pml
// checks the rules.
//
// Where every member that could take a missing copy lacks room, those members are crowded. Others that have
// room then copy what the crowded hold of any shard, and Surplus lets the crowded give that up.
//
// While the same stores take part with the same duties, a pass looks only at the pages that have changed on
// any of them since the last one, and at those that it couldn't finish.
class Repair {
 public:
  Repair(node::Host& host, const site::SitePtr& site, SegmentStore& segment_store, OpenBlocks& open,
         Keeper& keeper, ReadService& own_reads, Surplus& surplus, Standing& standing);

  void on_tick(Instant now, wire::Pressure pressure);
  void on_link_up(Instant now, NodeId store);
  void on_link_down(Instant now, NodeId store);
  void on_site(const site::Site& before);
  // At every tick: the stores that have yet to catch up on an empty or old disk.
  void note_lost_disks(std::set<NodeId> stores);

  [[nodiscard]] bool is_caught_up() const;
  // Whether every sealed item that is saved in this store's shards was on three machines when they last
  // compared.
  [[nodiscard]] bool has_three_copies() const {
    return three_copies_ && !had_damage_ && segment_store_.lost_windows() == 0;
  }
  // The same, but for damage that no other store can make good.
  [[nodiscard]] bool is_done() const {
    return three_copies_ && !could_write_off_ && damage_checked_ == segment_store_.damage_count();
  }
  [[nodiscard]] bool lacks_room() const { return lacks_room_; }
  [[nodiscard]] std::size_t lasting_differences() const { return settled_.size(); }

  // Their replies and broken links are passed to them directly.
  Exchange& exchange() { return exchange_; }
  Exchange& lookout() { return lookout_; }

 private:
  static constexpr Duration between_passes = 2s;
  static constexpr Duration patience = 60s;
  // In place of ShardStanding::whole_among. To earlier releases it says only that the store isn't whole.
  static constexpr std::uint32_t short_of_room = 1U << 31;

  using Summaries = std::map<NodeId, const archive::WindowSummary*>;  // Of one window or page.

  struct Duty {
    std::uint32_t members_present = 0;  // Bits by place in the shard.
    bool member = false;
    bool keeps_copy = false;
    bool catching_up = false;
    bool others_caught_up = false;  // All of them, and they are present.
    // It then compares as it would after a start, when its own word counts for nothing, and keeps the
    // results.
    bool rehearses = false;
    bool is_covered = false;  // Those present include a holder of every saved item.
    bool left_work = false;
    bool lacks_room = false;  // Then it has left work too.
    bool relieves = false;    // It takes copies off crowded members.
    // A member that has gone may have held the third copy of anything that it was sent.
    bool awaits_sealing = false;   // Some of that can't be compared yet.
    Window compares_through = -1;  // Otherwise these windows are compared, however recent.
  };
  // A window in which some shards must be compared block by block.
  struct Difference {
    Window window = 0;
    std::map<std::size_t, Fingerprint> shards;  // Each with its holdings, as they were last listed.
    std::set<std::size_t> rehearsed{};          // Some of them.
    bool is_history = false;                    // Copying it must leave room for live frames.
    bool writes_off_damage = false;
    bool is_widely_damaged =
        false;  // Too many stores have damage in it for that, unless in different streams.
    bool missed_blocks = false;
    Evidence evidence{};  // From its last listing, if this store has damage in it.
    int listings = 0;
    std::uint64_t last_batch = 0;  // It is settled once that is in a segment.
    Absorbed::Losses losses{};     // Before it was listed.
    bool regains = false;          // It is listed as expired here, and won't be once it is copied.
    bool relieves = false;         // Three hold it already, so nothing is owed.
  };
  // What a pass leaves for the next.
  struct Progress {
    Bytes circumstances;                      // Who took part, their standing, and this store's duties.
    std::map<NodeId, std::uint64_t> changes;  // As in each one's outline.
    std::set<Window> unfinished_pages;
  };
  struct Pass {
    Instant called_at;                               // No reply to the roll is older.
    std::map<NodeId, archive::SurveyReply> present;  // This store too.
    std::set<NodeId> left_out;
    std::vector<Duty> duties;  // By shard.
    bool seals_first = false;
    std::uint64_t damage_count = 0;
    bool could_write_off = false;
    std::set<NodeId> crowded;
    int reliefs = 0;  // Windows.
    Progress progress;
    std::deque<archive::WindowSpan> to_survey;
    std::deque<Difference> differences;
    // For the first of those differences:
    std::map<NodeId, std::deque<archive::BlockInfo>> to_fetch;
    std::set<std::size_t> shards_to_fetch;
    std::map<Stream, Fingerprint> own_versions;
    std::vector<Addition> fetched;
    std::size_t fetched_bytes = 0;
    // Fetching goes on while batches are written, in order.
    std::uint64_t batches = 0;
    std::uint64_t batches_shelved = 0;
    std::deque<Difference> fetched_differences;
    std::set<Window> grown;  // Where a batch has brought something new.
    bool awaits_shelf = false;
    bool awaits_credit = false;
  };

  void call_roll(Instant now);
  void on_roll(Instant now, const std::vector<NodeId>& asked, const std::vector<Bytes>& replies);
  [[nodiscard]] std::vector<NodeId> keepers_of(Instant now, const site::Shard& shard) const;
  void allow_for_losses(std::size_t shard, Duty& duty) const;
  [[nodiscard]] bool awaits_handover(std::size_t shard) const;
  [[nodiscard]] archive::Witness witness_of(NodeId store, std::size_t shard,
                                            const std::set<NodeId>& damaged) const;
  [[nodiscard]] bool covers(std::size_t shard, const std::set<NodeId>& damaged) const;
  [[nodiscard]] bool may_catch_up(std::size_t shard, const std::set<NodeId>& damaged) const;
  [[nodiscard]] bool has_heard_all(std::size_t shard, const std::set<NodeId>& damaged) const;
  void expect_verdict(Instant now, Window window, std::size_t shard, const std::set<NodeId>& damaged);
  [[nodiscard]] bool awaits_verdict(Instant now) const;
  void find_crowded();
  [[nodiscard]] bool can_relieve(std::size_t shard, const Summaries& summaries) const;
  void relieve(Window window, const Summaries& summaries);
  void ask_if_deleted(Instant now, Kind kind);
  void ask_to_seal(Instant now);
  void look_out(Instant now);
  void outline(Instant now);
  [[nodiscard]] std::set<Window> pages_to_survey(const std::map<NodeId, archive::Outline>& outlines,
                                                 bool all_are_listed) const;
  void weigh_expired(const std::map<NodeId, archive::Outline>& outlines);
  void check_regaining(Difference& difference, const std::map<NodeId, archive::Listing>& listings) const;
  // Whether every shard of its groups has three such members that have caught up.
  [[nodiscard]] bool are_whole_by(
      const std::function<bool(NodeId store, std::size_t shard)>& is_witness) const;
  void survey_next(Instant now);
  [[nodiscard]] bool needs_nothing(std::size_t shard, const Summaries& summaries,
                                   const std::set<NodeId>& damaged) const;
  [[nodiscard]] bool may_have_surplus(std::size_t shard, const Summaries& summaries) const;
  void suspect_surplus(Window window, const Summaries& summaries);
  // One fingerprint of what each store holds of the shard in a window, this one included.
  [[nodiscard]] Fingerprint holdings_of(std::size_t shard, const Summaries& summaries) const;
  [[nodiscard]] bool was_rehearsed(Comparisons::Place place, Fingerprint holdings);
  void compare_window(Instant now, Window window, const Summaries& summaries);
  void leave_unfinished(Window window) {
    pass_->progress.unfinished_pages.insert(archive::page_start(window));
  }
  void pass_over_what_lacks_room();
  void next_difference(Instant now);
  void plan_fetches(Instant now, const std::map<NodeId, RepairListing>& listings);
  [[nodiscard]] std::uint64_t third_fault_through(std::size_t shard, const std::set<NodeId>& damaged) const;
  [[nodiscard]] Evidence evidence_of(const std::map<NodeId, RepairListing>& listings,
                                     const std::set<NodeId>& damaged) const;
  [[nodiscard]] bool covers_own_damage(const std::map<NodeId, RepairListing>& listings) const;
  [[nodiscard]] bool may_borrow_room();
  void earn_credit(Instant now);
  void fetch_round(Instant now);
  void shelve_fetched(Instant now);
  void on_shelved(Instant now, const Difference& difference, std::optional<bool> changed);
  void settle(Window window, std::size_t shard, Fingerprint holdings);
  void settle_shelved();
  void finish_pass(Instant now);
  void abandon_pass();

  [[nodiscard]] bool held_by_three(std::size_t shard, const std::vector<NodeId>& holders) const;
  // Whether the version that `holders` share has three copies and includes every saved item, so that no other
  // matters. `any_holders` have some version.
  [[nodiscard]] bool is_conclusive(std::size_t shard, const std::vector<NodeId>& holders,
                                   const std::set<NodeId>& any_holders,
                                   const std::set<NodeId>& damaged) const;
  // Asks every store that is present, and abandons the pass unless all reply. `request` may be a function of
  // the store.
  template <class Reply, class Request>
  void ask_present(Instant now, const Request& request,
                   std::function<void(Instant, std::map<NodeId, Reply>&)> then);

  node::Host& host_;
  const site::SitePtr& site_;
  SegmentStore& segment_store_;
  OpenBlocks& open_;
  Keeper& keeper_;
  Surplus& surplus_;
  Standing& standing_;
  Exchange exchange_;
  Exchange lookout_;  // For stores that come back during a pass.

  std::set<NodeId> linked_;
  std::map<NodeId, archive::Deadline> expected_back_;
  std::map<NodeId, Instant> lost_at_;  // When its link last went down.
  std::shared_ptr<Pass> pass_;
  Progress progress_;
  std::size_t shelving_bytes_ = 0;
  wire::Pressure pressure_{};
  Credit credit_;  // For fetching. One round may overdraw it.
  archive::Deadline starting_;
  std::optional<archive::Deadline> gathering_;
  archive::Deadline next_pass_;
  // Sealing early is costly for the others, so a store that keeps falling short asks ever more rarely.
  archive::Deadline next_sealing_;
  Duration between_sealings_{0};
  Duration longer_roll_{0};
  // They couldn't seal when last asked, and the others suffice. The next pass takes them for absent.
  std::set<NodeId> unable_to_seal_;
  std::map<Window, archive::Deadline> verdicts_due_;  // Until this store has caught up.
  std::set<NodeId> lost_disks_;
  // How much damage had been found when each was last among those. It may catch up before the verdict.
  std::map<NodeId, std::uint64_t> lost_disk_at_damage_;
  std::set<Window> borrowed_for_;
  std::uint64_t damage_checked_ = 0;
  std::uint64_t damage_noticed_ = 0;
  // Where the stores differ for good, because a stand-in holds a few frames: holdings that were compared, and
  // had nothing new for this store. A note names the very contents that it is about, this store's too, so it
  // can't outlive a copy that is given up, damaged or deleted.
  std::map<std::pair<Window, std::size_t>, Fingerprint> settled_;
  // A rehearsal is kept once a later pass finds the same holdings, as they may have changed while it ran.
  std::map<Comparisons::Place, Fingerprint> rehearsed_;
  Absorbed absorbed_;
  bool could_write_off_ = false;
  bool lacks_room_ = false;
  bool three_copies_ = false;  // Leaving this store's damage aside.
  bool had_damage_ = false;    // At the last roll.
  node::Metric& copied_bytes_;
};

template <class Reply, class Request>
void Repair::ask_present(Instant now, const Request& request,
                         std::function<void(Instant, std::map<NodeId, Reply>&)> then) {
  for (const auto& [store, roll] : pass_->present) {
    if constexpr (Message<Request>) {
      exchange_.ask(now, store, request);
    } else {
      exchange_.ask(now, store, request(store));
    }
  }
  exchange_.await(now, patience,
                  [this, then = std::move(then)](Instant when, const std::vector<Bytes>& replies) {
                    if (std::ranges::any_of(replies, &Bytes::empty)) return abandon_pass();
                    std::map<NodeId, Reply> decoded;
                    auto reply = replies.begin();
                    for (const auto& [store, roll] : pass_->present) decoded[store] = decode<Reply>(*reply++);
                    then(when, decoded);
                  });
}

}  // namespace meridian::store
