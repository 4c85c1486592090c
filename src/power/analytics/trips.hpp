#pragma once

#include <map>

#include "analytics/islands.hpp"
#include "analytics/losses.hpp"
#include "analytics/switching_word.hpp"

namespace meridian::analytics {

// Tells of each branch that is seen to open while the model and the operator have it closed. The event lasts
// until the branch is seen closed again, or they have it open too. SCADA reports trips as it does any
// opening, and anyone may have forged it, so its word neither raises nor ends one.
class TripDetector {
 public:
  void on_tick(const History& history, const SwitchingWord& word, Bulletin& bulletin);
  // Finds those that the estimates only doubt, by how their flow has gone another way.
  void search_doubted(const FlowChanges& changes, const SwitchingWord& word, const LossDetector& losses);
  // And those with no meter that they don't even doubt, which it also ends. The flow that the model still
  // gives such a branch seems to be made at one end and used at the other.
  void search_undoubted(const FlowChanges& changes, const SwitchingWord& word, LossDetector& losses,
                        Bulletin& bulletin);
  // Tells of those that the two have found. One at an island's border waits, and is told if it outlasts the
  // island.
  void tell_new(IslandDetector& islands, Bulletin& bulletin);
  [[nodiscard]] bool suspects(Instant began) const;
  void reopen(const Event& event);  // Of an island, it takes the held trips.

 private:
  struct Trip {
    Event event;
    std::optional<int> read_before;  // How many branch ends near it were read. Unknown if it was reopened.
    MERIDIAN_FIELDS(event, read_before)
  };

  struct Suspect {
    Trip trip;
    std::vector<BusNumber> near;
    Duration heard_for{};
    MERIDIAN_FIELDS(trip, near, heard_for)
  };

  static void judge(const History& history, const SwitchingWord& word, Trip& trip);
  static Trip trip_of(const Equipment& equipment, const Tick& before, BranchIndex index, Event event,
                      std::string_view verb);
  [[nodiscard]] bool has_found(Instant began, std::span<const BusNumber> among) const;
  [[nodiscard]] bool may_have_closed(const FlowChanges& changes, std::span<const BusIndex> among) const;
  void follow_suspects(const History& history, const SwitchingWord& word);

  std::map<std::string, Trip> open_;         // By branch.
  std::map<std::string, Suspect> suspects_;  // Each is a trip if the doubt of its branch lasts.

 public:
  MERIDIAN_FIELDS(open_, suspects_)
};

}  // namespace meridian::analytics
