#pragma once

#include <array>
#include <map>

#include "archive/store_state.hpp"
#include "archive/writer/pending_parcel.hpp"

namespace meridian::archive {

// What a Replicator knows of one store, for as long as their link lasts.
class WriterLink {
 public:
  explicit WriterLink(std::size_t shards) : configurations_sent_(shards) {}

  [[nodiscard]] bool is_working(Instant now) const { return state.accepting && unavailable_.passed(now); }
  // Whether it has lately kept parcels of this urgency waiting, so that another store should get them too.
  [[nodiscard]] bool is_slow(Instant now, Urgency urgency) const {
    return !slow_[index_of(urgency)].passed(now);
  }
  // These four are of live parcels. One that is behind owes the answer to a write from before the last.
  [[nodiscard]] bool has_been_prompt(Instant now) const { return lately_slow_.passed(now); }
  [[nodiscard]] bool is_behind() const { return behind_; }
  [[nodiscard]] bool is_far_behind() const { return far_behind_; }
  [[nodiscard]] bool has_kept_up(Instant now) const { return lately_far_behind_.passed(now); }
  [[nodiscard]] bool is_stuck(Instant now) const;  // Its disk may never answer.
  void check_lateness(Instant now);                // On every tick.
  // When it next has news for check_lateness: a live parcel's patience runs out.
  [[nodiscard]] Instant next_overdue() const { return next_overdue_; }
  // Live parcels seldom take longer. Zero until one has been answered.
  [[nodiscard]] Duration round_trip_limit() const { return round_trip_ + 4 * round_trip_deviation_; }

  [[nodiscard]] bool has_room(Instant now, std::uint64_t id, Urgency urgency) const;
  // Adds the parcel to `outgoing`. `patience` counts only for a live one.
  void enqueue(Instant now, std::uint64_t id, const PendingParcel& parcel, Urgency urgency, Duration patience,
               bool as_query);
  // False if nothing was asked.
  bool note_answer(Instant now, const ParcelAnswer& answer);

  StoreState state;
  bool has_state = false;
  std::uint64_t round_of_news = 0;    // Begun on its latest word of a catch-up.
  std::optional<Deadline> round_due;  // While it owes the echo of a round.
  Deadline dissenting;
  Write outgoing;

 private:
  struct Unanswered {
    Instant sent;
    Deadline patience;
    Urgency urgency{};
    std::size_t bytes = 0;
  };

  std::map<std::uint64_t, Unanswered> unanswered_;  // By parcel. It outlives a parcel that others saved.
  std::array<std::size_t, 2> unanswered_bytes_{};   // These three are by urgency.
  std::array<std::size_t, 2> unanswered_parcels_{};
  std::array<Deadline, 2> slow_;
  Deadline lately_slow_, lately_far_behind_;
  bool behind_ = false, far_behind_ = false;
  std::map<StationId, std::vector<wire::ConfigTag>> configurations_kept_;  // By the store, the latest last.
  std::vector<SharedConfigurations> configurations_sent_;                  // By shard.
  Duration round_trip_{0};                                                 // Smoothed, of live parcels.
  Duration round_trip_deviation_{0};
  Instant next_overdue_ = Instant::max();
  Deadline configurations_repeated_;
  Deadline unavailable_;
  Deadline busy_;
  std::optional<Deadline> busy_patience_;  // Since it last took backfill.
};

}  // namespace meridian::archive
