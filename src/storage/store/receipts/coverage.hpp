#pragma once

#include <set>

#include "archive/receipts/messages.hpp"
#include "node/node.hpp"
#include "store/receipts/coverage_file.hpp"

namespace meridian::store {

// Keeps a store's Statement: up to date, on its disk, and told to the other stores. It tells the estimators
// and gateways the store's trail.
class Coverage {
 public:
  Coverage(node::Host& host, const site::SitePtr& site, std::function<WindowSet()> recorded_losses);

  [[nodiscard]] bool is_loaded() const { return is_loaded_; }  // The store takes no writes before.
  [[nodiscard]] const std::string& start_failure() const { return start_failure_; }
  // So many that every saved item has a holder among them. Only then may this store start without a file that
  // it can't read, as the same fault may have struck them all.
  [[nodiscard]] bool others_have_read_theirs() const;

  // `standing` is by shard. Receipts of `unkept` windows aren't needed.
  void on_tick(Instant now, std::span<const archive::ShardStanding> standing, const WindowSet& unkept);
  void on_stop(Disk& disk);  // One that has room, if any has.
  void on_link_up(node::Peer peer);
  void on_link_down(node::Peer peer);
  void on_statement(NodeId store, Statement statement);
  void on_trails(node::Peer from, const archive::Trails& trails);
  // These windows have begun to get new items. Call it before those are acknowledged.
  void on_writes(Instant now, const WindowSet& windows, std::uint64_t log_salt);
  [[nodiscard]] std::uint64_t log_salt_at_start() const { return log_salt_at_start_; }  // As in CoverageFile.
  // One that was read in time, and is of this store's present.
  void on_timely_frame() { has_timely_frame_ = true; }
  void on_wipe(archive::Window until);       // As Statement::wiped_until.
  void on_damage(const WindowSet& windows);  // All that have any now.
  void on_expired(WindowSet windows) { statements_.on_expired(std::move(windows)); }  // Likewise.
  // Once the store has accepted its folder. It writes nothing before.
  void on_open(bool has_lost_records);

  [[nodiscard]] const Statements& statements() const { return statements_; }
  [[nodiscard]] const WindowSet& receipts() const { return receipts_; }  // The windows that have one here.
  [[nodiscard]] archive::Window due_before(Instant now) const;           // Later windows get no receipt yet.
  // If nothing can be added to what is asked for, its receipts hold however old the disks are.
  [[nodiscard]] std::vector<archive::ShardCoverage> of_shards(archive::WindowSpan span, bool is_closed,
                                                              bool has_frames = true) const;
  // For a read of frames. Unlike lost disks, breaks bear only on readers.
  void add_doubts_of_breaks(archive::SlotRange range, std::vector<archive::ShardCoverage>& shards) const;
  [[nodiscard]] Slot unbroken_from() const;
  // It can't judge some shard yet, but has only just begun to ask.
  [[nodiscard]] bool expects_to_judge_soon() const;
  // The store has caught up, and its disk says that it is sure, unless that waits for nodes that are away.
  [[nodiscard]] bool is_ready() const { return is_ready_; }

  // In all its shards. Nothing until it is sure of them.
  [[nodiscard]] std::optional<WindowSet> doubted() const;

  // The losses that release 0.3 recorded. It couldn't tell when a disk was old, and trails can. So once the
  // doubted windows are known, a loss that reaches none of them is left out.
  [[nodiscard]] WindowSet recorded_wipes() const;

  // From a backup until the site was restored from it, the last time that it was.
  [[nodiscard]] std::optional<archive::WindowSpan> last_outage() const;

  // An audit settles only those windows that haven't been written to since it began.
  void begin_audit() { reopened_ = {}; }
  void end_audit(const WindowSet& written, const std::vector<WindowSet>& settled_by_shard);
  void owe(const WindowSet& windows);
  void forget_receipts(const WindowSet& windows);

 private:
  void load();
  void save();
  [[nodiscard]] CoverageFile file_with(const archive::Trails& step, bool is_stopping) const;
  [[nodiscard]] archive::Trails next_step();
  [[nodiscard]] archive::Mark next_mark();
  [[nodiscard]] std::vector<std::size_t> unsure_shards() const;
  [[nodiscard]] bool are_three(const std::set<NodeId>& nodes) const;
  [[nodiscard]] bool has_heard_all_witnesses() const;
  [[nodiscard]] bool have_three_run_throughout(std::size_t shard) const;
  void hear(const archive::Trails& trails);
  void hear(const Statement& statement);
  void hear(const UndatedBreaks& theirs);
  void judge_restore();
  void try_to_be_sure(std::size_t shard, const WindowSet& unkept);
  [[nodiscard]] Slot first_slot_after(Duration steady) const;
  [[nodiscard]] bool is_time_borne_out() const { return has_timely_frame_ || host_.time_is_proven(); }
  [[nodiscard]] Slot end_of_break(Duration ended_at) const;
  [[nodiscard]] Break undated_break(std::size_t shard) const;
  void add_undated(std::size_t shard, const Break& found);
  void date_breaks();
  void record(std::size_t shard, const Break& found);
  void redate_breaks(Duration step);
  void tell(node::Peer peer);
  void tell_stores();

  node::Host& host_;
  const site::SitePtr& site_;
  std::function<WindowSet()> recorded_losses_;
  node::Worker& worker_;
  Statements statements_;
  WindowSet receipts_;
  WindowSet reopened_;
  std::vector<archive::WindowSpan> recorded_wipes_;
  std::set<node::Peer> linked_;         // Stores, estimators and gateways.
  std::set<node::Peer> told_gateways_;  // One mark of each run is enough for them.
  std::set<NodeId> gateways_heard_;
  std::set<NodeId> estimators_heard_;
  // By shard: what this run has recorded by a time that is not yet proven.
  std::map<std::size_t, Break> movable_breaks_;
  Instant steady_zero_;  // The cluster's time at the steady clock's zero, as of the last tick.
  archive::Trails trails_at_start_;
  std::uint64_t log_salt_ = 0;
  std::uint64_t log_salt_at_start_ = 0;
  Instant beat_;
  // By steady time.
  Duration started_at_;
  Duration undated_ended_at_;  // At the latest.
  Duration beat_at_;
  Duration in_use_from_;
  Duration last_new_estimator_;
  Duration saved_at_{}, next_saving_{};
  std::string start_failure_;
  bool has_timely_frame_ = false;
  bool is_loaded_ = false;
  bool is_open_ = false;
  bool is_busy_ = false;
  bool has_saved_ = false;
  bool has_saved_as_sure_ = false;  // Or has tried to.
  bool is_ready_ = false;
};

}  // namespace meridian::store
