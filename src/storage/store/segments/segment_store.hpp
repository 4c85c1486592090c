#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "archive/shards.hpp"
#include "store/coverage/losses.hpp"
#include "store/retention/expired_windows.hpp"
#include "store/retention/kind.hpp"
#include "store/segments/catalogue.hpp"
#include "store/segments/window_index.hpp"

namespace meridian::store {

// A block on its way to the segments: from memory, or from a peer.
struct Addition {
  Stream stream = 0;
  std::shared_ptr<const archive::Block> block;  // Either this,
  Fingerprint fingerprint;                      // or these two.
  Bytes encoded;
};

// A listing for repair. It also names the damaged streams, as blocks without a fingerprint,
// unless an index is damaged.
struct RepairListing : archive::WindowListing {
  std::set<Stream> damaged_streams;

  explicit RepairListing(archive::WindowListing listing) : WindowListing(std::move(listing)) {
    for (const archive::BlockInfo& block : blocks) {
      if (block.open()) damaged_streams.insert(block.stream);
    }
    std::erase_if(blocks, std::mem_fn(&archive::BlockInfo::open));
  }
  [[nodiscard]] bool is_damaged_in(Stream stream) const {
    return damaged && (damaged_streams.empty() || damaged_streams.contains(stream));
  }
};

// What repair has seen of a window in which this store has damage.
struct Evidence {
  std::vector<RepairListing> listings;  // Of every store that took part.
  std::set<std::size_t> shards;         // Those in which no other store need be heard.
  bool covers_all_saved = false;        // In all this store's shards, if no loss comes to light.
  // For those shards: damage up to this count stood while two other holders had lost their copies too.
  std::map<std::size_t, std::uint64_t> third_fault_through{};
  ByKind<bool> is_deleted{};  // By some store's retention.
};

// The sealed part of one store: its segments, by window. All calls block on the disk, so they are made on
// workers, and may throw Error. Any number of threads may read, but only one may change a window at a time.
//
// Whatever fails its checksum is hidden at once and recorded as damage. The damage stands until the same
// block has been added again, the window's summary is as it was, or `judge_damage` writes it off. Only then
// are the bad bytes removed. It is kept on the disk, as a later segment can hide those bytes from the
// scrubber.
class SegmentStore {
 public:
  SegmentStore(Disk& disk, site::ShardMap shards)
      : disk_(disk), shard_count_(shards.count), catalogue_(disk, shard_count_) {
    set_shards(std::move(shards));
  }

  // Their number stays. It doesn't block.
  void set_shards(site::ShardMap shards) {
    shards_ = std::make_shared<const site::ShardMap>(std::move(shards));
  }

  // Reading.
  [[nodiscard]] std::vector<Window> windows(Window from, Window until, std::size_t count_max) const;
  // `streams` is increasing; none means all.
  archive::WindowListing list(Window window, std::span<const Stream> streams = {});
  archive::WindowListing list_with_damage(Window window);  // As a RepairListing reads it.
  archive::WindowSummary summarize(Window window);
  archive::WindowSummary summarize_page(Window page);
  std::vector<Window> pages_changed(std::uint64_t& since) const;  // It moves `since` on. 0 gives all.
  // Fills in the pages that have changed, and the count to ask from next time.
  void outline(std::uint64_t since, archive::Outline& outline);
  archive::EncodedBlock read(BlockKey key);
  archive::Block load(BlockKey key);  // Empty if there is none.
  [[nodiscard]] bool is_damaged(BlockKey key) const;
  // Checks every byte in use by those streams, as above, and returns the cost of that in bytes.
  std::uint64_t scrub(Window window, std::span<const Stream> streams = {});
  // Whether blocks of the window may have been dropped or have expired since `drop_count` was that.
  [[nodiscard]] bool has_dropped(Window window, std::uint64_t since_drop_count) const;

