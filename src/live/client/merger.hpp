#pragma once

#include <map>
#include <set>

#include "client/joiner.hpp"
#include "wire/compact_feed.hpp"

namespace meridian::client {

// Merges what several gateways send, cell by cell, into one first record for each subscribed timestamp, in
// order, and corrections without repeats.
class Merger {
 public:
  using Within = std::function<bool(CellId)>;  // Which cells a question is about.

  // What may still come of a cell that is lacking.
  struct Prospects {
    // Allows a skip in the client's own name. Withhold it while the cell's records are still being read.
    std::function<bool(CellId)> may_give_up;
    // A skip is passed on at once only if as many have sent it as may have that slot.
    std::function<std::size_t(Slot, CellId)> sources = [](Slot, CellId) { return 2; };
  };

  Merger(SlotRate rate, Duration deadline, const wire::Filter& filter, Handlers handlers,
         std::function<Instant()> clock = wall_clock);

  // The slot whose first record is due; nothing until a gateway has sent one, or start_at() is called.
  [[nodiscard]] std::optional<Slot> next_slot() const { return next_slot_; }
  [[nodiscard]] std::optional<Slot> last_estimate() const { return last_estimate_; }
  void start_at(Slot slot);  // Forgets all that it holds.
  // The cells that hold what is wanted under a model. A timestamp waits for those of its own model, and until
  // that is known for the ones given last.
  void await_cells(const Digest& model, const std::vector<CellId>& cells);
  // The same, but the timestamps before this one keep theirs.
  void await_cells_from(Slot slot, const Digest& model, const std::vector<CellId>& cells);
  [[nodiscard]] const std::vector<CellId>& cells_at(Slot slot) const;
  // Those that it awaits, soon will, or did so lately that they may still be corrected.
  [[nodiscard]] std::set<CellId> cells_needed() const;
  // The first slot for which it awaits one of these cells. Nothing if it has no such slot.
  [[nodiscard]] std::optional<Slot> first_lacking(const Within& within) const;
  // For how many of them it has the first version of a slot that is still to be handed over.
  [[nodiscard]] std::size_t estimates_held(Slot slot, const Within& within) const;
  [[nodiscard]] bool lacks_a_cell(Slot slot, const Within& within) const;
  // Whether a gateway has skipped one that it lacks.
  [[nodiscard]] bool has_skip_of_a_cell(Slot slot, const Within& within) const;
  // For a relay, whose subscribers may hold the timestamps before its first. It asks for those as if it
  // had skipped them, and so gets each version or is told of it.
  void reach_back(CellId cell);

  // What to ask of a gateway, so that it goes on from here.
  [[nodiscard]] wire::Start start() const;
  // The same for a stripe. If it has no place of its own, another's shows which timestamps were skipped.
  [[nodiscard]] wire::Start start(const Within& within) const;

  void add(Estimate estimate);  // Of one cell.
  void add(const std::string& source, wire::Skip skip, CellId cell = 1);
  void add(const wire::MissedVersions& missed);
  // Unnamed ones, of slots up to this one, if that is known.
  void report_missed_corrections(std::uint64_t count, Slot until = 0) const;
  // Its skips of timestamps after this one were made by a clock that was ahead, which it may have put right.
  void drop_skips_after(const std::string& source, Slot slot);

  // Calls the handlers with all that is due. Returns when to call again.
  Instant release(Instant now, const Prospects& prospects);
  Instant release(Instant now, bool may_give_up) {
    return release(now, Prospects{[may_give_up](CellId) { return may_give_up; }});
  }

 private:
  using Key = std::tuple<Slot, std::uint32_t, CellId>;  // With the version.

  [[nodiscard]] Slot subscribed_from(Slot slot) const { return (slot + every_ - 1) / every_ * every_; }
  [[nodiscard]] Slot oldest_corrected() const;
  [[nodiscard]] std::vector<std::uint32_t> versions_of(CellId cell) const;
  [[nodiscard]] std::vector<const wire::Skip*> skips_due(CellId cell);
  [[nodiscard]] const std::vector<CellId>& cells_due() const;
  void note_cells(const Digest& model, const std::vector<CellId>& cells);
  [[nodiscard]] std::optional<std::uint32_t> version_handed(CellId cell, Slot slot) const;
  void release_first(const std::vector<CellId>& cells, std::vector<CellOutcome> skipped);
  void release_correction(Estimate& estimate);
  void release_missed();

  SlotRate rate_;
  Duration deadline_;
  Slot every_;
  std::size_t waiting_max_;  // For each cell.
  bool corrections_;
  Handlers handlers_;
  std::function<Instant()> clock_;  // Read for each estimate, as a handler may take long.
  Joiner joiner_;
  std::vector<CellId> cells_{1};
  std::map<Digest, std::vector<CellId>> cells_by_model_;
  std::map<Slot, std::vector<CellId>> coming_cells_;
  std::set<Slot> skipped_;  // After a new cut, their estimates may come from other cells than were awaited.
  Slot first_slot_ = 0;
  std::optional<Slot> next_slot_;
  std::optional<Slot> last_estimate_;
  std::map<Key, Estimate> waiting_;
  std::map<CellId, std::map<std::string, std::map<Slot, wire::Skip>>> skips_;  // By source and until_slot.
  std::map<CellId, std::map<Slot, std::uint32_t>> versions_;  // The newest handed over; 0 after a skip.
  // The newest versions that gateways have said won't come; and of those, the ones that it has reported.
  std::map<std::pair<Slot, CellId>, std::uint32_t> missed_, reported_;
};

}  // namespace meridian::client
