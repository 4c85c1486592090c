#pragma once

#include <map>

#include "agreement/past_votes.hpp"
#include "archive/gaps.hpp"
#include "node/node.hpp"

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

// As in archive::DatedAccount.
struct DiskPast {
  Slot known_from = 0;
  bool is_lost = false;
  bool operator==(const DiskPast&) const = default;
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
    Slot begun = 0;
    std::size_t needed = 0;  // Entries that the owner has in memory, and hasn't released.
    std::uint64_t bytes = 0;
    bool whole = true;                  // No entry has been left out.
    std::optional<Duration> sync_at{};  // Once it is closed.
    bool synced = false;
    Duration read_again_at{};  // After a failure to, by steady time.
  };
  using SheetPtr = std::shared_ptr<Sheet>;
  // The owner counts each entry that it takes in `needed`.
  using OnLoaded = std::function<void(const SheetPtr&, const std::vector<Entry>&)>;

  Spool(node::Host& host, OnLoaded on_loaded);

  void start();  // What earlier starts left is parked.
  SheetPtr add(Entry entry, Slot present);
  void on_tick();

  // The newest that is safe on the disk, or null. The owner lets go of its entries.
  SheetPtr park();
  void load_oldest();  // If one is parked, and none is being loaded.
  [[nodiscard]] bool is_reading() const { return !has_read_marks_ || loading_; }
  // When the first and the last of those were begun.
  [[nodiscard]] std::optional<std::pair<Slot, Slot>> parked_span() const;

  // Blocks, and is for when the workers have stopped. If it succeeds, the next start finds these entries, and
  // this `stopped_below`.
  void close(const std::vector<Entry>& entries, Slot present, Slot horizon, agreement::LastVotes votes);
  // Of the last few starts, back to one that wasn't closed.
  [[nodiscard]] const std::vector<agreement::LastVotes>& earlier_votes() const { return earlier_votes_; }
  void note_no_votes_before(Slot until);  // Since the last of those.
  // The horizon of the last start that was closed.
  [[nodiscard]] Slot stopped_below() const { return stopped_below_; }
  // That word is of no later start. Its horizon may be from a clock that was ahead, and would cover them all.
  void forget_stop();

  // The slots of what is only in memory, for want of room. The file is written in place, which a full disk
  // allows. Call it again and again, as it does nothing while a write is under way.
  // `doubt` is a span that only the stores can clear.
  void note_unkept(archive::SlotRange range, archive::SlotRange doubt);
  [[nodiscard]] archive::SlotRange unkept_before() const { return unkept_before_; }  // By the last start.
  [[nodiscard]] archive::SlotRange doubt_before() const { return doubt_before_; }

  // Earlier estimates may have waited on a disk that this replica has lost. The next start's ledger no longer
  // shows that, so it is kept here. Call it again and again, as a write may fail.
  void note_disk_past(DiskPast past);
  // By an earlier start. Nothing if none got that far with this disk.
  [[nodiscard]] std::optional<DiskPast> disk_past_before() const { return disk_past_before_; }

 private:
  // A small file that is written in place.
  struct Mark {
    const char* name;
    Bytes written{};
    bool is_writing = false;
  };
  struct Task {
    SheetPtr sheet;  // For the node's thread only.
    std::string name;
    std::vector<Entry> entries;
    bool syncs = false;
    bool removes = false;
    std::optional<std::string> failure;
  };

  [[nodiscard]] SheetPtr new_sheet(Slot present);
  void read_marks();
  void write(Mark& mark, const Bytes& content);
  void flush();
  static void perform(Disk& disk, Task& task);

  node::Host& host_;
  node::Worker& worker_;
  OnLoaded on_loaded_;
  std::map<std::string, SheetPtr> active_;  // Both by name, so the oldest first.
  std::map<std::string, SheetPtr> parked_;
  SheetPtr current_;
  Duration current_until_{};
  std::map<std::string, std::vector<Entry>> unwritten_;
  std::size_t unwritten_bytes_ = 0;
  std::uint64_t bytes_ = 0;
  std::uint64_t free_bytes_ = std::numeric_limits<std::uint64_t>::max();
  Slot stopped_below_ = 0;
  std::vector<agreement::LastVotes> earlier_votes_;
  archive::SlotRange unkept_before_, doubt_before_;
  std::optional<DiskPast> disk_past_before_;
  Mark unkept_, known_from_;
  bool has_read_marks_ = false;
  bool has_forgotten_stop_ = false;
  std::optional<Duration> read_marks_again_at_;
  bool loading_ = false;
  bool flushing_ = false;
  bool failing_ = false;
};

}  // namespace meridian::estimator
