#include "analytics/disturbances.hpp"

#include "analytics/wiring.hpp"

namespace meridian::analytics {
namespace {

constexpr Duration shown_within = 2500ms;  // A switching. The tick before the step must still be whole.
constexpr Duration named_within = 1min;
constexpr Duration steps_join_within = 10s;
constexpr std::size_t meters_tried_max = 50;
// A flow that is read still moves by so much when the readings around it come and go.
constexpr float unrest_share = 0.05F;

// Whether the estimates show that something was opened or closed between these ticks, which could make such a
// step.
bool shows_switching(const Equipment& equipment, const Tick& before, const Tick& after, float step_pu) {
  for (BranchIndex index = 0; index < equipment.branch_count(); ++index) {
    const auto differs_in = [&](std::uint8_t flag) {
      return before.has(index, flag) != after.has(index, flag);
    };
    if (differs_in(branch_flag::moved) ||
        (differs_in(branch_flag::open) &&
         !(std::abs(before.p_from_pu[index] - after.p_from_pu[index]) < step_pu / 4)))
      return true;
  }
  if (!std::ranges::equal(before.bus_flags, after.bus_flags,
                          [](int one, int other) { return ((one ^ other) & bus_flag::split) == 0; }) &&
      !before.bus_flags.empty())
    return true;
  return std::ranges::any_of(equipment.couplers, [&](const auto& ends) {
    const auto is_apart_in = [&](const Tick& tick) {
      return std::abs(std::polar(1.0F, tick.angle_rad[ends.first] - tick.angle_rad[ends.second]) *
                          tick.vm_pu[ends.first] -
                      tick.vm_pu[ends.second]) >= one_voltage_within_pu;
    };
    return is_apart_in(before) != is_apart_in(after);
  });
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
  changed.resize(std::min(changed.size(), meters_tried_max));
  std::vector<std::pair<BranchIndex, Step>> steps;
  for (const auto& entry : changed) {
    const BranchIndex index = entry.second;
    const Series flows = series_of(window.all, [&](const Tick& tick) {
      return tick.has(index, branch_flag::unread) ? NAN : tick.p_from_pu[index];
    });
    std::optional<Step> step = find_step(window, flows);
    if (!step) step = find_jolt(window, flows);
    if (step && step->onset->index <= window.middle && step->onset->first - last_step_ >= same_instant &&
        std::abs(step->size) >= std::max<double>(least_pu, unrest_share * std::abs(step->before)))
      steps.emplace_back(index, *step);
  }
  if (steps.empty()) return;
  const auto [largest, step] =
      std::ranges::max(steps, {}, [](const auto& one) { return std::abs(one.second.size); });
  std::set<BusIndex> ends;
  for (const auto& [index, other] : steps)
    ends.insert({equipment.network.branches[index].from, equipment.network.branches[index].to});
  const std::vector<BusIndex> buses(ends.begin(), ends.end());
  const bool is_confirmed = changes.witnesses(buses, *step.onset, static_cast<float>(least_pu)).any_signed;
  last_step_ = step.onset->first;
  Event& event =
      waiting_.emplace_back(Event{.kind = Kind::disturbance,
                                  .began = last_step_,
                                  .evidence = weigh_evidence(is_confirmed, equipment, window.after, buses),
                                  .branch = equipment.name_of(largest),
                                  .mw = std::abs(step.size) * equipment.network.base_mva,
                                  .buses = equipment.numbers_of(buses)});
  event.text =
      fmt::format("The flow on branch {} stepped by {:.0f} MW{}. The readings don't show why.", event.branch,
                  event.mw, steps.size() > 1 ? fmt::format(", and {} more by less", steps.size() - 1) : "");
}

void DisturbanceDetector::tell_unnamed(const History& history,
                                       const std::function<bool(Instant)>& may_get_a_name,
                                       Bulletin& bulletin) {
  const Equipment& equipment = history.equipment();
  const Tick& now = history.newest();
  std::erase_if(waiting_, [&](const Event& step) {
    if (now.first - step.began < shown_within) return false;
    const Ticks before =
        history.aged(History::ticks_max, now.index - tick_of(step.began) + StepWindow::half_gap_ticks);
    if (before.empty() || !shows_switching(equipment, before.back(), now,
                                           static_cast<float>(step.mw / equipment.network.base_mva)))
      unswitched_.push_back(step);
    return true;
  });
  std::erase_if(unswitched_, [&](const Event& step) {
    if (std::ranges::any_of(named_, [&](Instant time) { return abs(time - step.began) < same_instant; }))
      return true;
    if (may_get_a_name(step.began) && now.first - step.began < named_within) return false;
    tell(step, bulletin);
    return true;
  });
  std::erase_if(named_, [&](Instant time) { return now.first - time > named_within; });
  std::erase_if(told_, [&](Told& one) {
    if (now.first - one.last_step < steps_join_within) return false;
    one.event.ended = one.last_step;
    bulletin.tell(one.event);
    return true;
  });
}

// Steps that follow each other at one place share an event, so that no furnace or forger floods the logbook.
void DisturbanceDetector::tell(Event step, Bulletin& bulletin) {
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
                  ++known->steps, event.mw, event.branch);
  bulletin.tell(event);
}

}  // namespace meridian::analytics
