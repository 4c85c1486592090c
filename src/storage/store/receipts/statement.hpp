#pragma once

// What the stores tell each other of their disks and receipts, and what follows from that.
//
// A saved item is listed by a receipt, or else lies in a window for which every store still owes one. It has
// three copies, so it can be gone only if three of its shard's disks were lost at once. Whenever that can't
// be ruled out, the windows that all owe become doubted, for good. In its own window, damage counts as a lost
// disk.
//
// A *break* is a moment through which no three of a shard's stores ran. No disk can show that it is the
// latest, so a read of anything before a break says what it assumes. Unless three of them had stopped in good
// order, readers also doubt the frames of the windows that all owed then.
//
// Marks can prove that assumption false. Three estimators' word is enough to go on, but those may have old
// disks too. So the windows stay at risk until every estimator has been heard, and the start is judged again
// if one knows of a run that came before it.

#include <map>

#include "archive/receipts/trails.hpp"

namespace meridian::store {

using archive::WindowSet;

struct ShardStatement {
  // In this run the store has caught up, has taken over the others' receipts, and knows every doubt.
  bool is_sure = false;
  bool was_sure = false;  // At some time, on this disk and since it joined the shard.
  std::vector<archive::WindowSpan> owed{{0, archive::window_end}};
  std::vector<archive::WindowSpan> doubted{};
  std::vector<archive::WindowSpan> at_risk{};  // Doubted too, if three disks turn out to have been old.
  MERIDIAN_FIELDS(is_sure, was_sure, owed, doubted, at_risk)
};

// Stores that start with their clocks behind take a break for shorter than it was. So it has no end until a
// station has borne some store's time out, and that store has *dated* it. This outlasts restarts and disks.
struct UndatedBreaks {
  // Breaks are numbered, so that an old disk can't bring back one that has been dated since.
  std::uint64_t last_found = 0, last_dated = 0;
  Duration ended_ago{};                                      // The last of them did, at the least.
  std::vector<std::vector<archive::WindowSpan>> at_stake{};  // By shard, and in slots.
  MERIDIAN_FIELDS(last_found, last_dated, ended_ago, at_stake)

  [[nodiscard]] bool exist() const { return last_found > last_dated; }
  void forget_up_to(std::uint64_t dated) {
    last_dated = std::max(last_dated, dated);
    if (!exist()) at_stake.assign(at_stake.size(), {});
  }
};

struct Breaks {
  // The store has recorded every break that came before this run, or else its disk is that of an orderly stop
  // at which it had. On the disk it is true only after a stop.
  bool is_orderly = false;
  Duration run_so_far{};   // No time of day, as a store that has just started may have a wrong one.
  Slot unbroken_from = 0;  // The end of the last break, in any shard.
  // By shard, and in slots, so that no doubt reaches past a break's end.
  std::vector<std::vector<archive::WindowSpan>> unvouched{};
  UndatedBreaks undated{};
  MERIDIAN_FIELDS(is_orderly, run_so_far, unbroken_from, unvouched, undated)

  void resize(std::size_t shards) {
    unvouched.resize(shards);
    undated.at_stake.resize(shards);
  }
};

// A steady time, from what another store says of how long ago it was.
Duration time_before(Duration heard_at, Duration ago);

struct Break {
  Duration ended_at{};  // By this store's steady clock.
  WindowSet at_stake;   // Slots, which go on past its end.

