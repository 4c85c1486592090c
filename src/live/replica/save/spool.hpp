#pragma once

#include <map>
#include <set>

#include "archive/gaps.hpp"
#include "node/node.hpp"
#include "replica/save/covers_file.hpp"

namespace meridian::estimator {

// One version of an estimate, or a gap. Estimates sort first.
struct Subject {
  bool is_gap = false;
  Slot slot = 0;
  std::uint32_t version = 0;
  Slot until = 0;  // After the last slot that it is about.
  MERIDIAN_FIELDS(is_gap, slot, version, until)
  auto operator<=>(const Subject&) const = default;

  [[nodiscard]] archive::Gap as_gap() const { return {{slot, until}, version}; }
};

// Keeps what the stores haven't taken on this replica's disk, in one file for each second. Nothing waits for
// it. Entries are written at once, so they outlive the process, but a file is synced only if it is still
// needed a while after its second. So the usual one is removed before it reaches the disk.
class Spool {
 public:
  struct Entry {
    Subject subject;
    SharedBytes record;      // Empty for a gap.
    double model_error = 0;  // The setting when it was decided. A later start may have another.
  };
  // One file.
  struct Sheet {
    std::string name;
    archive::SlotSpan slots{};  // All its entries lie in these.
    std::uint32_t entries = 0;  // That it should have.
    std::size_t needed = 0;     // Entries that the owner has in memory, and hasn't released.
    std::uint64_t bytes = 0;
    bool whole = true;                  // No entry has been left out.
    std::optional<Duration> sync_at{};  // Once it is closed.
    bool synced = false;                // Since it was closed.
    Duration read_again_at{};           // After a failure to, by steady time.
    std::vector<Subject> subjects{};    // Of all its entries, or of none if it is old and parked.

    [[nodiscard]] bool is_safe() const { return whole && synced; }
  };
  using SheetPtr = std::shared_ptr<Sheet>;
  struct Events {
    // The owner counts each entry that it takes in `needed`.
    std::function<void(const SheetPtr&, const std::vector<Entry>&)> on_loaded;
    std::function<void(archive::SlotSpan)> on_lost;  // A file lacks some of its entries.
  };

  Spool(node::Host& host, SlotRate rate, Events events);

  void start();  // What earlier starts left is parked.
  // What they covered. It is given once, when the disk has been read.
  std::optional<CoversFound> take_covers() { return std::exchange(covers_found_, {}); }
  SheetPtr add(Entry entry, Slot present);
  void on_tick();

  // The newest that is safe on the disk, or null. The owner lets go of its entries.
  SheetPtr park();
  void load_oldest();  // If one is parked, and none is being loaded.
  [[nodiscard]] archive::SlotSet parked_slots() const;
  [[nodiscard]] const std::map<std::string, SheetPtr>& parked() const { return parked_; }

  // It lists the safe sheets in the file, and keeps them until a later one doesn't.
  [[nodiscard]] bool are_covers_due() const { return host_.steady_time() >= covers_due_at_; }
  void note_covers(CoversFile covers);
  // Blocks, and is for when the workers have stopped. `covers` may rest on these entries.
  void close(const std::vector<Entry>& entries, Slot present, std::optional<CoversFile> covers);

 private:
  struct Task {
    SheetPtr sheet;  // For the node's thread only.
    std::string name;
    std::vector<Entry> entries;
    bool syncs = false;
    bool removes = false;
    std::optional<std::string> failure;
  };

  [[nodiscard]] SheetPtr new_sheet(Slot present);
  void list_parked(CoversFile& covers) const;
  void flush();
  static void perform(Disk& disk, Task& task);

  node::Host& host_;
  node::Worker& worker_;
  SlotRate rate_;
  Events events_;
  std::map<std::string, SheetPtr> active_;  // Both by name, so the oldest first.
  std::map<std::string, SheetPtr> parked_;
  std::set<std::string> listed_;  // The file `covers` may name these.
  SheetPtr current_;
  Duration current_until_{};
  std::map<std::string, std::vector<Entry>> unwritten_;
  std::size_t unwritten_bytes_ = 0;
  std::uint64_t bytes_ = 0;
  std::uint64_t free_bytes_ = std::numeric_limits<std::uint64_t>::max();
  std::optional<CoversFound> covers_found_;
  Duration covers_due_at_{};  // By steady time.
  bool loading_ = false;
  bool flushing_ = false;
  bool failing_ = false;
};

}  // namespace meridian::estimator
