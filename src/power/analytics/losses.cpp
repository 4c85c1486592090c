#include "analytics/losses.hpp"

namespace meridian::analytics {
namespace {

constexpr Duration nadir_within = 30s;
constexpr double leap_turn_rad = to_radians(0.5);
constexpr double alarming_loss_mw = 300;
constexpr Slot recurs_within_ticks = 10L * tick_rate.per_second;
// An edge of the slowest oscillation is undone sooner.
constexpr Slot held_ticks = 7L * tick_rate.per_second;
constexpr double whole_share = 0.85;
// Of a loss's size. The figures behind these are in journal/bugs/events-too-sure.md.
constexpr double error_share = 0.05, machine_error_share = 0.5;
constexpr double swinging_apart_hz = 0.2, slipping_hz = 1;
constexpr std::size_t candidates_max = 200;  // In one tick, largest first.

struct InjectionStep {
  std::vector<BusIndex> place;
  Step step;
};

bool has_a_machine(const Equipment& equipment, std::span<const BusIndex> place) {
  return std::ranges::any_of(place, [&](BusIndex bus) -> bool { return equipment.has_generator[bus]; });
}

// The branches that have closed, or have opened elsewhere or in a mesh. Machines must make up for their
// flows.
FlowChanges::Flows interrupted(const FlowChanges& changes, BusIndex place) {
  FlowChanges::Flows flows;
  for (BranchIndex index = 0; index < changes.equipment().branch_count(); ++index) {
    const grid::Branch& branch = changes.equipment().network.branches[index];
    if (changes.has_opened(index) &&
        ((changes.places().of(branch.from) != place && changes.places().of(branch.to) != place) ||
         changes.is_in_a_mesh(index)))
      flows.emplace_back(std::fmax(std::abs(changes.at({index})), 0.0F), index);
  }
  for (const auto& [carried, index] : changes.upset()) {
    if (is_mostly(changes.window().after, index, branch_flag::closed)) flows.emplace_back(carried, index);
  }
  return flows;
}

// A machine that runs on beside a lost load or unit takes up most of the step at first, and then swings. So
// the place's injection leaps, and finds no level. Other machines' leap too, but against their angles.
std::optional<Step> find_leap(const FlowChanges& changes, const std::vector<BusIndex>& place,
                              const Series& injected) {
  const StepWindow& window = changes.window();
  const auto machine = std::ranges::find_if(
      place, [&](BusIndex bus) -> bool { return changes.equipment().has_generator[bus]; });
  const auto at = std::ranges::find(window.all, window.middle, &Tick::index) - window.all.begin();
  if (machine == place.end() || at == std::ssize(window.all)) return std::nullopt;
  const auto turn_at = [&](std::ptrdiff_t tick) {
    return wrapped(window.all[tick + 1].angle_rad[*machine] - window.all[tick - 1].angle_rad[*machine]);
  };
  const float before = injected[at - 1], leap = injected[at + 1] - before;
  const auto share_of = [&](float value) { return (value - before) / leap; };
  const std::span values(injected);
  // The start of a swing goes on turning the bus as fast as it began to.
  const auto more_turn_at = [&](std::ptrdiff_t tick) {
    return std::copysign(1.0F, leap) * (turn_at(tick) - turn_at(at - 3));
  };
  const bool is_leap =
      share_of(values[at]) > 0.1F && more_turn_at(at) > leap_turn_rad &&
      more_turn_at(at + 2) < 0.7F * more_turn_at(at) &&
      std::ranges::none_of(
          values.first(at), [&](float value) { return std::abs(share_of(value)) > 0.1F; }) &&
      std::ranges::none_of(values.subspan(at + 1), [&](float value) { return share_of(value) < 0.5F; });
  if (!is_leap || changes.could_make_up_for(interrupted(changes, -1), place, std::abs(leap) / 10))
    return std::nullopt;
  const float latest = median({injected.end() - 6, injected.end()}) - before;
  return Step{before, latest / leap > 1 ? latest : leap, &window.all[at]};
}

// Largest first.
std::vector<InjectionStep> injection_steps(const FlowChanges& changes, double least_pu) {
  const Places& places = changes.places();
  std::vector<BusIndex> candidates;
  for (BusIndex bus = 0; bus < changes.equipment().bus_count(); ++bus) {
    if (places.of(bus) == bus && std::abs(changes.of_place(bus)) > 0.7 * least_pu) candidates.push_back(bus);
  }
  std::ranges::stable_sort(candidates, std::greater(),
                           [&](BusIndex place) { return std::abs(changes.of_place(place)); });
  candidates.resize(std::min(candidates.size(), candidates_max));
  std::vector<InjectionStep> steps;
  for (const BusIndex place : candidates) {
    std::vector<BusIndex> buses = places.buses_of(place);
    const Series injected = flow_into(places.ends_leaving(buses), changes.window().all);
    std::optional<Step> step = find_step(changes.window(), injected);
    if (!step) step = find_leap(changes, buses, injected);
    if (step && std::abs(step->size) >= least_pu) steps.push_back({std::move(buses), *step});
  }
  return steps;
}

float vm_of(BusIndex bus, Ticks ticks) {
  return median(series_of(ticks, [&](const Tick& tick) { return tick.vm_pu[bus]; }));
}

// How much less the place's own loads draw. For the first second they are taken to follow the square of the
// voltage. One with no value is taken to sag as the bus that sags most.
double load_relief_pu(const FlowChanges& changes, const std::vector<BusIndex>& place) {
  double relief_pu = 0, dark_pu = 0, sag_most = 0;
  for (const BusIndex bus : place) {
    const double before_pu = vm_of(bus, changes.window().before),
                 sag = 1 - std::pow(vm_of(bus, changes.window().after) / before_pu, 2);
    const double load_pu =
        std::isnan(before_pu) ? 0 : std::max(changes.equipment().network.buses[bus].load_pu.real(), 0.0);
    std::isnan(sag) ? dark_pu += load_pu : relief_pu += load_pu * sag;
    sag_most = std::fmax(sag_most, sag);
  }
  return relief_pu + dark_pu * sag_most;
}

// The most that the loads at the place's other buses can have changed by, as they follow the voltage.
double followers_pu(const FlowChanges& changes, const std::vector<BusIndex>& place, BusIndex except) {
  double loads_pu = 0, share = 0;
  for (const BusIndex bus : place) {
    const double ratio = vm_of(bus, changes.window().after) / vm_of(bus, changes.window().before);
    if (ratio > 0.5) share = std::max(share, std::abs(ratio * ratio - 1));
    if (bus != except) loads_pu += std::abs(changes.equipment().network.buses[bus].load_pu.real());
  }
  return loads_pu * share;
}

struct Loss {
  BusIndex bus = 0;
  double size_pu = 0;
  double share = 0;  // Of what the bus made or used.
};

// The bus of the place whose generation or load fits the step best, if any can have lost so much.
std::optional<Loss> locate_loss(const FlowChanges& changes, const InjectionStep& found, bool may_rejoin) {
  const Equipment& equipment = changes.equipment();
  const StepWindow& window = changes.window();
  const bool is_generation = found.step.size < 0;
  // A machine gives or takes a little at any switching nearby, and much if it is left in an island or
  // relieved by one. Changes are of means, and so all shrink alike as the step moves into the window's first
  // side.
  const float change_pu =
      std::min(std::abs(found.step.size), std::abs(changes.of_place(found.place.front())));
  const bool may_answer = has_a_machine(equipment, found.place) &&
                          (may_rejoin || changes.could_make_up_for(interrupted(changes, found.place.front()),
                                                                   found.place, change_pu / 2));
  // A stopped machine shows by its output. But one that answers can give just as much more as its load draws.
  const auto has_leapt = [&](BusIndex bus) { return changes.turn_rad(bus, found.step) > leap_turn_rad; };
  if (may_answer && !is_generation && std::ranges::none_of(found.place, has_leapt)) return std::nullopt;
  const double share_least = may_answer ? whole_share : 0.15;
  const double size_pu = std::abs(found.step.size) +
                         (is_generation ? 1 : -1) * std::max(load_relief_pu(changes, found.place), 0.0);
  std::optional<Loss> best;
  double misfit_least = INFINITY;
  for (const BusIndex bus : found.place) {
    const double listed_pu = equipment.network.buses[bus].load_pu.real(), load_pu = std::max(listed_pu, 0.0);
    if (is_generation ? !equipment.has_generator[bus] && listed_pu >= 0 : listed_pu <= 0) continue;
    const float injected_pu = median(flow_into(equipment.topology.ends_at(bus), window.before));
    const bool was_seen = !std::isnan(injected_pu);
    const double made_pu =
        was_seen ? injected_pu + load_pu : equipment.capacity_pu[bus] + load_pu - listed_pu;
    const double used_pu = was_seen && !equipment.has_generator[bus] ? -injected_pu : load_pu;
    const double share = size_pu / (is_generation ? made_pu : used_pu);
    if (size_pu < std::abs(found.step.size) / 2 || !(share > share_least && share < 2)) continue;
    // Of two bars that a coupler could join, it is likelier the one whose own branches show the step.
    const float own =
        (median(flow_into(equipment.topology.ends_at(bus), window.after)) - injected_pu) / found.step.size;
    // An estimate can't tell an idle spur from an open one, so a bus that lost all it had may go dark.
    const double misfit = std::abs(std::log(share)) - (was_seen ? 1 : 0) - (own > 0.8F ? 2 : 0);
    if (misfit < std::exchange(misfit_least, std::min(misfit, misfit_least))) best = {bus, size_pu, share};
  }
  return best;
}

// While a branch with no meter is open, the flow that the model still gives it seems to be made at one end
// and used at the other. A machine at the far end hides a part of that, but the step still has the flow's
// size.
bool may_be_unmetered_switching(const FlowChanges& changes, const InjectionStep& found) {
  constexpr float fits_within = 0.1F, flowing_share = 0.1F, dead_pu = 0.1F;
  return std::ranges::any_of(changes.places().ends_leaving(found.place), [&](const grid::BranchEnd& end) {
    if (changes.is_read(end.branch) || changes.has_opened(end.branch)) return false;
    const bool feeds_a_dead_bus = vm_of(end.far_bus, changes.window().after) < dead_pu;
    const float mirrored = -changes.of_place(end.far_bus) / found.step.size;
    if (feeds_a_dead_bus || mirrored > 0.8F) return true;
    // It would be a rare chance if that left the place with just nothing.
    if (std::abs(found.step.before / found.step.size + 1) < fits_within / 2) return false;
    const float before = median(flow_into(std::array{end}, changes.window().before)) / found.step.size,
                after = median(flow_into(std::array{end}, changes.window().after)) / found.step.size;
    const bool may_have_opened =
                   std::abs(after - 1) < fits_within && before > flowing_share && before < after,
               may_have_closed =
                   std::abs(before + 1) < fits_within && after < -flowing_share && after > before;
    return (may_have_opened || may_have_closed) && mirrored > 0.2F;
  });
}

// A machine that loses step gives less on average, but goes on heaving. One that has tripped is still.
bool is_losing_step(const History& history, const FlowChanges& changes, const InjectionStep& found,
                    BusIndex bus) {
  float least = NAN, most = NAN;
  for (const float injected : flow_into(changes.places().ends_leaving(found.place), changes.window().after)) {
    least = std::fmin(least, injected);
    most = std::fmax(most, injected);
  }
  return most - least > std::abs(found.step.size) / 5 &&
         (frequency_spread_hz(history, changes.window().before, bus) > swinging_apart_hz ||
          frequency_spread_hz(history, changes.window().after, bus) > slipping_hz);
}

// A lost injection turns its own bus with it at once. A machine that only answers holds its angle, or is
// turned the other way. A bus with no angle goes by those next to its place, unless a branch of a mesh may
// have been switched in there: from outside, that looks the same.
bool shows_a_loss(const FlowChanges& changes, const InjectionStep& found, BusIndex bus) {
  constexpr double turn_least_rad = to_radians(0.05);
  const auto turn_at = [&](BusIndex one) {
    return std::copysign(1.0F, found.step.size) * changes.turn_rad(one, found.step);
  };
  // Nothing but a load can step at a bus with no machine, if all its flows are read.
  const auto is_read = [&](const grid::BranchEnd& end) { return changes.is_read(end.branch); };
  if (found.place.size() == 1 && !changes.equipment().has_generator[bus] &&
      std::ranges::all_of(changes.places().ends_leaving(found.place), is_read))
    return true;
  const auto has_in_it = [&](std::uint8_t state) {
    return std::ranges::any_of(changes.upset(), [&](const auto& one) {
      const grid::Branch& branch = changes.equipment().network.branches[one.second];
      return one.first > std::abs(found.step.size) / 2 &&
             is_mostly(changes.window().after, one.second, state) &&
             (changes.places().of(branch.from) == found.place.front() ||
              changes.places().of(branch.to) == found.place.front()) &&
             changes.is_in_a_mesh(one.second);
    });
  };
  // No flow changes by more than the loss that moves it. More means that something was switched, and the
  // loads and losses among unseen buses answer to that.
  const auto outruns_it = [&](const grid::BranchEnd& end) {
    return std::abs(changes.at(end)) > 3 * std::abs(found.step.size);
  };
  if (found.place.size() > 1 && (has_in_it(branch_flag::closed) ||  // It turns its ends too.
                                 std::ranges::any_of(changes.places().ends_leaving(found.place), outruns_it)))
    return false;
  // A machine there can answer a switching with just what a load drew.
  if (found.step.size > 0 && has_a_machine(changes.equipment(), found.place) &&
      has_in_it(branch_flag::doubted))
    return false;
  if (const float own = turn_at(bus); !std::isnan(own)) return own > turn_least_rad;
  if (has_in_it(branch_flag::doubted) || has_in_it(branch_flag::closed)) return false;
  float least = NAN, most = NAN;
  for (const grid::BranchEnd& end : changes.places().ends_leaving(found.place)) {
    least = std::fmin(least, turn_at(end.far_bus));
    most = std::fmax(most, turn_at(end.far_bus));
  }
  return least > -turn_least_rad && most > turn_least_rad;
}

// What some buses inject, less the losses of some of their branches. Old ticks have only the from ends'
// flows.
Series rough_injection(const Equipment& equipment, std::span<const BusNumber> buses, Ticks ticks) {
  std::vector<grid::BranchEnd> ends;
  for (const BusNumber number : buses) {
    const BusIndex bus = equipment.topology.find_bus(number);
    if (bus < 0) continue;
    for (const grid::BranchEnd& end : equipment.topology.ends_at(bus)) {
      if (!std::ranges::binary_search(buses, equipment.number_of(end.far_bus))) ends.push_back(end);
    }
  }
  return series_of(ticks, [&](const Tick& tick) {
    float sum = 0;
    for (const grid::BranchEnd& end : ends)
      sum += (end.end == grid::End::from ? 1.0F : -1.0F) * tick.p_from_pu[end.branch];
    return sum;
  });
}

// For how many seconds a series is most of the way from one level to another, or beyond.
double seconds_past(const Series& series, float from, float size) {
  return static_cast<double>(
             std::ranges::count_if(series, [&](float value) { return (value - from) / size > 0.7F; })) /
         tick_rate.per_second;
}

// A machine in the place that runs on hides what it takes up. Nor is it known how loads follow the voltage.
double error_of(const FlowChanges& changes, const InjectionStep& found, const Loss& loss) {
  const Equipment& equipment = changes.equipment();
  float stray_pu = 0;
  for (const float injected : flow_into(changes.places().ends_leaving(found.place), changes.window().after))
    stray_pu = std::fmax(stray_pu, std::abs(injected - found.step.before - found.step.size));
  const bool has_stopped = found.step.size < 0 && loss.share > whole_share;
  const bool has_machine = std::ranges::any_of(found.place, [&](BusIndex bus) {
    return equipment.has_generator[bus] && (bus != loss.bus || !has_stopped);
  });
  double error_pu = (has_machine ? machine_error_share : error_share) * loss.size_pu + stray_pu +
                    std::max(std::abs(loss.size_pu - std::abs(found.step.size)),
                             followers_pu(changes, found.place, loss.bus));
  // It can hide nearly all of a loss at another bus, which may then be the most that any of the buses has.
  if (!has_machine || std::ranges::all_of(found.place, [&](BusIndex bus) {
        return equipment.host_of(bus) == equipment.host_of(loss.bus);
      }))
    return error_pu;
  for (const BusIndex bus : found.place) {
    const double most_pu =
        found.step.size < 0 ? equipment.capacity_pu[bus] : equipment.network.buses[bus].load_pu.real();
    error_pu = std::max(error_pu, (1 + error_share) * most_pu - loss.size_pu);
  }
  return error_pu;
}

FlowChanges::Witnesses witnesses_of_loss(const FlowChanges& changes, const InjectionStep& found) {
  const float size_pu = std::abs(found.step.size);
  FlowChanges::Witnesses witnesses = changes.witnesses(found.place, *found.step.onset, 0.05F * size_pu);
  for (const grid::BranchEnd& end : changes.places().ends_leaving(found.place)) {
    if (!changes.has_opened(end.branch) || !(changes.at(end) / found.step.size > 0.3F)) continue;
    witnesses.any = true;
    witnesses.any_signed |= changes.window().after.back().has(end.branch, branch_flag::signed_open);
  }
  return witnesses;
}

// From outside a place, the switching of a branch in it looks like a loss, if a machine in it gives way.
bool may_hide_a_switching(const FlowChanges& changes, const std::vector<BusIndex>& place) {
  const Equipment& equipment = changes.equipment();
  return has_a_machine(equipment, place) && std::ranges::any_of(place, [&](BusIndex bus) {
           return std::ranges::any_of(equipment.topology.ends_at(bus), [&](const grid::BranchEnd& end) {
             return end.end == grid::End::from && std::isnan(changes.at(end)) &&
                    !changes.is_read(end.branch) && changes.is_in_a_mesh(end.branch);
           });
         });
}

void describe_loss(const Equipment& equipment, Event& event, bool may_be_switching) {
  event.text = fmt::format("{:.0f} MW of {} was lost {} bus {}{}.", event.mw,
                           event.kind == Kind::generation_loss ? "generation" : "load",
                           event.buses.size() > 2 ? "at or near" : "at", equipment.captions.bus(*event.bus),
                           may_be_switching ? ", or else an unseen branch near it was switched" : "");
  if (!std::isnan(event.addenda.mw_error))
    event.text += fmt::format(" That may be {:.0f} MW off.", event.addenda.mw_error);
}

// In place of what the text said of it.
void describe_frequency(Event& event) {
  if (std::isnan(event.hz)) return;
  const std::string lead =
      event.kind == Kind::generation_loss ? " The lowest frequency" : " The highest frequency";
  event.text =
      fmt::format("{}{} was {:.3f} Hz.", event.text.substr(0, event.text.find(lead)), lead, event.hz);
}

}  // namespace

void LossDetector::search(const History& history, const FlowChanges& changes, double least_mw,
                          bool may_rejoin, Bulletin& bulletin) {
  const Equipment& equipment = changes.equipment();
  const double base_mva = equipment.network.base_mva;
  const std::vector<InjectionStep> steps = injection_steps(changes, least_mw / base_mva);
  for (const InjectionStep& found : steps) {
    if (found.step.onset->index > changes.window().middle || may_be_unmetered_switching(changes, found))
      continue;
    const Instant began = found.step.onset->first;
    const Kind kind = found.step.size < 0 ? Kind::generation_loss : Kind::load_loss;
    const std::vector<BusNumber> buses = equipment.numbers_of(found.place);
    // The other machines take up a loss at once, each by a smaller step the other way. But one that feeds a
    // load alone also stops making up for that one's losses in the lines.
    const float answer_share_max = has_a_machine(equipment, found.place) ? 1 : 1.2F;
    const bool is_answer = std::ranges::any_of(steps, [&](const InjectionStep& other) {
      return other.step.size / found.step.size < -answer_share_max &&
             abs(other.step.onset->first - began) < same_instant;
    });
    const bool is_told = std::ranges::any_of(open_, [&](const Watched& one) {
      const Event& told = one.event;
      return abs(told.began - began) < same_instant &&
             (told.kind == kind ? std::ranges::find_first_of(buses, told.buses) != buses.end()
                                : told.mw > std::abs(found.step.size) * base_mva);
    });
    const bool is_explained = std::ranges::any_of(explained_, [&](const auto& one) {
      return abs(one.first - began) < same_instant &&
             std::ranges::find_first_of(buses, one.second) != buses.end();
    });
    if (is_answer || is_told || is_explained) continue;
    const std::optional<Loss> loss = locate_loss(changes, found, may_rejoin);
    const FlowChanges::Witnesses witnesses = witnesses_of_loss(changes, found);
    if (!loss || !witnesses.any || is_losing_step(history, changes, found, loss->bus) ||
        !shows_a_loss(changes, found, loss->bus))
      continue;
    const BusIndex host = equipment.host_of(loss->bus);
    const double mw = loss->size_pu * base_mva;
    Event event{
        .kind = kind,
        .began = began,
        .severity = mw >= alarming_loss_mw ? Severity::alarm : Severity::warning,
        .evidence = weigh_evidence(witnesses.any_signed, equipment, changes.window().after, {loss->bus}),
        .bus = equipment.number_of(host),
        .branch = host != loss->bus ? equipment.name_of(equipment.topology.ends_at(loss->bus)[0].branch) : "",
        .mw = mw,
        .buses = buses,
        .addenda = {.mw_error = error_of(changes, found, *loss) * base_mva},
        .caveats = {.began_earliest = gap_between(found.step.onset[-1], *found.step.onset)}};
    describe_loss(equipment, event, may_hide_a_switching(changes, found.place));
    // A large oscillation can have edges as sharp as a loss's. So a step back to a recent level has to last.
    const float before_pu = median(rough_injection(equipment, buses, changes.window().before));
    const Ticks earlier = history.aged(recurs_within_ticks, 2 * StepWindow::middle_age);
    if (seconds_past(rough_injection(equipment, buses, earlier), before_pu, found.step.size) <= 1)
      bulletin.tell(event);
    open_.push_back({std::move(event), before_pu, found.step.size});
  }
}

void LossDetector::follow_frequency(const History& history, Bulletin& bulletin) {
  const Equipment& equipment = history.equipment();
  const Instant now = history.newest().first;
  std::erase_if(explained_, [&](const auto& one) { return now - one.first > nadir_within; });
  for (auto& [event, before_pu, size_pu] : open_) {
    Series offsets_hz;
    if (const BusIndex place = equipment.topology.find_bus(*event.bus); place >= 0) {
      for (const BusIndex bus : equipment.around({place}, 6))
        offsets_hz.push_back(
            static_cast<float>(frequency_hz(history, history.aged(8), bus) - equipment.network.nominal_hz));
    }
    const double hz = equipment.network.nominal_hz + median(offsets_hz);
    if (now - event.began < nadir_within + 1s)
      event.hz = event.kind == Kind::generation_loss ? std::fmin(event.hz, hz) : std::fmax(event.hz, hz);
    if (event.id.empty()) {
      const Slot age = history.newest().index - tick_of(event.began);
      if (age < held_ticks) continue;
      const Series since = rough_injection(equipment, event.buses, history.aged(age));
      if (seconds_past(since, before_pu + size_pu, -size_pu) > 0.3 ||
          2 * seconds_past(since, before_pu, size_pu) * tick_rate.per_second < held_ticks) {
        event.ended = now;
        continue;
      }
    }
    if (now - event.began >= nadir_within) event.ended = std::min(now, event.began + nadir_within + 1s);
    if (!event.ended && now - event.updated < 1s) continue;
    const std::string told = event.text;
    describe_frequency(event);
    if (event.ended || event.id.empty() || event.text != told) bulletin.tell(event);
  }
  std::erase_if(open_, [](const Watched& one) { return one.event.ended.has_value(); });
}

bool LossDetector::holds_back(Instant began) const {
  return std::ranges::any_of(open_, [&](const Watched& one) {
    return one.event.id.empty() && abs(one.event.began - began) < same_instant;
  });
}

bool LossDetector::has_found(Instant began, std::span<const BusNumber> among) const {
  return std::ranges::any_of(open_, [&](const Watched& one) {
    return abs(one.event.began - began) < same_instant &&
           std::ranges::find_first_of(among, one.event.buses) != among.end();
  });
}

}  // namespace meridian::analytics