  // Starting. `open` takes no longer for a long archive, and then it can be read and changed. The other two
  // go through it a slice at a time, and return where to go on from, or window_end. After the first `bytes`
  // is right, and after the second an outline is quick.
  void open();
  Window measure(Window from);
  Window summarize_a_page(Window from);

  // Changing.
  // A union, durable on return. Returns whether anything was new.
  bool add(Window window, std::vector<Addition> additions);
  // Of the damage found in the window up to that count: what no store can make good becomes a Loss with this
  // id. If there is none, and the evidence covers all that was saved, the damage is written off.
  void judge_damage(Window window, std::uint64_t damage_count, const Evidence& evidence,
                    std::uint64_t loss_id);
  void write_off(Window window, std::uint64_t damage_count);  // Even if it has become a Loss.
  // Segments in which damage has been found: lately, or `again` at any time. `salvage` makes good what can be
  // read after all: blocks that met a passing error, and all those of a bad index if they are sound.
  std::vector<SegmentId> take_segments_to_salvage(bool again);
  void salvage(SegmentId id);
  void look_for_missing_segments();  // Among those that aren't filed yet. They count as damaged.
  // Removes those of the blocks that haven't changed, and returns their size. Nothing if it is no longer
  // permitted, or the window has damage.
  std::optional<std::uint64_t> drop(Window window, std::span<const archive::BlockInfo> surplus,
                                    const std::function<bool()>& is_permitted);
  // Deletes the window's blocks of one kind, and returns the size of what it had to write again. Nothing as
  // above. No hold lies between `unheld_from` and the window.
  std::optional<std::uint64_t> thin(Window window, Kind kind, Window unheld_from,
                                    const std::function<bool()>& may_delete);
  // Deletes the first few windows in the spans. Each goes only if `may_delete` says so both before and after
  // its files have been set aside.
  void expire(std::span<const archive::WindowSpan> spans, const std::function<bool(Window)>& may_delete);
  // Strikes the window off the expired ones, unless it has lost blocks again since `drop_count` was that.
  void regain(Window window, std::uint64_t since_drop_count);

  // These change no window.
  void save_damage();  // And the losses, if anything is new.
  void save_catalogue();
  void file_old_segments(std::size_t loose_max);  // One page of them.

  // These don't block.
  // What the summary of a window with these blocks is. They are by stream.
  [[nodiscard]] ShardPrints prints_of(Window window, std::span<const archive::BlockInfo> blocks) const;
  Losses& losses() { return losses_; }
  [[nodiscard]] const Losses& losses() const { return losses_; }
  [[nodiscard]] std::size_t lost_windows() const;  // That retention hasn't deleted.
  [[nodiscard]] WindowSet damaged_windows() const;
  ExpiredWindows& expired() { return expired_; }
  ExpiredWindows& thinned(Kind kind) { return thinned_[kind]; }
  void save_thinned(Kind kind) { thinned_[kind].save(disk_); }
  [[nodiscard]] const ExpiredWindows& expired() const { return expired_; }
  // Windows from which only that kind has been deleted. Their receipts stay, and tell what a read lacks.
  [[nodiscard]] const ExpiredWindows& thinned(Kind kind) const { return thinned_[kind]; }
  [[nodiscard]] WindowSet deleted(Kind kind) const;  // Expired or thinned.
  // Its list of damage or of deleted windows was itself damaged, so it may lack more than it knows.
  [[nodiscard]] bool has_lost_records() const { return has_lost_records_; }
  // Why `open` couldn't read one of them, if so. For the thread that called it.
  [[nodiscard]] const std::string& read_failure() const { return read_failure_; }
  [[nodiscard]] std::uint64_t drop_count() const { return drop_count_; }
  [[nodiscard]] std::uint64_t bytes() const { return bytes_; }
  [[nodiscard]] std::uint64_t damage_count() const { return damage_count_; }  // Ever found.
  [[nodiscard]] std::uint64_t damage_standing() const { return damage_standing_; }
  [[nodiscard]] Window oldest() const { return oldest_; }  // window_end if it is empty.
  [[nodiscard]] Window newest() const { return newest_; }  // 0 if it is empty.
  [[nodiscard]] std::uint64_t typical_window_bytes() const { return typical_window_bytes_; }  // Lately.
  [[nodiscard]] std::uint64_t largest_window_bytes() const {
    return largest_window_bytes_;
  }  // Of the latest.

