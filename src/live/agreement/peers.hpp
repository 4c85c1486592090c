#pragma once

#include <bitset>

#include "agreement/seats.hpp"
#include "agreement/stopwatch.hpp"
#include "agreement/timing.hpp"

namespace meridian::agreement {

// One replica's view of the five, from their heartbeats.
class Peers {
 public:
  Peers(Seat self, const Stopwatch& watch) : self_(self), watch_(watch) {}

  void on_heartbeat(Seat from, const Heartbeat& heartbeat);
  void on_link_down(Seat seat) { others_[seat].heard_at = {}; }
  void set_own_health(const Health& health) {
    others_[self_].health = health;
    others_[self_].clock = watch_.clock();
  }

  [[nodiscard]] Seat self() const { return self_; }
  [[nodiscard]] Duration silence_of(Seat seat) const;  // Zero for itself.
  [[nodiscard]] bool hears(Seat seat) const { return silence_of(seat) <= silence_max; }
  [[nodiscard]] bool hears_majority() const { return count_heard_within(silence_max) >= majority; }
  // As of the listener's last heartbeat.
  [[nodiscard]] std::bitset<replica_count> heard_by(Seat listener) const;
  // We don't hear it, but for a while two others have, which is enough for its proposals to be decided.
  [[nodiscard]] bool works_beyond_a_cut(Seat seat) const;
  [[nodiscard]] bool all_hear_all() const;
  // We hear this replica, and another that hears a majority but not this one.
  [[nodiscard]] bool bridges_a_cut_from(Seat seat) const;
  [[nodiscard]] bool bridges_a_cut() const;
  // If not, this replica may be going deaf, or one that every decision needs may have stalled.
  [[nodiscard]] bool hears_majority_promptly() const {
    return count_heard_within(silence_suspect) >= majority;
  }
  [[nodiscard]] const Health& health(Seat seat) const { return others_[seat].health; }
  // False if three replicas sit the slot out, as after they have started.
  [[nodiscard]] bool may_have_majority(Slot slot) const {
    return std::ranges::count_if(others_, [&](const Other& one) { return one.health.floor > slot; }) <
           majority;
  }
  // Three replicas are short of time. No answer to lateness may then add work.
  [[nodiscard]] bool most_are_strained() const;
  [[nodiscard]] BySeat<wire::Shed> wishes() const;
  [[nodiscard]] bool can_propose(Seat seat, Slot slot, SlotRate rate) const;
  // Since it last said that it couldn't vote, or heard no concentrator.
  [[nodiscard]] Duration ready_for(Seat seat) const { return watch_.since(others_[seat].unready_at); }
  [[nodiscard]] bool is_another_ready_for(Duration span) const;
  [[nodiscard]] std::vector<Duration> echoes() const;

  // The latest time that three clocks have reached, so no two wild clocks can push it ahead. Nor can three
  // that have just started, as it is never far ahead of our own.
  [[nodiscard]] std::optional<Instant> majority_time() const;
  [[nodiscard]] bool majority_has_our_time() const;
  // To the second-furthest replica that is heard, so that one slow machine doesn't stretch it; or to the
  // furthest, if no decision can do without that one.
  [[nodiscard]] Duration round_trip() const;
  // The most that so many of the others each hear.
  [[nodiscard]] int concentrators_heard_by(int others) const;

 private:
  [[nodiscard]] bool is_about(Seat seat) const { return silence_of(seat) <= strained_silence_max; }
  void follow_cuts();
  [[nodiscard]] int count_heard_within(Duration span) const;  // Itself included.
  [[nodiscard]] BySeat<Instant> clocks() const;               // Zero for those that aren't heard.

  struct Other {
    Duration heard_at{};
    Instant clock;
    Duration stamp{};
    Duration round_trip{};
    Duration unready_at{};
    std::optional<Duration> beyond_a_cut_since;
    Health health;
    std::bitset<replica_count> hears;
  };

  Seat self_;
  const Stopwatch& watch_;
  BySeat<Other> others_;
};

}  // namespace meridian::agreement
