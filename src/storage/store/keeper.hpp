#pragma once

#include "store/coverage/accounts.hpp"
#include "store/repair/comparisons.hpp"
#include "store/retention/reserve.hpp"
#include "store/retention/retention.hpp"
#include "store/retention/retention_clock.hpp"
#include "store/segments/segment_lanes.hpp"
#include "store/write/write_log.hpp"

namespace meridian::store {

using DropPermit = std::shared_ptr<std::atomic<bool>>;

// Looks after a store's disk: recovery, sealing, removal of logs, retention, scrubbing and free space.
// Every change to the segments goes through it.
class Keeper {
 public:
  using Done = std::function<void(Instant now, bool succeeded)>;

  Keeper(node::Host& host, const site::SitePtr& site, SegmentStore& segment_store, OpenBlocks& open,
         WriteLog& log, Reserve& reserve);

  // The store sets these before the first tick.
  std::function<std::uint64_t()> summary_bytes;
  std::function<Retention::SummaryTest()> summary_test;
  std::function<ByKind<WindowSet>()> unsummarized;
  std::function<WindowSet()> owed_receipts;
  std::function<bool()> others_have_read_theirs;  // As Coverage's.

  // Before the first tick: the receipts allow for all that was logged before the file with this salt.
  void note_accounted_log(std::uint64_t salt) { accounted_log_salt_ = salt; }
  // Call it about every `tick`, from the start.
  static constexpr Duration tick = 100ms;
  void on_tick(Instant now);

  // Seals all that is in memory now. It fails if the disk does, or hangs.
  void seal_all(Instant now, Done done);
  // `changed` tells whether anything was new; nothing if it failed.
  void add(Window window, std::vector<Addition> additions,
           std::function<void(Instant, std::optional<bool> changed)> done);
  void judge_damage(Window window, std::uint64_t damage_count, Evidence evidence);  // As the SegmentStore's.
  void write_off(Window window, std::uint64_t damage_count);                        // As the SegmentStore's.
  void regain(Window window, std::uint64_t since_drop_count);  // As SegmentStore::regain.
  // As SegmentStore::drop; nothing also if it failed.
  void drop(Window window, std::vector<archive::BlockInfo> surplus, DropPermit permit,
            std::function<void(std::optional<std::uint64_t> freed)> done);
  // Once the start has been through the whole catalogue. The caller bounds how many wait.
  void when_summarized(std::function<void()> then);

  // Writes stop until the disk has taken one again.
  void on_log_failed();

  // After that, and after a start, memory holds items that may be on no disk, so a copy of one must not be
  // taken for a duplicate. Until they are sealed, only later slots can be written.
  [[nodiscard]] bool is_restoring(Slot slot) const { return slot <= restoring_through_; }
  [[nodiscard]] Slot restoring_through() const { return restoring_through_; }

  [[nodiscard]] bool is_open() const { return opened_; }  // The log has been read.
  // Whatever its cap says: retention may be waiting for a summary.
  [[nodiscard]] bool can_write() const;
  [[nodiscard]] bool has_only_its_reserve() const;
  // It is nine tenths full, and deletes only what has been summarized.
  [[nodiscard]] bool needs_summaries_for_room() const;
  // Why writes can't be taken, or nothing.
  [[nodiscard]] std::optional<std::string_view> why_not_accepting() const;
  // Why the last try to read the folder failed, as for a file of a later release. Nothing is written until
  // one succeeds.
  [[nodiscard]] const std::string& start_failure() const { return start_failure_; }
  // Its disk counts as lost then, until it has caught up.
  [[nodiscard]] bool has_lost_files() const {
    return segment_store_.has_lost_records() || !log_failure_.empty();
  }
  // False once retention has passed it.
  [[nodiscard]] bool is_kept(Window window) const { return retention_.is_kept(window); }
  // Whether new frames of it are refused. Retention passes a window no sooner.
  [[nodiscard]] bool is_too_old(Window window) const {
    return window < first_taken_ && !retention_.is_held(window);
  }
  [[nodiscard]] std::uint64_t used_bytes() const {
    return segment_store_.bytes() + log_.bytes() + summary_bytes();
  }
  [[nodiscard]] std::uint64_t room_bytes() const;  // Before the disk or its cap is full.
  // What repair may use of that for copies of the past.
  [[nodiscard]] std::uint64_t room_for_history_bytes() const;
  // What is left on the disk with some of the reserve, and under the cap if that were a few windows higher.
  [[nodiscard]] std::uint64_t room_past_limits_bytes() const;
  [[nodiscard]] Window newest_at_start() const { return newest_at_start_; }
  Reserve& reserve() { return reserve_; }
  RetentionClock& clock() { return clock_; }
  // What a store with a new disk should start from.
  [[nodiscard]] std::optional<Instant> retention_time() const;
  Retention& retention() { return retention_; }
  [[nodiscard]] const Retention& retention() const { return retention_; }
  Comparisons& comparisons() { return comparisons_; }
  Accounts& accounts() { return accounts_; }

 private:
  [[nodiscard]] std::uint64_t room_under_cap(std::uint64_t excess_bytes) const;
  void recover(Instant now);
  void distrust_memory();
  void probe();
  void fail_waiting(Instant now);
  void seal_next(Instant now);
  void seal(Window window, bool late);
  void note_added(Window window);
  void clean(Instant now);
  [[nodiscard]] std::optional<Instant> retention_time(Duration retention) const;
  void advance_retention(Instant now);
  void study_next();
  void sync_folder();  // On the inspector.
  void mend(Window window, std::function<void()> work);
  void scrub_next(Instant now);

  node::Host& host_;
  const site::SitePtr& site_;
  SegmentStore& segment_store_;
  OpenBlocks& open_;
  WriteLog& log_;
  Reserve& reserve_;
  SegmentLanes lanes_;
  node::Worker& inspector_;  // For the start, trial writes, and clearing memory.
  node::Worker& scrubber_;

  RetentionClock clock_;
  Retention retention_;
  Comparisons comparisons_;
  Accounts accounts_;

  bool opened_ = false;
  bool memory_unsynced_ = true;
  Slot restoring_through_ = -1;
  bool disk_failed_ = false;
  bool disk_hung_ = false;
  std::optional<std::string> contradiction_;  // Of the folder by the site. It isn't opened then.
  std::string start_failure_, log_failure_;
  bool probing_ = false;
  bool recovering_ = false;
  std::array<bool, 2> sealing_{};  // A live window, and a late one.
  bool cleaning_ = false;
  bool scrubbing_ = false;
  archive::Deadline retry_;
  archive::Deadline next_clean_;
  archive::Deadline next_scrub_;
  OpenBlocks::Hurry restoring_ = 0;
  std::map<OpenBlocks::Hurry, Done> waiting_;
  std::uint64_t free_bytes_ = 0;
  Window newest_at_start_ = 0;
  // How far the start has come through the catalogue.
  Window measured_until_ = 0;
  Window summarized_until_ = 0;
  bool studying_ = false;
  bool is_folder_sync_unfinished_ = false;  // Only the inspector uses it.
  archive::Deadline next_study_;
  std::vector<std::function<void()>> awaiting_summaries_;
  archive::Deadline next_clock_saving_;
  archive::Deadline next_catalogue_saving_;
  archive::Deadline next_second_look_;
  archive::Deadline next_folder_listing_;
  archive::Deadline next_comparisons_saving_;
  archive::Deadline next_accounts_saving_;
  std::uint64_t accounted_log_salt_ = 0;
  Window first_taken_ = 0;
  Window scrub_from_ = 0;
  Window scrub_until_ = 0;
};

}  // namespace meridian::store
