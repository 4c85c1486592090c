#pragma once

#include "replica/gather/intake.hpp"
#include "replica/solve/solver_lane.hpp"
#include "replica/turns/bases.hpp"
#include "replica/turns/governor.hpp"
#include "replica/turns/stage_times.hpp"
#include "replica/turns/twin_wait.hpp"

namespace meridian::estimator {

// Makes first versions, by two rules.
//
// Timetable. A slot's proposer and its twin take its frames as they come. Each of the others
// asks for them at a time that follows from its place in the line, and takes the slot over once they are in.
// The twin first allows for the proposer's value to come: after its own solve if that is cheap, or else
// before, and then it leaves the frames unread until that value is nearly overdue.
//
// Admission. Our own turns go first, then slots that are overdue, and then the twin's. Nothing is begun while
// such work waits, or that can't be finished by the deadline.
//
// Invariant: a slot is decided by the time that the first replica in line that works can do it. Nothing that
// is believed of another replica keeps this one from its work; only a proposal that has come does.
//
// Invariant: a late slot doesn't make the next ones late. However slow the solves are, a replica that is
// heard gets as long as we would need before we repeat its work, and work that proves needless makes us wait
// longer the next time. See journal/storms-slow-state.md.
//
// Invariant: lateness adds few bytes. A slot's frames go to its two holders, to a replica that wins it or has
// nobody ahead who is heard, and otherwise only within a small allowance.
//
// That allowance is one exception to the first invariant, and overload is the other. While most replicas are
// strained each keeps to its own turns, and if that isn't enough they give up the same share of the
// timestamps (governor.hpp).
class FirstVersions {
 public:
  FirstVersions(node::Host& host, const site::Settings& settings, agreement::Member& member, Feeds& feeds,
                Intake& intake, OpenSlots& slots, const Bases& bases, const SolverLane::Setup& setup,
                int solver_threads);

  // Follows the timetable. Call it at every wake.
  void plan();
  // After anything that may have let a slot close.
  void advance();
  void on_decided(Slot slot, const OpenSlot& open, bool ours);

  [[nodiscard]] SolverLane& lane() { return lane_; }
  [[nodiscard]] Duration typical_solve() const { return typical_solve_; }

 private:
  // In the order that they are done. A twin's solve is seldom needed, and an overdue slot's always.
  enum class Duty : std::uint8_t { turn, overdue, twin, none };

  [[nodiscard]] int place(Slot slot) const { return member_.line().place(slot); }
  [[nodiscard]] Duty duty(Slot slot, int place) const;
  [[nodiscard]] Instant last_start_for(Slot slot, Duration work) const;
  [[nodiscard]] Instant planned_start(Slot slot, int place) const;
  [[nodiscard]] Instant overdue_at(Slot slot, int place) const;
  [[nodiscard]] Instant start_time(Slot slot, int place) const;
  [[nodiscard]] bool has_time_as_twin(Slot slot) const;
  [[nodiscard]] bool yields_to_our_turn(Slot slot) const;
  [[nodiscard]] bool is_saturated(Slot slot) const;
  [[nodiscard]] bool can_spare_a_replica(Slot slot) const;
  [[nodiscard]] bool can_finish(Slot slot, Duration work) const;
  [[nodiscard]] bool has_backlog(Duty of) const;
  [[nodiscard]] bool awaits_solve(Slot slot, const OpenSlot& open) const;
  [[nodiscard]] bool is_given_up(Slot slot) const { return member_.given_up().includes(slot); }
  [[nodiscard]] bool is_ours_to_propose(Slot slot) const;
  [[nodiscard]] bool waits_as_twin(Slot slot) const;
  [[nodiscard]] bool may_defer_reading(Slot slot) const;
  [[nodiscard]] Instant end_of_wait(Slot slot, Instant close) const;
  bool defers_reading(Slot slot, OpenSlot& open);
  [[nodiscard]] bool has_waited(Slot slot, const OpenSlot& open) const;
  [[nodiscard]] bool awaits_last_words(Slot slot, const OpenSlot& open) const;
  [[nodiscard]] Duration time_queued(Slot slot, const OpenSlot& open) const;
  [[nodiscard]] bool keeps_turn(Slot slot, int place) const;
  bool may_ask_for(Slot slot);
  Governor::Count count_proposals(Slot& judged_through, Slot last) const;
  void govern();
  void solve_ahead(Slot slot, OpenSlot& open);
  void on_solved(Instant now, agreement::Key key, const agreement::Value& value);

  site::Settings settings_;
  agreement::Member& member_;
  Feeds& feeds_;
  Intake& intake_;
  OpenSlots& slots_;
  const Bases& bases_;
  Recollection& recollection_;
  node::Worker& signed_worker_;
  SolverLane lane_;
  TwinWait twin_wait_;
  Governor governor_;
  struct {
    Slot soon = 0, halfway = 0, due = 0;
  } judged_through_;
  wire::Shed shed_;
  Duration solve_began_at_{};
  Duration typical_solve_{};
  bool last_had_rivals_ = false;  // The slot last solved. The next one's may only have yet to come.
  Duration rests_until_{};        // From standing in. Steady.
  Order::Needs needs_;
  std::array<Duration, wire::feed_turns> hurried_until_{};
  Allowance needless_requests_;

  StageTime frames_time_;
  StageTime proofs_time_;
  StageTime solve_time_;
  StageTime agreement_time_;
  StageTime whole_time_;
};

}  // namespace meridian::estimator