 private:
  static constexpr std::uint32_t replaces_none = std::numeric_limits<std::uint32_t>::max();
  using Files = std::vector<std::shared_ptr<File>>;
  struct Written {
    SegmentId id;
    std::uint64_t bytes = 0;  // 0 if there was nothing to write.
  };

  // With the mutex held.
  std::shared_ptr<const WindowIndex> index_of(Window window);
  archive::WindowListing listing_of(Window window, std::span<const Stream> streams);
  void forget_index(Window window);
  void note_damage(Window window, std::uint32_t generation, const std::optional<IndexEntry>& block);
  void load_damage();
  void publish_damage(Window window, bool stands);
  [[nodiscard]] bool is_lost(Window window, const Shelved& shelved, const Damage& known,
                             const Evidence& evidence) const;
  std::vector<Bytes> sound_blocks_in(File& file, SegmentId id);  // It takes the mutex itself.
  void note_made_good(Window window, Shelved& shelved);
  void settle(Window window, Damage& known);
  const ShardPrints& summary_of(Window window, Shelved& shelved);
  // Adds the segment, if it has bytes, and removes the others from that generation on.
  Files install(SegmentId id, std::uint64_t bytes, std::uint32_t replaces_from);
  void note_drop(Window window);
  void publish_totals();

  std::shared_ptr<const WindowIndex> lock_and_get_index(Window window);
  std::optional<Bytes> read_at(Window window, const Location& location);
  SegmentId next_segment(Window window);
  std::optional<std::vector<std::string>> set_aside_if(Window window, std::uint32_t from_generation,
                                                       const std::function<bool()>& is_allowed);
  std::optional<Written> rewrite(Window window, std::span<const Location> blocks);  // Nothing on damage.
  void tidy(Window window);

  Disk& disk_;
  std::size_t shard_count_;
  std::atomic<std::shared_ptr<const site::ShardMap>> shards_;
  bool has_summarized_by_group_ = false;
  mutable std::mutex mutex_;
  mutable Catalogue catalogue_;
  std::deque<std::pair<Window, std::shared_ptr<const WindowIndex>>>
      indexes_;  // Those last read, the oldest first.
  ExpiredWindows expired_;
  ByKind<ExpiredWindows> thinned_{ExpiredWindows("expired-frames"), ExpiredWindows("expired-estimates")};
  Losses losses_;
  std::set<Window> damaged_windows_;          // And some that no longer are.
  std::uint64_t damage_of_earlier_runs_ = 0;  // As a count.
  std::uint64_t damage_changes_ = 0;
  std::mutex saving_damage_;  // Taken before the other mutex.
  std::uint64_t damage_changes_saved_ = 0;
  mutable std::mutex publishing_damage_;  // Never held while the disk is used.
  WindowSet published_damage_;
  std::set<SegmentId> to_salvage_;
  Window salvaged_again_until_ = -1;
  std::deque<Window> dropped_;  // Where the latest drops were.
  std::atomic<bool> has_lost_records_{false};
  std::string read_failure_;
  std::atomic<std::uint64_t> drop_count_{0};
  std::atomic<std::uint64_t> bytes_{0};
  std::atomic<std::uint64_t> damage_count_{0};
  std::atomic<std::uint64_t> damage_standing_{0};
  std::atomic<Window> oldest_{archive::window_end};
  std::atomic<Window> newest_{0};
  std::atomic<std::uint64_t> typical_window_bytes_{0};
  std::atomic<std::uint64_t> largest_window_bytes_{0};
};

}  // namespace meridian::store
