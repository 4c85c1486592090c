#pragma once

#include <tsl/robin_map.h>

#include <functional>
#include <map>

#include "archive/deadline.hpp"
#include "store/segments/segment_store.hpp"
#include "store/write/window_memory.hpp"

namespace meridian::store {

using LogNumber = std::uint64_t;
constexpr LogNumber no_log = std::numeric_limits<LogNumber>::max();

// The blocks that are being written to, in memory until they are sealed. Only the node's thread uses it.
// An open block need not include its sealed one: whoever reads or seals it takes the union.
class OpenBlocks {
 public:
  using BlockPtr = std::shared_ptr<const archive::Block>;

  // Live windows may take `usual_bytes_max`, or three times the largest of them if that is more. Backfill's
  // blocks don't count against that, so that they never stop live frames.
  explicit OpenBlocks(SlotRate rate, std::size_t usual_bytes_max = 640 << 20)
      : rate_(rate), usual_bytes_max_(usual_bytes_max) {}

  // Whether live frames still come for it. Its blocks stay in memory until then, sealed or not.
  [[nodiscard]] bool is_live(Instant now, Window window) const;

  [[nodiscard]] const archive::Block* find(BlockKey key) const;
  // Keeps a sealed block at hand, to compare late items with.
  void keep(Instant now, archive::Block sealed);
  // The item must be new. Returns whether the log lacks its configuration.
  bool insert(Instant now, Stream stream, const archive::Item& item,
              const archive::Configuration* configuration, LogNumber log);
  // Takes over what a start found in the log.
  void restore(Instant now, archive::Block block);
  // The log may lack anything that it was given. Returns the last slot that is unsealed, or -1.
  Slot forget_log();

  // Blocks that hold unsealed items. A shared block never changes: the next write makes a copy.
  [[nodiscard]] std::vector<archive::WindowListing> list(Window from, Window until,
                                                         std::span<const Stream> streams) const;
  BlockPtr share(BlockKey key);
  [[nodiscard]] bool has_unsealed(Window window) const;
  [[nodiscard]] WindowSet unsealed() const;
  // The windows that have had their first item since they were last sealed, or began to be.
  WindowSet take_newly_written() { return std::exchange(newly_written_, {}); }
  void forget_newly_written(const WindowSet& windows) { newly_written_ = newly_written_.without(windows); }
  [[nodiscard]] Duration unsealed_for(Instant now) const;  // Of the item that has waited longest.

  // Sealing. A window is sealed by one job at a time.
  // So that the stores don't all seal at once. `turn` is from 0 to 1.
  void stagger(double turn);
  using Hurry = std::uint64_t;                      // They are numbered in order.
  Hurry hurry();                                    // Makes all that is unsealed now due at once.
  [[nodiscard]] bool is_sealed(Hurry hurry) const;  // All that it found.
  [[nodiscard]] std::optional<Window> next_due(Instant now,
                                               bool late) const;  // Among the late windows, or the others.
  std::vector<Addition> begin_sealing(Window window);
  void end_sealing(Instant now, Window window, bool sealed);
  void evict(Instant now);
  // A window's first frames touch all its memory at once, and clearing new memory would hold them up for
  // tenths of a second. So if the next window would lack some, this gives a job for a worker, once. Otherwise
  // null.
  [[nodiscard]] std::function<void()> take_job_of_making_room(Instant now);

  [[nodiscard]] LogNumber oldest_log_needed() const;
  [[nodiscard]] std::size_t bytes() const;
  [[nodiscard]] bool has_room_for_live() const { return bytes() - late_bytes() <= live_bytes_max(); }
  [[nodiscard]] bool has_room_for_late() const;

 private:
  struct Held {
    std::shared_ptr<archive::Block> block;
    std::optional<wire::ConfigTag> logged_configuration;
    bool shared = false;
    bool dirty = false;
    bool sealing = false;

    [[nodiscard]] bool unsealed() const { return dirty || sealing; }
  };
  // Of the dirty blocks, or of those being sealed.
  static constexpr Hurry no_hurry = std::numeric_limits<Hurry>::max();
  struct Debt {
    LogNumber first_log = no_log;
    Hurry hurried = no_hurry;  // The first that found it.
    Instant since = Instant::max();

    explicit operator bool() const { return first_log != no_log; }
  };
  struct OpenWindow {
    tsl::robin_map<Stream, Held, archive::IdHash> blocks;
    std::shared_ptr<WindowMemory> memory;  // Its blocks keep it too, as readers may outlast the window.
    Debt dirty;
    Debt sealing;
    archive::Deadline seal_by;
    archive::Deadline in_use;
    std::size_t bytes = 0;
    bool late = false;  // Opened after it was live.
  };

  OpenWindow& open_window(Instant now, Window window);
  std::shared_ptr<archive::Block> make_live_block(OpenWindow& open, BlockKey key, std::size_t items,
                                                  std::size_t item_bytes);
  void free_retired();
  void mark_dirty(Instant now, Window window, OpenWindow& open, LogNumber log);
  [[nodiscard]] Instant end_of(Window window) const {
    return rate_.time_of(archive::first_slot_of(window + 1));
  }
  [[nodiscard]] std::size_t live_bytes_max() const;
  [[nodiscard]] std::size_t late_bytes() const;
  [[nodiscard]] std::size_t late_bytes_allowed() const;

  SlotRate rate_;
  Hurry hurries_ = 0;
  std::size_t usual_bytes_max_;
  std::map<Window, OpenWindow> windows_;
  std::shared_ptr<WindowMemory::Spare> spare_memory_ = std::make_shared<WindowMemory::Spare>();
  Duration sealing_delay_{};
  Window has_made_room_after_ = -1;
  WindowSet newly_written_;
  std::vector<BlockPtr> retired_;  // Sealed ones on the heap, which are freed a share at a time.
};

}  // namespace meridian::store
