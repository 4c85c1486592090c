#pragma once

#include "estimation/memory/memory.hpp"
#include "node/node.hpp"
#include "replica/solve/archived_memory.hpp"

namespace meridian::estimator {

// The one memory that all of a replica's solvers go by, whatever their model. Replicas
// share it through the estimates that they decide, and each keeps it on disk against a restart of them all.
class Recollection {
 public:
  Recollection(node::Host& host, SlotRate rate);

  [[nodiscard]] std::optional<Instant> first_decided() const { return first_decided_; }
  // What archived estimates remembered.
  void on_stored(const ArchivedMemory& stored, Instant now) {
    memory_.branches().restore(stored.branches, now);
    memory_.disputes().restore(stored.disputes);
  }
  // It has been given the cell's own last estimates.
  void on_restored() {
    is_blank_ = false;
    memory_.disputes().end_doubt();
    incomplete_from_ = std::numeric_limits<Slot>::max();
  }
  // The first slot for which something may still have to come from the stores.
  void set_incomplete_from(Slot slot) { incomplete_from_ = slot; }
  // Something that it needs from this slot on isn't to be had, so any branch at a silent station may have
  // switched.
  void on_missed(Slot slot) { missed_from_ = slot; }

  // The frames that a slot had when it closed on time.
  void on_closed(const grid::Model& model, const estimation::Readings& readings);
  // Ours, which the next timestamp may need before it is decided.
  void on_solved(const grid::Model& model, Instant time, std::span<const estimation::Finding> findings,
                 estimation::BranchMemory::Switched switched = {});
  void on_decided(const grid::Model& model, Instant time, std::span<const estimation::Finding> findings,
                  estimation::BranchMemory::Switched switched = {});

  // Whether so many stations have just fallen silent that the estimate would be spoilt without the earlier
  // ones, which have their last words and are still to come.
  [[nodiscard]] bool lacks_many_last_words(const grid::Model& model,
                                           const estimation::Readings& readings) const;
  [[nodiscard]] bool knows(Slot slot) const { return silent_.contains(slot); }
  // An estimate that takes longer than this is taken to have been skipped.
  static constexpr Duration decision_wait_max = 100ms;

  // It also keeps the signed readings, for the timestamps beside this one.
  [[nodiscard]] estimation::Remembered recall(const grid::Model& model, const estimation::Readings& readings);

 private:
  using Names = std::vector<estimation::BranchMemory::Name>;
  using Channels = std::vector<estimation::ChannelName>;

  // A station's present run of slots that closed on time without it.
  struct Absence {
    bool has_begun = false;
    Slot second = std::numeric_limits<Slot>::max();
  };

  void save(Instant time);
  [[nodiscard]] std::vector<grid::StationIndex> find_unread(const grid::Model& model,
                                                            const estimation::Readings& readings) const;

  SlotRate rate_;
  Disk& disk_;
  node::Worker& worker_;
  estimation::Memory memory_{15s};  // No correction is older.
  bool disk_busy_ = false;
  bool is_blank_ = true;  // It found no file, and hasn't been restored yet.
  Slot incomplete_from_ = 0;
  std::optional<Slot> missed_from_;  // Until an estimate has told which stations are silent.
  std::optional<Names> saved_;
  Channels saved_disputes_;
  std::map<Slot, std::vector<StationId>>
      silent_;                     // In each of the last estimates known, in increasing order.
  std::vector<Absence> absences_;  // By StationId.
  std::optional<Instant> first_decided_;
  Instant saved_at_;
  Instant latest_decided_;
  int timestamps_decided_ = 0;
};

}  // namespace meridian::estimator
