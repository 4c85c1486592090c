#include "agreement/line.hpp"

namespace meridian::agreement {
namespace {

// One lost slot is a hiccup. Two within this time, or one this soon after a demotion, are a slow machine.
constexpr Duration memory = 4s;
// Long enough for whoever gets its turns to ask for their frames and gather promises.
constexpr Duration demotion_notice = 100ms;
// A replica that has just started is still making its solver and learning who is usually on time.
constexpr Duration starting_grace = 500ms;
// Each relapse doubles the span, since trying a slow replica again delays a timestamp.
constexpr Duration demotion_least = 2s;
constexpr Duration demotion_longest = 32s;

// Each of the `able` replicas keeps its own turn. The others' turns go to the first in line that doesn't have
// its share yet: one that took three turns in five would never work off a backlog.
Seat taker_of(Seat turn, std::bitset<replica_count> able) {
  if (able[turn]) return turn;
  const int sharers = static_cast<int>(able.count());
  const int extra_turns_max = (replica_count - 1) / sharers;
  BySeat<int> extra_turns{};
  std::bitset<replica_count> given = able;
  for (int step = 1;; ++step) {
    for (Seat orphan = 0; orphan < replica_count; ++orphan) {
      const Seat seat = in_line(orphan, step);
      if (given[orphan] || !able[seat] || extra_turns[seat] == extra_turns_max) continue;
      if (orphan == turn) return seat;
      given.set(orphan);
      ++extra_turns[seat];
    }
  }
}

}  // namespace

// One that may lack a report of SCADA's could make a switch go back. So it goes behind any that is sure, and
// takes no slot at all while a majority is. Its links come back one by one after a standstill, so those count
// too that only the others hear.
void Line::put_back_the_unsure(BySeat<Standing>& standings) const {
  std::bitset<replica_count> unsure, about;
  for (Seat seat = 0; seat < replica_count; ++seat) unsure[seat] = peers_.health(seat).may_lack_reports;
  if (unsure.none()) return;
  for (Seat seat = 0; seat < replica_count; ++seat) {
    if (peers_.hears(seat)) about |= peers_.heard_by(seat);
  }
  for (Seat seat = 0; seat < replica_count; ++seat) {
    if (peers_.hears(seat)) about[seat] = standings[seat] <= Standing::demoted;
  }
  const auto sure = static_cast<int>((about & ~unsure).count());
  for (Seat seat = 0; sure > 0 && seat < replica_count; ++seat) {
    if (unsure[seat])
      standings[seat] = sure >= majority ? Standing::out : std::max(standings[seat], Standing::lacking);
  }
}

BySeat<Line::Standing> Line::standings(Slot slot) const {
  using enum Standing;
  BySeat<Standing> standings{};
  for (Seat seat = 0; seat < replica_count; ++seat) {
    const bool is_demoted = slot >= demotions_[seat].from && slot < demotions_[seat].until;
    if (peers_.works_beyond_a_cut(seat)) {
      standings[seat] = is_demoted ? demoted : fit;
      continue;
    }
    standings[seat] = !peers_.can_propose(seat, slot, rate_)    ? out
                      : peers_.health(seat).lacks_stations != 0 ? lacking
                      : is_demoted                              ? demoted
                                                                : fit;
  }
  put_back_the_unsure(standings);
  // If most are slow, fewer of them would be slower still. One that hears only three so lifts every demotion,
  // and leaves its turns to whom we would take them from.
  bool too_few = std::ranges::count(standings, fit) < majority;
  for (Seat seat = 0; seat < replica_count; ++seat)
    too_few |= standings[seat] != out && peers_.heard_by(seat).count() == majority;
  if (too_few) std::ranges::replace(standings, demoted, fit);
  if (std::ranges::count(standings, fit) == 0) std::ranges::replace(standings, lacking, fit);
  return standings;
}

std::bitset<replica_count> Line::fit_of(const BySeat<Standing>& standings) {
  std::bitset<replica_count> fit;
  for (Seat seat = 0; seat < replica_count; ++seat) fit[seat] = standings[seat] == Standing::fit;
  return fit;
}

int Line::awaited_ahead(Slot slot) const {
  const BySeat<int> all = places(slot);
  const int ours = all[peers_.self()];
  if (ours == no_place || !peers_.hears_majority_promptly()) return ours;
  int awaited = 0;
  for (Seat seat = 0; seat < replica_count; ++seat)
    awaited +=
        all[seat] < ours && (peers_.silence_of(seat) <= silence_suspect || peers_.works_beyond_a_cut(seat));
  return awaited;
}

BySeat<int> Line::places(Slot slot) const {
  const BySeat<Standing> standing = standings(slot);
  BySeat<int> places;
  places.fill(no_place);
  const std::bitset<replica_count> fit = fit_of(standing);
  if (fit.none()) return places;

  const Seat proposer = taker_of(seat_of(slot), fit);
  int next = 0;
  for (const Standing group : {Standing::fit, Standing::demoted, Standing::lacking}) {
    for (int step = 0; step < replica_count; ++step) {
      if (const Seat seat = in_line(proposer, step); standing[seat] == group) places[seat] = next++;
    }
  }
  return places;
}

std::vector<Demotion> Line::note_win(Slot slot, Slot present) {
  const BySeat<int> place = places(slot);
  const int ours = place[peers_.self()];
  std::vector<Demotion> verdicts;
  for (Seat seat = 0; seat < replica_count && ours != no_place; ++seat) {
    const Demotion& last = demotions_[seat];
    if (place[seat] >= ours || slot < last.until || peers_.ready_for(seat) < starting_grace) continue;
    const bool relapse = slot - last.until < rate_.slots_in(memory);
    const bool again = slot - std::exchange(last_lost_[seat], slot) < rate_.slots_in(memory);
    if (!relapse && !again) continue;
    const Slot from = present + rate_.slots_in(demotion_notice) + 1;
    const Slot span = relapse ? std::min(2 * (last.until - last.from), rate_.slots_in(demotion_longest))
                              : rate_.slots_in(demotion_least);
    verdicts.push_back({seat, from, from + span});
  }
  return verdicts;
}

void Line::apply(const Demotion& demotion) {
  check_plausible(demotion.from, demotion.until);
  if (demotion.seat < 0 || demotion.seat >= replica_count || demotion.until <= demotion.from ||
      demotion.until - demotion.from > rate_.slots_in(demotion_longest)) {
    throw Malformed("a demotion is out of range");
  }
  // Of two at once, everyone keeps the same.
  Demotion& known = demotions_[demotion.seat];
  if (std::pair(demotion.until, demotion.from) > std::pair(known.until, known.from)) known = demotion;
}

}  // namespace meridian::agreement