  [[nodiscard]] WindowSet unvouched(Slot end) const {
    return at_stake.shared_with(WindowSet(archive::WindowSpan{0, end}));
  }
};

// Between stores: first on every link, and then with each mark or other news.
struct Statement {
  static constexpr std::uint8_t kind = 0x54;
  std::uint64_t run = 0;
  archive::Window began_before = 0;   // This run did. Live frames from this window on came after it had.
  bool has_heard_estimators = false;  // Three of them, in this run.
  // As far as it has heard, its disk has all that the store wrote since it was last sure of all its shards.
  bool is_intact = true;
  archive::Trails trails;  // The windows of all their late writes have been owed since.
  std::vector<archive::WindowSpan> damaged;
  std::vector<ShardStatement> shards;
  Instant risked_at{};              // Its beat when it last put windows at risk.
  bool was_mistaken = false;        // It has since heard of an earlier mark that its disk lacked.
  archive::Window lost_before = 0;  // The `began_before` of the last run that made up for a lost disk.
  // What a restore from a backup may lack. That is all that came after the backup, which includes backfill of
  // earlier windows. So frames are doubted in all of these, and estimates only where the shards say so.
  std::vector<archive::WindowSpan> restored{};
  bool is_restored = false;   // Its disk was made from a backup, and it hasn't been sure since.
  bool is_known_old = false;  // Somebody has known of a mark that its disk lacked.
  // Three disks of a shard have been known to be empty or old at once, before this window.
  archive::Window wiped_until = 0;
  Breaks breaks{};
  MERIDIAN_FIELDS(run, began_before, has_heard_estimators, is_intact, trails, damaged, shards, risked_at,
                  was_mistaken, lost_before, restored, is_restored, is_known_old, wiped_until, breaks)
};

// One store's view: its own statement, and those of the stores that it has a link to.
class Statements {
 public:
  Statements(const site::SitePtr& site, NodeId self, Duration started_at)
      : site_(site), self_(self), all_{{self, {}}}, started_at_{{self, started_at}} {}

  Statement& own() { return all_.at(self_); }
  [[nodiscard]] const Statement& own() const { return all_.at(self_); }
  [[nodiscard]] const std::map<NodeId, Statement>& all() const { return all_; }
  void set(NodeId store, Statement statement, Duration heard_at);
  void forget(NodeId store) { all_.erase(store); }

  // Retention has deleted these. They stay owed, so reads of them say so.
  void on_expired(WindowSet windows);

  // With those that a present loss of disks adds. Nothing while too few have been heard to tell.
  [[nodiscard]] std::optional<WindowSet> doubts_of(std::size_t shard) const;
  // The windows that this store owes, and whose receipts it can take from that one.
  [[nodiscard]] WindowSet to_take_from(NodeId store, std::size_t shard) const;
  [[nodiscard]] std::vector<NodeId> sure_members_of(std::size_t shard) const;
  // What would be doubted if the disks of all that have been heard were old.
  [[nodiscard]] WindowSet at_stake_in(std::size_t shard) const;
  // The break that this store is starting after, if any. Nothing once three members are sure: each of those
  // either recorded it or met three that were sure, and so has told of every earlier one.
  [[nodiscard]] std::optional<Break> present_break(std::size_t shard) const;
  [[nodiscard]] bool has_heard_all_of(std::size_t shard) const;
  // The stores that are known to have started on an empty or old disk, and haven't made up for it.
  [[nodiscard]] std::set<NodeId> with_old_disks() const;
  [[nodiscard]] bool has_three_old_disks(std::size_t shard) const;  // Or has had, as is only now known.
  // As on record, or later if three have such disks now: those may be unable to become sure, and record it.
  [[nodiscard]] archive::Window wiped_until() const;
  [[nodiscard]] bool is_own_disk_lost(std::size_t shard) const {
    return disk_of(self_, shard) == DiskState::lost;
  }

 private:
  enum class DiskState : std::uint8_t { unknown, intact, lost };

  [[nodiscard]] bool is_behind(NodeId store) const;
  [[nodiscard]] bool lacks_a_mark(NodeId store) const;
  [[nodiscard]] bool is_blank(NodeId store, std::size_t shard) const;
  [[nodiscard]] bool is_known_old(NodeId store, std::size_t shard) const;
  [[nodiscard]] std::optional<WindowSet> doubts_in_hindsight(std::size_t shard) const;
  [[nodiscard]] WindowSet owed_by(const Statement& statement, std::size_t shard) const;
  [[nodiscard]] std::vector<NodeId> witnesses_in(std::size_t shard) const;
  [[nodiscard]] WindowSet owed_by_all_heard(std::size_t shard) const;
  [[nodiscard]] DiskState disk_of(NodeId store, std::size_t shard) const;

  const site::SitePtr& site_;
  NodeId self_;
  std::map<NodeId, Statement> all_;
  std::map<NodeId, Duration> started_at_;  // At the latest, by this store's steady clock.
  WindowSet expired_;
  WindowSet spared_;  // Those that had gone before the disks were lost.
  // All that each has told of in this run. One that is killed can forget damage that a catch-up has met.
  std::map<NodeId, WindowSet> damage_told_;
};

}  // namespace meridian::store
