#include "analytics/trips.hpp"

#include "grid/equipment/feeders.hpp"

namespace meridian::analytics {
namespace {

constexpr Slot open_ticks_least = 4;
constexpr float carrying_pu = 0.05F;  // A signed meter on an idle line reads the same, open or closed.
constexpr float loaded_pu = 0.3F;
constexpr float transfer_within = 0.2F;  // Loads and machines at its ends give way a little.

int count_ends_near(const Equipment& equipment, BranchIndex index, const auto& counts) {
  const grid::Branch& branch = equipment.network.branches[index];
  int count = 0;
  for (const BusIndex bus : equipment.around({branch.from, branch.to}, 1)) {
    for (const grid::BranchEnd& end : equipment.topology.ends_at(bus)) count += counts(end.branch) ? 1 : 0;
  }
  return count;
}

int count_read_near(const Equipment& equipment, const Tick& tick, BranchIndex index) {
  return count_ends_near(equipment, index,
                         [&](BranchIndex near) { return !tick.has(near, branch_flag::unread); });
}

// A feeder is only the way in which the model meters a load, generator or shunt.
bool can_trip(const Equipment& equipment, const SwitchingWord& word, BranchIndex index) {
  const grid::Branch& branch = equipment.network.branches[index];
  return branch.in_service && !grid::is_feeder(branch) && !word.is_ordered_open(index);
}

// Its ends have leapt so far apart that, closed, it would carry more than the branches around it bring. Nor
// do those bring more than it carried, as they would if a plant or load at one end had been lost.
bool has_parted(const FlowChanges& changes, BranchIndex index, const Tick& onset) {
  const grid::Branch& branch = changes.equipment().network.branches[index];
  const float carried = median(flow_into(std::array{grid::BranchEnd{index}}, changes.window().before));
  const double more_pu = changes.leap_rad(branch.from, branch.to, onset) *
                         -(1.0 / branch.impedance_pu).imag() * std::copysign(1.0F, carried);
  if (!(more_pu > std::abs(carried) / 2)) return false;
  const Places& places = changes.places();
  float brought_pu = 0, taken_pu = 0;
  for (const grid::BranchEnd& end : places.ends_leaving(places.buses_of(places.of(branch.from))))
    (changes.at(end) < 0 ? brought_pu : taken_pu) += std::abs(changes.at(end));
  const float round_pu = std::max(brought_pu, taken_pu);
  return more_pu > 1.5 * round_pu && round_pu < (1 + transfer_within) * std::abs(carried);
}

// An opening parts a branch's ends. If they have come together by just what its flow kept them apart, that
// flow has ebbed for another cause, and the branch may well be closed.
bool has_ebbed(const Equipment& equipment, BranchIndex index, Ticks before, Ticks after) {
  constexpr double seen_rad = 0.002;
  const grid::Branch& branch = equipment.network.branches[index];
  const auto apart_in = [&](Ticks ticks) {
    return median(series_of(ticks, [&](const Tick& tick) {
      return wrapped(tick.live_angle_rad(branch.from) - tick.live_angle_rad(branch.to));
    }));
  };
  const double drop_rad =
      median(flow_into(std::array{grid::BranchEnd{index}}, before)) / -(1.0 / branch.impedance_pu).imag();
  return std::abs(drop_rad) > seen_rad && std::abs((apart_in(before) - apart_in(after)) / drop_rad - 1) < 0.5;
}

// Its meter may read no flow: the estimates would call it open or closed if they could see both its ends.
bool may_read_no_flow(const FlowChanges& changes, BranchIndex index) {
  const grid::Branch& branch = changes.equipment().network.branches[index];
  const auto is_dark = [&](BusIndex bus) {
    return std::ranges::all_of(changes.window().after, [&](const Tick& tick) {
      return tick.is_dark(bus) || (tick.bus_flags[bus] & bus_flag::contested) != 0;
    });
  };
  return !changes.window().before.back().has(index, branch_flag::unread) &&
         is_dark(branch.from) != is_dark(branch.to);
}

// The time that this tick's frames of a doubted branch stand for. An estimator's doubt wears off only in the
// frames that come, so each one that is lost draws it out.
Duration time_heard(const Equipment& equipment, const Tick& tick, BranchIndex index) {
  const Duration tick_length = Duration(1s) / tick_rate.per_second;
  if (tick.has(index, branch_flag::open) || !equipment.has_meter[index]) return tick_length;
  const grid::Model& model = *equipment.model;
  std::optional<Duration> least;
  for (const grid::ChannelIndex channel : tick.doubted_though_heard) {
    if (model.channels[channel].branch != index) continue;
    const int rate = model.stations[model.channels[channel].station].rate;
    const Duration frame =
        std::max(tick_length / tick.estimates, rate > 0 ? Duration(1s) / rate : Duration{});
    const Duration heard = frame * std::ranges::count(tick.doubted_though_heard, channel);
    least = std::min(least.value_or(heard), heard);
  }
  return least.value_or(Duration{});
}

// When the branch's ends seemed to begin sending that much over it, if they did.
const Tick* onset_of_transfer(const FlowChanges& changes, const grid::Branch& branch, float sent_pu) {
  const Places& places = changes.places();
  const Tick* onset = nullptr;
  for (const auto& [bus, size] : {std::pair(branch.from, sent_pu), {branch.to, -sent_pu}}) {
    if (!(std::abs(changes.of_place(bus) / size - 1) < transfer_within)) return nullptr;
    const auto step =
        find_step(changes.window(),
                  flow_into(places.ends_leaving(places.buses_of(places.of(bus))), changes.window().all));
    if (!step || step->onset->index > changes.window().middle) return nullptr;
    onset = step->onset;
  }
  return onset;
}

// Whether something else than the switching of this branch would give that transfer too: the opening of a
// branch that has come into doubt at one of its ends, or the loss of a whole plant or load there, for which a
// machine at the other end makes up.
bool has_rival_cause(const FlowChanges& changes, const grid::Branch& branch, float sent_pu) {
  constexpr double whole_within = 0.05;
  const Equipment& equipment = changes.equipment();
  const Places& places = changes.places();
  const auto is_at_an_end = [&](BusIndex bus) {
    return places.of(bus) == places.of(branch.from) || places.of(bus) == places.of(branch.to);
  };
  const auto may_have_opened = [&](const auto& upset) {
    return upset.first > std::abs(sent_pu) / 2 &&
           is_at_an_end(equipment.network.branches[upset.second].from) &&
           is_always(changes.window().after, upset.second, branch_flag::doubted);
  };
  const auto may_have_lost_all = [&](BusIndex bus, BusIndex other) {
    const double change_pu = changes.of_place(bus), load_pu = equipment.network.buses[bus].load_pu.real();
    const double made_pu =
        median(flow_into(equipment.topology.ends_at(bus), changes.window().before)) + load_pu;
    const double lost_pu = change_pu < 0                  ? -made_pu
                           : equipment.has_generator[bus] ? load_pu
                                                          : load_pu - made_pu;
    return equipment.has_generator[other] && std::abs(change_pu / lost_pu - 1) < whole_within;
  };
  return std::ranges::any_of(changes.upset(), may_have_opened) || may_have_lost_all(branch.from, branch.to) ||
         may_have_lost_all(branch.to, branch.from);
}

}  // namespace

// An estimate also takes a branch for closed when the readings that spoke against that have stopped.
void TripDetector::judge(const History& history, const SwitchingWord& word, Trip& trip) {
  const Equipment& equipment = history.equipment();
  const Tick& now = history.newest();
  const std::optional<grid::BranchEnd> end = equipment.find_end(*trip.event.bus, trip.event.branch);
  if (!end || !can_trip(equipment, word, end->branch)) {
    trip.event.ended = now.first;
    return;
  }
  const BranchIndex index = end->branch;
  const Ticks second = history.aged(tick_rate.per_second);
  if (std::ranges::none_of(second, [&](const Tick& tick) { return tick.has(index, branch_flag::closed); }))
    trip.event.input = Input::good;
  if (!is_always(second, index, branch_flag::closed)) return;
  const int needed =
      trip.event.addenda.seems_closed
          ? std::numeric_limits<int>::max()
          : trip.read_before.value_or(count_ends_near(
                equipment, index, [&](BranchIndex near) -> bool { return equipment.has_meter[near]; }));
  const auto shows_it = [&](const Tick& tick) {
    return !tick.has(index, branch_flag::unread) || count_read_near(equipment, tick, index) >= needed;
  };
  if (std::ranges::none_of(second, shows_it)) trip.event.input = Input::dark;
  if (!std::ranges::all_of(second, shows_it) || std::isnan(now.p_pu(*end))) return;
  trip.event.input = Input::good;
  trip.event.ended = now.first;
}

void TripDetector::on_tick(const History& history, const SwitchingWord& word, Bulletin& bulletin) {
  const Equipment& equipment = history.equipment();
  const Tick& newest = history.newest();
  for (auto& [name, trip] : open_) {
    const Input input = trip.event.input;
    judge(history, word, trip);
    if (trip.event.id.empty()) continue;
    if (trip.event.ended) {
      bulletin.end(trip.event, *trip.event.ended);
    } else if (trip.event.input != input) {
      bulletin.tell(trip.event);
    }
  }
  std::erase_if(open_, [](const auto& entry) { return entry.second.event.ended.has_value(); });

  const Ticks since = history.aged(open_ticks_least - 1);
  const Ticks earlier = history.aged(History::whole_ticks_max - 1, open_ticks_least);
  for (BranchIndex index = 0; !earlier.empty() && index < equipment.branch_count(); ++index) {
    const grid::Branch& branch = equipment.network.branches[index];
    if (!is_always(since, index, branch_flag::open) || !branch.in_service) continue;
    const auto last_closed = std::find_if(earlier.rbegin(), earlier.rend(), [&](const Tick& tick) {
      return tick.state_of(index) == branch_flag::closed;
    });
    if (last_closed == earlier.rend()) continue;
    const std::string name = equipment.name_of(index);
    if (open_.contains(name) || !can_trip(equipment, word, index)) continue;
    const float carried = std::abs(median(series_of(
        {earlier.begin(), last_closed.base()}, [&](const Tick& tick) { return tick.p_from_pu[index]; })));
    // Where the readings can't tell, the estimate takes SCADA's word.
    const bool is_shown = carried > carrying_pu && (!last_closed->has(index, branch_flag::unread) ||
                                                    last_closed.base()->has(index, branch_flag::doubted));
    if ((!is_shown && word.is_reported_open(index)) ||
        has_ebbed(equipment, index, {earlier.begin(), last_closed.base()}, since))
      continue;
    const bool is_confirmed = newest.has(index, branch_flag::signed_open) && carried > carrying_pu;
    open_[name] = trip_of(
        equipment, *last_closed, index,
        {.began = last_closed.base()->first,
         .evidence = weigh_evidence(is_confirmed, equipment, since, {branch.from, branch.to}),
         .mw = carried * equipment.network.base_mva,
         .buses = equipment.numbers_of(std::array{branch.from, branch.to}),
         .caveats = {.began_earliest = unseen_since({earlier.begin(), last_closed.base() + 1}, index)}},
        "opened");
  }
  follow_suspects(history, word);
}

bool TripDetector::has_found(Instant began, std::span<const BusNumber> among) const {
  return std::ranges::any_of(open_, [&](const auto& told) {
    return abs(told.second.event.began - began) < 1s &&
           std::ranges::find_first_of(among, told.second.event.buses) != among.end();
  });
}

// A branch that closes unseen throws doubt on those next to it, just as their own trips would.
bool TripDetector::may_have_closed(const FlowChanges& changes, std::span<const BusIndex> among) const {
  const Equipment& equipment = changes.equipment();
  const std::vector<BusNumber> numbers = equipment.numbers_of(among);
  return std::ranges::any_of(open_, [&](const auto& told) {
    const Event& event = told.second.event;
    const std::optional<grid::BranchEnd> end = equipment.find_end(*event.bus, event.branch);
    return end && !is_always(changes.window().after, end->branch, branch_flag::open) &&
           std::ranges::find_first_of(numbers, event.buses) != numbers.end();
  });
}

bool TripDetector::suspects(Instant began) const {
  return std::ranges::any_of(
      suspects_, [&](const auto& one) { return abs(one.second.trip.event.began - began) < same_instant; });
}

void TripDetector::follow_suspects(const History& history, const SwitchingWord& word) {
  const Tick& now = history.newest();
  for (auto& [name, suspect] : std::exchange(suspects_, {})) {
    const Event& event = suspect.trip.event;
    const std::optional<grid::BranchEnd> end = history.equipment().find_end(*event.bus, name);
    if (!end || now.has(end->branch, branch_flag::closed) ||
        !can_trip(history.equipment(), word, end->branch) || has_found(event.began, suspect.near))
      continue;
    suspect.heard_for += time_heard(history.equipment(), now, end->branch);
    if (suspect.heard_for >= passing_doubt_max) {
      open_.try_emplace(name, std::move(suspect.trip));
    } else {
      suspects_.emplace(name, std::move(suspect));
    }
  }
}

void TripDetector::search_doubted(const FlowChanges& changes, const SwitchingWord& word,
                                  const LossDetector& losses) {
  const Equipment& equipment = changes.equipment();
  const StepWindow& window = changes.window();
  const auto onset_of = [&](BranchIndex index) -> const Tick& {
    return *std::ranges::find_if(
        window.all, [&](const Tick& tick) { return tick.state_of(index) != branch_flag::closed; });
  };
  std::vector<std::pair<float, BranchIndex>> doubted = changes.upset();
  std::erase_if(doubted, [&](const auto& one) {
    return one.first <= loaded_pu || !is_always(window.before, one.second, branch_flag::closed) ||
           !can_trip(equipment, word, one.second);
  });
  std::ranges::stable_partition(
      doubted, [&](const auto& one) { return has_parted(changes, one.second, onset_of(one.second)); });
  for (const auto& entry : doubted) {
    const auto [carried, index] = entry;
    const BusIndex place = changes.places().of(equipment.network.branches[index].from);
    const Tick& onset = onset_of(index);
    if (onset.index > window.middle) continue;
    const std::vector<BusIndex> buses = changes.places().buses_of(place);
    const std::vector<BusNumber> near = equipment.numbers_of(equipment.around(buses, 2));
    const std::string name = equipment.name_of(index);
    const bool has_split = std::ranges::any_of(buses, [&](BusIndex bus) {
      return ((window.after.back().bus_flags[bus] ^ window.before.front().bus_flags[bus]) &
              bus_flag::split) != 0;
    });
    if (has_found(onset.first, near) || has_split || open_.contains(name) || may_have_closed(changes, buses))
      continue;
    const FlowChanges::Witnesses witnesses = changes.witnesses(buses, onset, carried / 4);
    // If an injection has changed as much, a plant or a load was lost, unless a machine only answers.
    const bool is_near_a_loss = losses.has_found(onset.first, near) ||
                                (!has_parted(changes, index, onset) &&
                                 std::ranges::any_of(equipment.around(buses, 2), [&](BusIndex bus) {
                                   return std::abs(changes.of_place(bus)) > entry.first / 2;
                                 }));
    Trip trip = trip_of(equipment, window.before.back(), index,
                        {.began = onset.first,
                         .evidence = weigh_evidence(witnesses.any_signed, equipment, window.after, buses),
                         .mw = carried * equipment.network.base_mva,
                         .buses = equipment.numbers_of(buses),
                         .caveats = {.began_earliest = unseen_since({window.all.data(), &onset + 1}, index)}},
                        equipment.network.equipment ? "or a branch or bus coupler near it opened"
                                                    : "or a branch near it opened");
    // Any sudden change among buses that are thinly seen brings a passing doubt. Only one that lasts is a
    // trip, unless the branch's ends were seen to part. And the flow of a branch that is in no mesh also
    // stops when the plant or load behind it is lost.
    const bool is_likely = witnesses.any && !is_near_a_loss;
    if (is_likely && has_parted(changes, index, onset)) {
      open_[name] = std::move(trip);
    } else if (!suspects_.contains(name) && !losses.has_found(onset.first, near) &&
               (is_likely || may_read_no_flow(changes, index)) && changes.is_in_a_mesh(index)) {
      suspects_[name] = {std::move(trip), near};
    }
  }
}

void TripDetector::search_undoubted(const FlowChanges& changes, const SwitchingWord& word,
                                    LossDetector& losses, Bulletin& bulletin) {
  const Equipment& equipment = changes.equipment();
  const StepWindow& window = changes.window();
  for (BranchIndex index = 0; index < equipment.branch_count(); ++index) {
    if (!(std::abs(changes.at({index})) > carrying_pu) || changes.is_read(index) ||
        !is_always(window.before, index, branch_flag::closed) ||
        !is_always(window.after, index, branch_flag::closed) || !can_trip(equipment, word, index))
      continue;
    const grid::Branch& branch = equipment.network.branches[index];
    const std::array from_end{grid::BranchEnd{index}};
    const float before = median(flow_into(from_end, window.before)),
                after = median(flow_into(from_end, window.after));
    // Its ends are further apart while it is open.
    const bool opens = std::abs(after) > std::abs(before);
    const float carried = std::abs(opens ? before : after);
    if (!(before * after > 0) || (opens && carried <= loaded_pu)) continue;
    const Tick* onset = onset_of_transfer(changes, branch, opens ? after : -before);
    if (onset == nullptr || (opens && has_rival_cause(changes, branch, after))) continue;
    const std::vector<BusIndex> ends{branch.from, branch.to};
    const FlowChanges::Witnesses witnesses = changes.witnesses(ends, *onset, carried / 4);
    if (!witnesses.any || losses.has_found(onset->first, equipment.numbers_of(ends))) continue;
    losses.explain(onset->first, equipment.numbers_of(ends));
    const auto known = open_.find(equipment.name_of(index));
    if (opens && known == open_.end()) {
      open_[equipment.name_of(index)] =
          trip_of(equipment, window.before.back(), index,
                  {.began = onset->first,
                   .evidence = weigh_evidence(witnesses.any_signed, equipment, window.after, ends),
                   .mw = carried * equipment.network.base_mva,
                   .buses = equipment.numbers_of(ends),
                   .addenda = {.seems_closed = true},
                   .caveats = {.began_earliest = gap_between(onset[-1], *onset)}},
                  "opened, to judge by the flows around it");
    } else if (!opens && known != open_.end() && known->second.event.addenda.seems_closed) {
      Event& event = known->second.event;
      event.ended = onset->first;
      event.input = Input::good;
      if (!event.id.empty()) bulletin.tell(event);
      open_.erase(known);
    }
  }
}

TripDetector::Trip TripDetector::trip_of(const Equipment& equipment, const Tick& before, BranchIndex index,
                                         Event event, std::string_view verb) {
  const grid::Branch& branch = equipment.network.branches[index];
  event.kind = Kind::line_trip;
  event.bus = equipment.number_of(branch.from);
  event.branch = equipment.name_of(index);
  event.text = fmt::format("{} {} {}.", branch.transformer ? "Transformer" : "Line",
                           equipment.captions.branch(index), verb);
  if (!std::isnan(event.mw)) event.text += fmt::format(" It carried {:.0f} MW.", event.mw);
  return {event, count_read_near(equipment, before, index)};
}

void TripDetector::tell_new(IslandDetector& islands, Bulletin& bulletin) {
  std::vector<HeldTrip> untold;
  for (const auto& [name, trip] : open_) {
    if (const Event& one = trip.event; one.id.empty())
      untold.push_back({one.began, one.evidence, *one.bus, name, one.mw, one.buses, one.text});
  }
  for (const HeldTrip& trip : islands.hold(std::move(untold), bulletin))
    bulletin.tell(open_.at(trip.branch).event);
}

void TripDetector::reopen(const Event& event) {
  if (event.kind == Kind::line_trip) open_[event.branch].event = event;
  for (const HeldTrip& held : event.held_trips)
    open_.try_emplace(held.branch, Trip{{.kind = Kind::line_trip,
                                         .began = held.began,
                                         .evidence = held.evidence,
                                         .bus = held.bus,
                                         .branch = held.branch,
                                         .mw = held.mw,
                                         .buses = held.buses,
                                         .text = held.text}});
}

}  // namespace meridian::analytics
