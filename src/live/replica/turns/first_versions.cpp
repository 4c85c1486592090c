#include "replica/turns/first_versions.hpp"

#include <ranges>

#include "base/trace.hpp"

namespace meridian::estimator {
namespace {

static_assert(wire::feed_turns == agreement::replica_count);

using agreement::Line;

constexpr int holders = 2;  // Of each slot: its proposer and its twin.
// A slot is opened and prepared this long before its time: more than a continental round trip less W.
constexpr Duration opening_lead = 60ms;
// Frames are asked for this far ahead of a turn.
constexpr Duration wanting_lead = 120ms;
// A concentrator's clock may be this far behind ours, and it still resends no slot that we haven't named.
constexpr Duration clocks_apart = 100ms;
constexpr Duration hurry_linger = 500ms;
// Of all slots: those that a replica may ask for in vain after their time, while it hears one ahead.
// With five replicas that adds an eighth to the holders' bytes. Its savings cover the slots that are under
// way when two fail, at any rate of frames.
constexpr double needless_share = 0.05;
constexpr double needless_least = 1;  // A second.
constexpr Duration needless_savings = 5s;
// While concentrators are behind, those ahead are most likely waiting for them. A stand-in's copy may then
// win, but only by delaying theirs and the next slots'. So it counts as this many.
constexpr double cost_on_slow_links = 6;
// Between two places of the timetable: time for a value to be made and to come, at the least.
constexpr Duration timetable_step = 30ms;
// Gateways say "skipped" this long before the deadline, and agreement takes a crossing before that.
constexpr Duration finishing_lead = 25ms;
// A replica that has solved nothing for this long is less sure how slow it is.
constexpr Duration solve_memory = 1s;

// A twin that solves at once takes over a solve sooner, and doubles the solving. It does so only where that
// is cheap. The size counts too, as head starts hide a solve's length. See journal/waiting-twin.md.
constexpr std::size_t eager_buses_max = 900;
constexpr Duration eager_solve_max = 8ms;
// To stand in from third place or later has the concentrators send a slot again, and that read and solved,
// just when the cell is short of time. After doing that for nothing, a replica puts it off to the last
// moment for this long.
constexpr Duration standing_in_rest = 2s;

// On a large grid, a head start that begins later than this before the latest close gains about what it costs
// this thread, which still has the last batches to read. If it then proves wrong, it costs a stage of the
// check. See journal/where-the-time-goes.md.
constexpr Duration head_start_least = 4ms;

// A running mean that one stall can't throw far.
void follow(Duration& typical, Duration sample) {
  typical += (std::clamp<Duration>(sample, 0us, 2 * typical + 10ms) - typical) / 4;
}

}  // namespace

FirstVersions::FirstVersions(node::Host& host, const site::Settings& settings, agreement::Member& member,
                             Feeds& feeds, Intake& intake, OpenSlots& slots, const Bases& bases,
                             const SolverLane::Setup& setup, int solver_threads)
    : settings_(settings),
      member_(member),
      feeds_(feeds),
      intake_(intake),
      slots_(slots),
      bases_(bases),
      recollection_(setup.recollection),
      signed_worker_(host.make_worker("solve-signed", 1, node::Priority::live)),
      lane_(host.make_worker("solve", 1, node::Priority::live), setup, solver_threads,
            std::bind_front(&FirstVersions::on_solved, this)),
      governor_(settings.deadline - finishing_lead - settings.wait - settings.hop, settings.rate),
      needless_requests_(needless_savings),
      frames_time_(host, "frames"),
      proofs_time_(host, "proofs"),
      solve_time_(host, "solve"),
      agreement_time_(host, "agreement"),
      whole_time_(host, "timestamp_to_decision") {}

FirstVersions::Duty FirstVersions::duty(Slot slot, int place) const {
  if (is_given_up(slot)) return Duty::none;
  if (place == 0) return Duty::turn;
  if (place == Line::no_place || is_saturated(slot) || member_.peers().most_are_strained()) return Duty::none;
  return member_.now() >= overdue_at(slot, place) ? Duty::overdue : Duty::twin;
}

Instant FirstVersions::last_start_for(Slot slot, Duration work) const {
  return settings_.rate.time_of(slot) + settings_.deadline - finishing_lead - work -
         2 * member_.peers().round_trip();
}

// Where all are slow, the steps grow with the work, so that it isn't done five times; but not so far that the
// third has no time left to ask for the frames, check them and solve.
Instant FirstVersions::planned_start(Slot slot, int place) const {
  const Duration round_trip = member_.peers().round_trip();
  const Instant expected = intake_.latest_close(slot) + round_trip;
  const Instant last_start = last_start_for(slot, 2 * typical_solve_);
  const Duration step =
      std::max(timetable_step, std::min<Duration>(2 * typical_solve_, last_start - expected));
  // Those that would start too late start together, with time for slower work than usual.
  return std::min(expected + std::max(place - 1, 1) * step,
                  std::max(expected + timetable_step, last_start - typical_solve_));
}

// The slower the solves, the earlier the timetable must begin, and in the end that is before the proposer can
// have finished. So where work is dear, those ahead that are heard first get the time that we would need.
Instant FirstVersions::overdue_at(Slot slot, int place) const {
  const Instant planned = planned_start(slot, place);
  if (typical_solve_ <= eager_solve_max) return planned;
  const bool rests = place >= holders && member_.watch().steady() < rests_until_;
  const Instant close = intake_.latest_close(slot);
  const Instant fair =
      rests ? std::max(close + 2 * typical_solve_, last_start_for(slot, typical_solve_ * 5 / 2))
            : close + typical_solve_ * 3 / 2;
  return fair > planned && member_.line().awaited_ahead(slot) > 0 ? fair : planned;
}

Instant FirstVersions::start_time(Slot slot, int place) const {
  const bool holds = place == 0 || (place < holders && has_time_as_twin(slot));
  return holds ? settings_.rate.time_of(slot) - opening_lead : overdue_at(slot, place);
}

// The last three would each read four slots in five, and no decision can do without any of them anyway.
bool FirstVersions::has_time_as_twin(Slot slot) const {
  if (member_.line().length(slot) <= agreement::majority) return false;
  for (Slot next = slot + 1; intake_.latest_close(next) < intake_.latest_close(slot) + typical_solve_;
       ++next) {
    if (place(next) == 0) return false;
  }
  return true;
}

// A turn that is late sets its twin going, whose own turn is then late, and so on round the cell. So while
// the proposer is heard, its slot waits until after our next turn, if that still leaves it ample time.
bool FirstVersions::yields_to_our_turn(Slot slot) const {
  if (typical_solve_ <= eager_solve_max || member_.line().awaited_ahead(slot) < place(slot)) return false;
  const Instant now = member_.now();
  for (Slot next = slot + 1; intake_.latest_close(next) < now + typical_solve_; ++next) {
    const auto turn = slots_.find(next);
    if (place(next) == 0 && turn != slots_.end() && turn->second.readings &&
        awaits_solve(next, turn->second) && now < overdue_at(next, 1))
      return can_finish(slot, 4 * typical_solve_ + 2 * member_.peers().round_trip());
  }
  return false;
}

// Our own turns take about all our time, so whatever else we solve costs one of those.
bool FirstVersions::is_saturated(Slot slot) const {
  const auto takes_over = [&](Slot turn_gap) {
    return 10 * typical_solve_ > 9 * (settings_.rate.time_of(turn_gap) - settings_.rate.time_of(0));
  };
  if (!takes_over(agreement::majority)) return false;
  const auto fit = member_.line().fit(slot);
  return fit[member_.peers().self()] && takes_over(static_cast<Slot>(fit.count()));
}

// A demoted replica's turns go to the rest, each with its correction. If that left them no slack they would
// be late in their turn, and the demotions would go round for ever.
bool FirstVersions::can_spare_a_replica(Slot slot) const {
  const auto left = static_cast<Slot>(member_.line().fit(slot).count()) - 1;
  return 3 * typical_solve_ <= settings_.rate.time_of(left) - settings_.rate.time_of(0);
}

bool FirstVersions::can_finish(Slot slot, Duration work) const {
  return std::max(member_.now(), settings_.rate.time_of(slot)) + work + member_.peers().round_trip() / 2 +
             finishing_lead <
         settings_.rate.time_of(slot) + settings_.deadline;
}

// Some slot has all its frames, and is waiting for its signatures to be checked, or for the solver with as
// good a claim. Or our own turn is overdue for lack of frames, and asking for more would only slow them.
bool FirstVersions::has_backlog(Duty of) const {
  const auto is_backlog = [&](const auto& entry) {
    const auto& [slot, open] = entry;
    if (!open.frames_in_at) {
      return of == Duty::overdue && open.readings && member_.now() >= overdue_at(slot, 1) &&
             !intake_.is_past_resending(slot) && awaits_solve(slot, open) && place(slot) == 0;
    }
    // The earlier slot that it waits for may be the very one that we are to take over.
    if (open.closed_at && awaits_solve(slot, open) && awaits_last_words(slot, open)) return false;
    return awaits_solve(slot, open) &&
           ((!open.closed_at && of != Duty::turn) || duty(slot, place(slot)) <= of);
  };
  return std::any_of(slots_.upper_bound(member_.slot_at(-settings_.deadline)), slots_.end(), is_backlog);
}

bool FirstVersions::awaits_solve(Slot slot, const OpenSlot& open) const {
  return open.solved_version == 0 && !member_.voter().is_proposed({slot, 1}) &&
         can_finish(slot, typical_solve_) && duty(slot, place(slot)) != Duty::none;
}

// Nobody is ahead, or they have had their time.
bool FirstVersions::is_ours_to_propose(Slot slot) const {
  return member_.line().awaited_ahead(slot) == 0 || duty(slot, place(slot)) == Duty::overdue;
}

bool FirstVersions::waits_as_twin(Slot slot) const {
  const bool is_dear = intake_.buses_at(slot) > eager_buses_max || typical_solve_ > eager_solve_max;
  // A takeover after the wait must leave the third in line its time. But solves that have grown slow are no
  // reason to make twice as many.
  const Duration takeover = 2 * (std::min(typical_solve_, timetable_step) + member_.peers().round_trip());
  const bool has_time = settings_.wait + 2 * takeover + finishing_lead < settings_.deadline;
  return is_dear && has_time && !twin_wait_.is_eager(member_.watch().steady()) &&
         member_.line().awaited_ahead(slot) > 0;
}

// It counts from our own close, as frames that were late here were most likely late at the proposer too.
Instant FirstVersions::end_of_wait(Slot slot, Instant close) const {
  const Instant last_chance = last_start_for(slot, typical_solve_ * 3 / 2 + timetable_step / 2);
  return std::min(close + typical_solve_ + member_.voter().patience() + twin_wait_.margin(), last_chance);
}

bool FirstVersions::may_defer_reading(Slot slot) const {
  return place(slot) == 1 && has_time_as_twin(slot) && waits_as_twin(slot);
}

// Reading costs a sixth of a timestamp's work, and is seldom of use.
bool FirstVersions::defers_reading(Slot slot, OpenSlot& open) {
  if (open.readings || !may_defer_reading(slot)) return false;
  if (!open.deferral) open.deferral.emplace();
  const Instant until = end_of_wait(slot, open.deferral->came_at.value_or(intake_.latest_close(slot))) -
                        twin_wait_.reading_lead();
  if (member_.now() < until) member_.wake_by(until);
  return member_.now() < until;
}

bool FirstVersions::has_waited(Slot slot, const OpenSlot& open) const {
  if (!open.closed_at) return false;
  const Instant until = end_of_wait(slot, intake_.undeferred_close(slot, open));
  if (member_.now() < until) member_.wake_by(until);
  return member_.now() >= until;
}

bool FirstVersions::awaits_last_words(Slot slot, const OpenSlot& open) const {
  constexpr Duration wait_max = Recollection::decision_wait_max;
  if (member_.now() >= intake_.latest_close(slot) + wait_max ||
      !can_finish(slot, 2 * typical_solve_ + timetable_step))
    return false;
  const auto is_to_come = [&](Slot earlier) {
    return !recollection_.knows(earlier) && !is_given_up(earlier);
  };
  if (std::ranges::none_of(
          std::views::iota(slot - std::max<Slot>(settings_.rate.slots_in(wait_max), 1), slot), is_to_come) ||
      !recollection_.lacks_many_last_words(*open.model, open.readings->so_far()))
    return false;
  member_.wake_by(member_.now() + 1ms);
  return true;
}

// For its signatures beyond the length of a solve, for the solver, or for its proposal to get through.
Duration FirstVersions::time_queued(Slot slot, const OpenSlot& open) const {
  if (open.solved_at && open.decided.version == 0)
    return member_.now() - *open.solved_at - member_.voter().patience();
  if (!awaits_solve(slot, open) || (open.readings && !open.frames_in_at)) return 0us;
  const Instant proved_by = open.frames_in_at.value_or(intake_.latest_close(slot)) + typical_solve_;
  return member_.now() - std::min(open.closed_at.value_or(proved_by), proved_by);
}

Governor::Count FirstVersions::count_proposals(Slot& judged_through, Slot last) const {
  Governor::Count count;
  for (Slot slot = std::max(std::exchange(judged_through, last), last - wire::Shed::period) + 1; slot <= last;
       ++slot) {
    if (!member_.fence().covers(slot) || is_given_up(slot)) continue;
    ++count.reached;
    count.lacking += !member_.voter().is_proposed({slot, 1});
  }
  return count;
}

void FirstVersions::govern() {
  const Slot present = member_.slot_at(0s);
  const Slot last_due = member_.slot_at(finishing_lead - settings_.deadline);
  Governor::Sample sample{.solve = typical_solve_, .saturated = is_saturated(present)};
  for (auto entry = slots_.upper_bound(last_due); entry != slots_.end(); ++entry) {
    if (place(entry->first) == 0)
      sample.queue = std::max(sample.queue, time_queued(entry->first, entry->second));
  }
  sample.queue += feeds_.lag();
  const Duration closing = settings_.wait + settings_.hop;
  sample.soon = count_proposals(judged_through_.soon, member_.slot_at(-closing - governor_.soon()));
  sample.halfway = count_proposals(judged_through_.halfway, member_.slot_at(-closing - governor_.halfway()));
  sample.due = count_proposals(judged_through_.due, last_due);
  // Solves that were timed under a heavier load would keep us from trying any.
  if (const wire::Shed before = std::exchange(shed_, member_.given_up().shed()); shed_ > before)
    typical_solve_ = std::min(typical_solve_, governor_.halfway() / 2);
  governor_.observe(member_.watch().steady(), sample, member_.given_up().shed());
  member_.set_load(governor_.is_strained(), governor_.wish());
}

// Whether we would hold this slot if none were given up.
bool FirstVersions::keeps_turn(Slot slot, int place) const {
  return place == 0 || (place < holders && !is_saturated(slot) && !member_.peers().most_are_strained());
}

// A slot whose time has come is on its way to two replicas already, whatever the line now says. A stand-in's
// win is refunded, so one that is needed doesn't run short.
bool FirstVersions::may_ask_for(Slot slot) {
  if (slot > member_.slot_at(0s) || feeds_.has_asked_for(slot)) return true;
  const bool links_are_slow = feeds_.are_several_behind();
  if (member_.line().awaited_ahead(slot) == 0 && !(links_are_slow && member_.peers().all_hear_all()))
    return true;
  const double per_second = std::max(needless_share * settings_.rate.per_second, needless_least);
  if (!needless_requests_.has_some(member_.watch().steady(), per_second)) return false;
  needless_requests_.spend(links_are_slow ? cost_on_slow_links : 1);
  return true;
}

void FirstVersions::plan() {
  govern();
  const Duration steady = member_.watch().steady();
  if (!lane_.busy() && steady > solve_began_at_ + solve_memory) {
    typical_solve_ /= 2;
    solve_began_at_ = steady;
  }
  const Slot last = member_.slot_at(wanting_lead);
  const Slot first = std::max(member_.slot_at(-settings_.deadline) + 1, intake_.first_slot());
  const Slot present = member_.slot_at(0s);
  needs_.slots.clear();
  needs_.shed = member_.given_up().shed();
  for (Slot slot = first; slot <= last; ++slot) {
    const auto known = slots_.find(slot);
    if (member_.voter().is_proposed({slot, 1}) || (known == slots_.end() && intake_.is_past_resending(slot)))
      continue;
    const int ours = place(slot);
    if (const int turn = 1 << slot % wire::feed_turns; slot >= present && slot > last - wire::feed_turns)
      needs_.turns = keeps_turn(slot, ours) ? needs_.turns | turn : needs_.turns & ~turn;
    // It will close whatever becomes of our place, and must not do so for lack of asking.
    const bool is_read = known != slots_.end() && known->second.readings;
    if (is_read && feeds_.has_asked_for(slot)) needs_.slots.push_back(slot);
    if (duty(slot, ours) == Duty::none) continue;
    const Instant start = start_time(slot, ours);
    const bool due = member_.now() >= start;
    // Heartbeats wake us often enough for a slot that is still to come.
    if (!due && start > intake_.latest_close(slot)) member_.wake_by(start);
    // Signatures take about as long as the solve. Under strain, a late start that fails spoils the next turn
    // too.
    const bool starts_late = governor_.is_strained() && member_.now() > intake_.latest_close(slot);
    const bool admitted = due && can_finish(slot, (starts_late ? 3 : 2) * typical_solve_);
    const bool reads = admitted && (is_read || !has_backlog(duty(slot, ours)));
    if ((ours < holders || reads) && !intake_.is_past_resending(slot)) {
      if (!may_ask_for(slot)) continue;
      // One that is shed is given up only as its time nears.
      if (!needs_.shed.includes(slot)) needs_.slots.push_back(slot);
      if (ours != 1 || (!may_defer_reading(slot) && slot > member_.slot_at(-settings_.wait)))
        hurried_until_[slot % wire::feed_turns] = steady + hurry_linger;
    }
    if (!admitted) continue;
    // Promises void the round of whoever is ahead, so only the proposer gathers them early.
    if (ours == 0) member_.voter().prepare({slot, 1});
    OpenSlot& open = intake_.open(slot);
    if (!reads || defers_reading(slot, open)) continue;
    open.stands_in |= !is_read && ours >= holders;
    intake_.read(slot, open);
  }
  needs_.unhurried = 0;
  for (int turn = 0; turn < wire::feed_turns; ++turn)
    needs_.unhurried |= (hurried_until_[turn] <= steady) << turn & needs_.turns;
  const Duration resend_span = wire::resend_span(settings_.wait, settings_.hop, settings_.deadline);
  feeds_.ask_for(needs_, {member_.slot_at(-resend_span - clocks_apart), present, last}, member_.pressure());
  advance();
}

void FirstVersions::advance() {
  const Slot present = member_.slot_at(0s);
  auto chosen = slots_.end();
  Duty chosen_duty = Duty::none;
  for (auto entry = slots_.upper_bound(member_.slot_at(-settings_.deadline)); entry != slots_.end();
       ++entry) {
    auto& [slot, open] = *entry;
    if (slot > present) {
      member_.wake_by(intake_.latest_close(slot));
      break;
    }
    if (open.deferral && !open.readings && !open.deferral->came_at) {
      intake_.watch(slot, open, typical_solve_);
      if (open.deferral->came_at && !defers_reading(slot, open)) member_.wake_by(member_.now());
    }
    if (!open.readings || is_given_up(slot)) continue;
    const bool was_closed = open.closed_at.has_value();
    intake_.try_to_close(slot, open, typical_solve_);
    if (!was_closed && open.closed_at && !open.is_read_late &&
        *open.closed_at < intake_.latest_close(slot) + timetable_step / 2)
      recollection_.on_closed(*open.model, open.readings->so_far());
    if (!awaits_solve(slot, open)) continue;
    const Duty ours = duty(slot, place(slot));
    if ((ours == Duty::twin || place(slot) == 1) && waits_as_twin(slot) && !has_waited(slot, open)) continue;
    if (ours != Duty::turn && yields_to_our_turn(slot)) continue;
    if (ours < chosen_duty && open.closed_at) {
      if (awaits_last_words(slot, open)) continue;
      chosen = entry;
      chosen_duty = ours;
    } else if (!open.closed_at && chosen == slots_.end() && intake_.attendance(open) > open.solved_ahead) {
      solve_ahead(slot, open);
    }
  }
  if (chosen == slots_.end() || lane_.busy()) return;
  solve_began_at_ = member_.watch().steady();
  // Any promises still needed are gathered during the solve. But that voids another's round, which a solve
  // that may well be too late isn't worth.
  const bool is_safely_in_time =
      can_finish(chosen->first, typical_solve_ * 3 / 2 + member_.peers().round_trip());
  if (is_ours_to_propose(chosen->first) &&
      (is_safely_in_time || member_.line().awaited_ahead(chosen->first) == 0))
    member_.voter().take_over({chosen->first, 1});
  last_had_rivals_ = chosen->second.readings->has_rivals();
  const auto input = chosen->second.begin_solve(1);
  lane_.solve({chosen->first, 1}, input);
  trace::mark(trace::Step::submitted, chosen->first, place(chosen->first));
  bases_.announce({chosen->first, 1}, *input);
}

// A slot stays open for its second copies, which seldom change a value. The solves needn't wait for them.
void FirstVersions::solve_ahead(Slot slot, OpenSlot& open) {
  open.solved_ahead = intake_.attendance(open);
  if (lane_.busy() || governor_.is_strained()) return;
  if (open.model->network.buses.size() > eager_buses_max &&
      member_.now() + head_start_least > intake_.latest_close(slot))
    return;
  // A whole one that is of no use delays the solve, as when a concentrator forges copies and the last ones
  // change the values. The signed part goes on however slow the solves are, since without it they stay so.
  if (open.solved_ahead == Attendance::all && typical_solve_ <= timetable_step &&
      !open.readings->has_rivals() && !last_had_rivals_ && lane_.head_starts_pay()) {
    lane_.solve_ahead(slot, open.readings->snapshot());
  } else {
    lane_.solve_signed_ahead(signed_worker_, slot, open.readings->snapshot());
  }
}

void FirstVersions::on_solved(Instant now, agreement::Key key, const agreement::Value& value) {
  member_.advance(now);
  if (!value.record) return advance();
  if (const auto found = slots_.find(key.slot); found != slots_.end() && found->second.solved_version == 1) {
    const int ahead = member_.line().awaited_ahead(key.slot);
    const bool waited = ahead == 1 && waits_as_twin(key.slot) && has_waited(key.slot, found->second);
    trace::mark(trace::Step::proposed, key.slot);
    member_.voter().offer(key, value, waited || is_ours_to_propose(key.slot) ? 0 : ahead);
    found->second.solved_at = member_.now();
  }
  const Duration took = member_.watch().since(solve_began_at_);
  follow(typical_solve_, took);
  solve_time_.observe(took);
  advance();
}

void FirstVersions::on_decided(Slot slot, const OpenSlot& open, bool ours) {
  trace::mark(trace::Step::decided, slot, ours ? 1 : 0);
  // A twin's needless solve would make its own next turn late, and so set that turn's twin going too.
  lane_.abandon({slot, 1});
  const Instant time = settings_.rate.time_of(slot);
  // Those ahead may rightly have waited until the latest close, as for a concentrator that wants them
  // demoted.
  if (ours && member_.now() > intake_.latest_close(slot) + typical_solve_ + member_.voter().patience() +
                                  member_.peers().round_trip()) {
    if (can_spare_a_replica(slot)) member_.note_win(slot);
    if (place(slot) > 0) twin_wait_.note_win(member_.watch().steady());
  }
  if (!ours && place(slot) == 1) twin_wait_.note_loss();
  if (open.stands_in && ours) needless_requests_.refund(1);
  if (open.stands_in && !ours) rests_until_ = member_.watch().steady() + standing_in_rest;
  if ((open.closed_at || open.deferral) && place(slot) == 1 && waits_as_twin(slot))
    twin_wait_.note_proposal(open.solved_version > 0, typical_solve_);
  if (!ours && open.deferral) twin_wait_.note_reading(open.readings.has_value());
  if (!ours || !open.solved_at || !open.closed_at) return;
  frames_time_.observe(*open.frames_in_at - time);
  proofs_time_.observe(*open.closed_at - *open.frames_in_at);
  agreement_time_.observe(member_.now() - *open.solved_at);
  whole_time_.observe(member_.now() - time);
}

}  // namespace meridian::estimator
