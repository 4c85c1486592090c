#pragma once

#include <map>
#include <set>

#include "archive/sighting.hpp"
#include "archive/upkeep_messages.hpp"
#include "archive/window_set.hpp"
#include "node/node.hpp"

namespace meridian::store {

using archive::WindowSet;

// A former disk of a store has come back, and three stores have all that it holds. That is all that the store
// had when it was lost, before these windows. Only release 0.3 made these.
struct Voucher {
  NodeId store = 0;
  archive::Window whole_until = 0;
  std::vector<archive::Window> gained_from;  // By shard.
  MERIDIAN_FIELDS(store, whole_until, gained_from)
};

// Three of a shard's members have had empty or old disks at once, so whatever was saved until then may be
// gone.
struct Wipe {
  archive::Window until = 0;
  std::uint64_t id = 0;             // The same whoever notices it.
  std::vector<NodeId> stores;       // Those members.
  std::vector<Voucher> vouchers{};  // Of some of them.
  MERIDIAN_FIELDS(until, id, stores, vouchers)

  [[nodiscard]] const Voucher* voucher_of(NodeId store) const;
  [[nodiscard]] archive::Window lost_from(std::size_t shards) const;
};

// A wipe that names this store, whose disk is from before it.
struct Outlasted {
  Wipe wipe;
  // As the disk then had them.
  archive::Window whole_until = 0;
  std::uint64_t count = 0;
  MERIDIAN_FIELDS(wipe, whole_until, count)
};

// Between stores: first on every link, and then when there is news. Only from release 0.3. It is also the
// store's file.
struct Origin {
  static constexpr std::uint8_t kind = 0x4C;
  static constexpr std::uint8_t file_format = 6;
  std::uint64_t disk = 0;  // Random.
  bool is_new = false;     // It was empty, and the store hasn't caught up on it yet.
  // The other stores' disks when it did. Those that are still new were so beside it, as on a new site.
  std::vector<std::uint64_t> began_with;
  std::vector<Wipe> wipes;
  std::uint64_t count = 0;  // As in a Sighting.
  // The last step of each run since that count. A backup may go on to take as many, but in other runs.
  std::vector<archive::Sighting> steps;
  bool started_behind =
      false;  // With less than someone had heard from it. On the disk until it counts again.
  std::vector<archive::Sighting> sightings;  // Of the other stores.
  // Its count when an estimator last heard it, or it made up for being behind. If all stores' disks went back
  // since, they may have caught up and restarted with nobody to tell them.
  std::uint64_t heard_count = 0;
  // Only release 0.3 has a use for these. It tells by them how far a backup can vouch for the past.
  archive::Window whole_until = 0, heard_whole_until = 0, copied_until = 0, untold_gain = 0;
  std::vector<Outlasted> outlasted;
  std::vector<archive::Gain> gains, new_files;
  bool caught_up_unheard = false;
  // If it was empty and caught up before the upgrade was finished, when stores can't tell each other.
  Instant empty_from, empty_until;
  // Of this run:
  std::uint64_t run = 0;
  std::uint64_t count_at_start = 0;
  bool has_caught_up = false;
  bool was_behind_earlier = false;        // In a run that no estimator heard, and no store knew.
  std::vector<std::uint64_t> heard_runs;  // Of the linked stores.
  MERIDIAN_FIELDS(disk, is_new, began_with, wipes, count, steps, started_behind, sightings, whole_until,
                  outlasted, gains, untold_gain, heard_whole_until, heard_count, new_files, copied_until,
                  empty_from, empty_until, was_behind_earlier, caught_up_unheard, run, count_at_start,
                  has_caught_up, heard_runs)
};

// How stores notice that three disks were lost before they keep receipts, which is until a site's upgrade to
// release 0.4 is finished. An empty disk knows that it is new, and a member with an older one that it wasn't
// so from the start. An old disk is known by its count, which stores and estimators remember.
//
// After the upgrade it sends, writes and judges nothing. It only gives the losses that its file has.
class Origins {
 public:
  Origins(node::Host& host, const site::SitePtr& site);

  // The store leaves its disk alone until this is done, or it couldn't be told to be new.
  [[nodiscard]] bool is_loaded() const { return is_loaded_; }
  [[nodiscard]] bool is_retired() const { return site_->allows(site::Release::v0_4); }
  [[nodiscard]] const std::string& start_failure() const { return start_failure_; }
  void on_tick(Instant now, bool is_caught_up);
  void on_link_up(NodeId store);
  void on_link_down(NodeId store);
  void on_message(Instant now, NodeId store, Origin origin);
  void on_estimator_link_up() { has_estimator_linked_ = true; }
  void on_sighting(Instant now, const archive::Sighting& sighting);  // Of this store, by an estimator.

  // A store that hasn't heard the others may be the third, so its word would mislead a reader.
  [[nodiscard]] bool awaits_others() const;
  // Until then, another start would still take an old or empty disk for that, even one that nobody has named
  // yet.
  [[nodiscard]] bool has_saved_catch_up() const { return is_retired() || has_saved_catch_up_; }
  // Counts can't tell when a disk was old, and trails can. So if the windows that those leave in doubt are
  // known, a wipe that reaches none of them is left out.
  [[nodiscard]] WindowSet wiped(const std::optional<WindowSet>& doubted) const;
  // The stores that are known to have started on an empty or old disk, and haven't caught up.
  [[nodiscard]] std::set<NodeId> still_behind() const;

 private:
  void load();
  void save();
  [[nodiscard]] archive::Window end_of_loss_at(Instant time) const;
  void take_news(NodeId store, const Origin& origin);
  void heed(const archive::Sighting& sighting);
  void heed_estimator(const archive::Sighting& sighting);
  void note_behind();
  [[nodiscard]] bool started_behind(NodeId store, const Origin& origin) const;
  [[nodiscard]] const Origin* origin_of(NodeId store) const;
  void judge(Instant now);
  void judge_upgrade();
  void wipe_if_three(Instant now, const std::vector<NodeId>& holders,
                     const std::function<bool(NodeId, const Origin&)>& has_lost,
                     std::uint64_t Origin::* named_by = &Origin::run);
  void add(const Wipe& wipe);
  void on_news();
  void tell();

  node::Host& host_;
  const site::SitePtr& site_;
  node::Worker& worker_;
  Origin own_;
  std::map<NodeId, Origin> others_;
  std::map<NodeId, bool> told_;  // For each linked store.
  std::uint64_t heard_count_at_start_ = 0;
  bool has_estimator_linked_ = false;
  bool is_behind_by_stores_ = false;
  std::vector<archive::Sighting> heard_of_self_;  // Until it is loaded.
  std::uint64_t highest_heard_ = 0;               // Of its own counts.
  // The runs that hadn't caught up when this one did, itself included. An estimator's word may come later.
  std::set<std::uint64_t> caught_up_beside_;
  Instant caught_up_at_;
  Duration next_count_at_{};
  bool has_saved_catch_up_ = false;  // Or has tried to.
  std::string start_failure_;
  bool is_loaded_ = false;
  bool is_saved_ = true;
  bool is_busy_ = false;
  Duration started_;
  Duration next_try_at_{};
};

}  // namespace meridian::store
