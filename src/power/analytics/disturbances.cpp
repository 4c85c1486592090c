#include "analytics/disturbances.hpp"

#include <ranges>
#include <set>

#include "analytics/transfers.hpp"
#include "analytics/wiring.hpp"

namespace meridian::analytics {
namespace {

using Cause = DisturbanceDetector::Cause;

constexpr Duration shown_within = 2500ms;  // A switching. The tick before the step must still be whole.
constexpr Duration named_within = 1min;
constexpr Duration lapse_max = 20s;  // The history must still reach back before it.
constexpr std::size_t level_ticks = 5;
constexpr Duration steps_join_within = 10s;
constexpr std::size_t meters_tried_max = 100;  // In a tick. Those that have stepped make room in the next.
// A flow that is read still moves by so much when the readings around it come and go.
constexpr float unrest_share = 0.05F;

Series read_flows(Ticks ticks, BranchIndex index) {
  return series_of(ticks, [&](const Tick& tick) {
    return tick.has(index, branch_flag::unread) ? NAN : tick.p_from_pu[index];
  });
}

// What the estimates show to have been opened or closed since just before that time.
std::vector<Cause> switchings_since(const History& history, Instant time) {
  const Equipment& equipment = history.equipment();
  const Tick& after = history.newest();
  const Ticks earlier =
      history.aged(History::ticks_max, after.index - tick_of(time) + StepWindow::half_gap_ticks);
  if (earlier.empty()) return {};
  const Tick& before = earlier.back();
  std::vector<Cause> causes;
  const auto note = [&](BusIndex one, BusIndex other, double mw = no_value) {
    causes.push_back({time, equipment.numbers_of(std::array{one, other}), mw, after.first});
  };
  // An estimate that lacks some stations can call a branch open, which is then no trip and tells nobody.
  const auto stays_open = [&](BranchIndex index) {
    return is_mostly(history.aged(3), index, branch_flag::open);
  };
  for (BranchIndex index = 0; index < equipment.branch_count(); ++index) {
    const auto differs_in = [&](std::uint8_t flag) {
      return before.has(index, flag) != after.has(index, flag);
    };
    const grid::Branch& branch = equipment.network.branches[index];
    if (differs_in(branch_flag::moved)) {
      note(branch.from, branch.to);
    } else if (differs_in(branch_flag::open) && (before.has(index, branch_flag::open) || stays_open(index))) {
      note(branch.from, branch.to,
           std::abs(before.p_from_pu[index] - after.p_from_pu[index]) * equipment.network.base_mva);
    }
  }
  for (BusIndex bus = 0; bus < std::ssize(before.bus_flags); ++bus) {
    if (((before.bus_flags[bus] ^ after.bus_flags[bus]) & bus_flag::split) != 0) note(bus, bus);
  }
  for (const auto& ends : equipment.couplers) {
    const auto is_apart_in = [&](const Tick& tick) {
      return std::abs(std::polar(1.0F, tick.angle_rad[ends.first] - tick.angle_rad[ends.second]) *
                          tick.vm_pu[ends.first] -
                      tick.vm_pu[ends.second]) >= one_voltage_within_pu;
    };
    if (is_apart_in(before) != is_apart_in(after)) note(ends.first, ends.second);
  }
  return causes;
}

// By row: how far a quantity moved at that time, at once or within a second, whichever is more. Machines
// swing in between. If the history no longer reaches back so far, nothing is known to have changed.
Column changes_at(const History& history, Instant time, Column Tick::* column) {
  const Slot age = history.newest().index - tick_of(time);
  const Ticks before = history.aged(age + StepWindow::side_ticks, age + StepWindow::half_gap_ticks);
  Column changes_pu((history.newest().*column).size());
  if (before.empty()) return changes_pu;
  const Column before_pu = mean_of(before, column);
  for (const Ticks after :
       {history.aged(age - 1, age - 4), history.aged(age - 5, age - StepWindow::middle_age)}) {
    if (after.empty()) continue;
    const Column after_pu = mean_of(after, column);
    for (std::size_t row = 0; row < changes_pu.size(); ++row) {
      const float change_pu = std::abs(after_pu[row] - before_pu[row]);
      changes_pu[row] = std::isnan(change_pu) ? INFINITY : std::max(changes_pu[row], change_pu);
    }
  }
  return changes_pu;
}

// These buses, and those whose voltage moved along with theirs. The loads there follow it.
std::vector<BusIndex> with_sagged(const Equipment& equipment, const Column& sags_pu,
                                  std::vector<BusIndex> buses) {
  constexpr float felt_pu = 0.01F;
  std::set<BusIndex> seen(buses.begin(), buses.end());
  for (std::size_t next = 0; next < buses.size(); ++next) {
    for (const grid::BranchEnd& end : equipment.topology.ends_at(buses[next])) {
      const float sag_pu = sags_pu[end.far_bus];
      if (std::isfinite(sag_pu) && sag_pu > felt_pu && seen.insert(end.far_bus).second)
        buses.push_back(end.far_bus);
    }
  }
  return buses;
}

}  // namespace

void DisturbanceDetector::search(const FlowChanges& changes, double least_mw) {
  const Equipment& equipment = changes.equipment();
  const StepWindow& window = changes.window();
  const double least_pu = least_mw / equipment.network.base_mva;
  FlowChanges::Flows changed;
  for (BranchIndex index = 0; index < equipment.branch_count(); ++index) {
    const float change = std::abs(changes.at({index}));
    if (change > least_pu / 2 && changes.is_read(index)) changed.emplace_back(change, index);
  }
  std::ranges::sort(changed, std::greater());
  std::set<std::string> known;  // Their steps are still in the window.
  for (const Waiting& waiting : waiting_) {
    for (const MeterStep& step : waiting.steps) {
      if (step.time >= window.before.front().first) known.insert(step.branch);
    }
  }
  changed.resize(std::min(changed.size(), meters_tried_max + known.size()));
  for (const auto& entry : changed) {
    const BranchIndex index = entry.second;
    const Series flows = read_flows(window.all, index);
    std::optional<Step> step = find_change_of_level(window, flows);
    if (!step) step = find_jolt(window, flows);
    if (!step || step->onset->index > window.middle ||
        std::abs(step->size) < std::max<double>(least_pu, unrest_share * std::abs(step->before)) ||
        known.contains(equipment.name_of(index)) || is_of_a_swing(window, flows, *step))
      continue;
    MeterStep found =
        step_on(index, changes, *step->onset, std::abs(step->size) * equipment.network.base_mva, least_mw);
    if (!step->is_sudden()) {
      found.earliest = step->onset[-1].first;
      found.time = step->seen->first;
    }
    add(std::move(found));
  }
  note_lapses(changes, least_mw);
}

// The machines swing after any step, and with a few ticks missing, a later half cycle has two levels as well.
// But the flow has then been at the new level already, since that earlier step.
bool DisturbanceDetector::is_of_a_swing(const StepWindow& window, const Series& flows,
                                        const Step& step) const {
  constexpr Duration swings_for = 2s;
  const auto is_shortly_before = [&](Instant time) {
    return time < step.onset->first && time > step.onset->first - swings_for;
  };
  const auto is_at_new_level = [&](float flow) { return (flow - step.before) / step.size > 0.5F; };
  const auto ticks_before = std::min(std::ssize(window.before), step.onset - window.all.data());
  return std::any_of(flows.begin(), flows.begin() + ticks_before, is_at_new_level) &&
         (std::ranges::any_of(waiting_, is_shortly_before, &Waiting::began) ||
          std::ranges::any_of(causes_, is_shortly_before, &Cause::time));
}

DisturbanceDetector::MeterStep DisturbanceDetector::step_on(BranchIndex index, const FlowChanges& changes,
                                                            const Tick& onset, double mw, double least_mw) {
  const Equipment& equipment = changes.equipment();
  const grid::Branch& branch = equipment.network.branches[index];
  const bool is_confirmed = changes
                                .witnesses({branch.from, branch.to}, onset,
                                           static_cast<float>(least_mw / equipment.network.base_mva))
                                .any_signed;
  return {onset.first,
          unseen_since({changes.window().all.data(), &onset + 1}, index),
          equipment.name_of(index),
          equipment.number_of(branch.from),
          equipment.number_of(branch.to),
          mw,
          weigh_evidence(is_confirmed, equipment, changes.window().after, {branch.from, branch.to})};
}

void DisturbanceDetector::add(MeterStep step) {
  auto waiting = std::ranges::find_if(
      waiting_, [&](const Waiting& one) { return abs(one.began - step.time) < same_instant; });
  if (waiting == waiting_.end()) waiting = waiting_.insert(waiting, {step.time});
  if (std::ranges::count(waiting->steps, step.branch, &MeterStep::branch) > 0) return;
  waiting->steps.push_back(std::move(step));
  waiting->judged = {};
}

void DisturbanceDetector::note_lapses(const FlowChanges& changes, double least_mw) {
  const Equipment& equipment = changes.equipment();
  const StepWindow& window = changes.window();
  const Tick& middle = *std::ranges::lower_bound(window.all, window.middle, {}, &Tick::index);
  for (BranchIndex index = 0; index < equipment.branch_count(); ++index) {
    if (!middle.has(index, branch_flag::doubted)) continue;
    const Tick* onset = &middle;  // After skipped estimates, the window has moved on by several ticks.
    while (onset != window.all.data() && onset[-1].has(index, branch_flag::doubted)) --onset;
    if (onset == window.all.data() || onset[-1].state_of(index) != branch_flag::closed) continue;
    Series flows = read_flows(window.before, index);
    std::erase_if(flows, [](float flow) { return std::isnan(flow); });
    if (2 * flows.size() < window.before.size()) continue;
    const auto [least, most] = std::ranges::minmax(flows);
    const double base_mva = equipment.network.base_mva, before_mw = median(flows) * base_mva;
    lapses_.try_emplace(
        equipment.name_of(index),
        Lapse{step_on(index, changes, *onset, std::abs(before_mw), least_mw), before_mw,
              std::max({least_mw, unrest_share * std::abs(before_mw), 3 * (most - least) * base_mva})});
  }
}

// A flow that comes back shows its step. If the doubt lasts, while its meter is heard and one end has no
// value, it reads no flow: the branch has opened, or all beyond it has been switched off.
void DisturbanceDetector::follow_lapses(const History& history) {
  const Equipment& equipment = history.equipment();
  const Tick& now = history.newest();
  for (auto& [name, lapse] : std::exchange(lapses_, {})) {
    MeterStep& step = lapse.step;
    const std::optional<grid::BranchEnd> end = equipment.find_end(step.from, name);
    if (!end || now.has(end->branch, branch_flag::open) || now.first - step.time > lapse_max) continue;
    note_switchings(history, step.time);
    const grid::Branch& branch = equipment.network.branches[end->branch];
    Series flows = read_flows(history.aged(now.index - tick_of(step.time) - 1), end->branch);
    std::erase_if(flows, [](float flow) { return std::isnan(flow); });
    const bool is_heard = std::ranges::any_of(now.doubted_though_heard, [&](grid::ChannelIndex channel) {
      return equipment.model->channels[channel].branch == end->branch;
    });
    if (flows.size() >= level_ticks) {
      flows.resize(level_ticks);
      step.mw = std::abs(median(flows) * equipment.network.base_mva - lapse.before_mw);
    } else if (!is_heard || now.first - step.time < passing_doubt_max) {
      lapses_.emplace(name, std::move(lapse));
      continue;
    } else if (!now.is_dark(branch.from) && !now.is_dark(branch.to)) {
      continue;
    }
    if (step.mw >= lapse.least_mw) add(std::move(step));
  }
}

// Once for each instant, as soon as the estimates can be expected to show them.
void DisturbanceDetector::note_switchings(const History& history, Instant time) {
  if (history.newest().first - time < shown_within ||
      std::ranges::any_of(
          causes_,
          [&](const Cause& one) { return one.buses.empty() && abs(one.time - time) < same_instant; }))
    return;
  causes_.push_back({time});  // It marks that they have been looked for.
  std::ranges::move(switchings_since(history, time), std::back_inserter(causes_));
}

// Whatever is switched moves a flow only by way of the flows between the two. So a cause accounts for a step
// if the flows have changed enough to carry half of that step to it.
void DisturbanceDetector::judge(const History& history, Waiting& waiting) {
  const Equipment& equipment = history.equipment();
  note_switchings(history, waiting.began);
  const Instant judged = std::exchange(waiting.judged, history.newest().first);
  std::map<Instant, std::pair<Column, Column>> changes;  // Of flows and of voltages.
  const auto rows_of = [&](std::span<const BusNumber> numbers) {
    std::vector<BusIndex> rows;
    for (const BusNumber number : numbers) {
      if (const BusIndex row = equipment.topology.find_bus(number); row >= 0) rows.push_back(row);
    }
    return rows;
  };
  const auto in_pu = [&](double mw) { return static_cast<float>(mw / equipment.network.base_mva); };
  std::erase_if(waiting.steps, [&](const MeterStep& step) {
    const auto is_of_its_time = [&](const Cause& cause) {
      return cause.time > step.earliest.value_or(step.time) - same_instant &&
             cause.time < step.time + same_instant;
    };
    if (std::ranges::none_of(causes_,
                             [&](const Cause& one) { return is_of_its_time(one) && one.noted > judged; }))
      return false;
    if (!changes.contains(step.time))
      changes[step.time] = {changes_at(history, step.time, &Tick::p_from_pu),
                            changes_at(history, step.time, &Tick::vm_pu)};
    const auto& [flows_pu, sags_pu] = changes[step.time];
    std::map<BusIndex, float> wanted_pu;
    std::vector<BusIndex> unbounded;
    for (const Cause& cause : causes_ | std::views::filter(is_of_its_time)) {
      for (const BusIndex bus : rows_of(cause.buses)) {
        if (std::isnan(cause.mw)) {
          unbounded.push_back(bus);
        } else {
          wanted_pu[bus] += in_pu(cause.mw);
        }
      }
    }
    for (const BusIndex bus : with_sagged(equipment, sags_pu, std::move(unbounded)))
      wanted_pu[bus] = INFINITY;
    return could_transfer(equipment, flows_pu, rows_of(std::array{step.from, step.to}), std::move(wanted_pu),
                          in_pu(step.mw) / 2);
  });
}

Event DisturbanceDetector::event_of(const grid::Captions& captions, const Waiting& waiting) {
  const MeterStep largest = std::ranges::max(waiting.steps, {}, &MeterStep::mw);
  Event event{.kind = Kind::disturbance,
              .began = largest.time,
              .evidence = largest.evidence,
              .branch = largest.branch,
              .mw = largest.mw,
              .caveats = {.began_earliest = largest.earliest}};
  std::set<BusNumber> ends;
  for (const MeterStep& step : waiting.steps) {
    ends.insert({step.from, step.to});
    if (step.evidence == Evidence::confirmed || event.evidence == Evidence::unconfirmed)
      event.evidence = step.evidence;
  }
  event.buses.assign(ends.begin(), ends.end());
  const std::size_t more = waiting.steps.size() - 1;
  event.text = fmt::format("The flow on branch {} stepped by {:.0f} MW{}. The readings don't show why.",
                           captions.branch(event.branch), event.mw,
                           more > 0 ? fmt::format(", and {} more by less", more) : "");
  return event;
}

void DisturbanceDetector::tell_unnamed(const History& history,
                                       const std::function<bool(Instant)>& may_get_a_name,
                                       Bulletin& bulletin) {
  const Tick& now = history.newest();
  follow_lapses(history);
  for (Waiting& waiting : waiting_) {
    if (now.first - waiting.began < shown_within) continue;
    judge(history, waiting);
    if (waiting.steps.empty() || (may_get_a_name(waiting.began) && now.first - waiting.began < named_within))
      continue;
    const grid::Captions& captions = history.equipment().captions;
    tell(captions, event_of(captions, waiting), bulletin);
    waiting.steps.clear();
  }
  std::erase_if(waiting_, [](const Waiting& one) { return one.steps.empty(); });
  std::erase_if(causes_, [&](const Cause& cause) { return now.first - cause.time > named_within; });
  std::erase_if(told_, [&](Told& one) {
    if (now.first - one.last_step < steps_join_within) return false;
    one.event.ended = one.last_step;
    bulletin.tell(one.event);
    return true;
  });
}

// Steps that follow each other at one place share an event, so that no furnace or forger floods the logbook.
void DisturbanceDetector::tell(const grid::Captions& captions, Event step, Bulletin& bulletin) {
  const auto known = std::ranges::find_if(told_, [&](const Told& one) {
    return std::ranges::find_first_of(one.event.buses, step.buses) != one.event.buses.end();
  });
  if (known == told_.end()) {
    const Instant began = step.began;
    return bulletin.tell(told_.emplace_back(Told{std::move(step), began}).event);
  }
  Event& event = known->event;
  known->last_step = std::max(known->last_step, step.began);
  std::vector<BusNumber> buses;
  std::ranges::set_union(event.buses, step.buses, std::back_inserter(buses));
  event.buses = std::move(buses);
  if (step.mw > event.mw) std::tie(event.mw, event.branch) = std::tie(step.mw, step.branch);
  if (event.evidence != Evidence::confirmed) event.evidence = step.evidence;
  event.text =
      fmt::format("Flows stepped {} times, at most by {:.0f} MW on branch {}. The readings don't show why.",
                  ++known->steps, event.mw, captions.branch(event.branch));
  bulletin.tell(event);
}

}  // namespace meridian::analytics
