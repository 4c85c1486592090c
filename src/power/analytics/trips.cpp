#include "analytics/trips.hpp"

namespace meridian::analytics {
namespace {

constexpr Slot open_ticks_least = 4;
constexpr float carrying_pu = 0.05F;  // A signed meter on an idle line reads the same, open or closed.
constexpr float loaded_pu = 0.3F;

bool is_always(Ticks ticks, BranchIndex branch, std::uint8_t state) {
  return std::ranges::all_of(ticks, [&](const Tick& tick) { return tick.state_of(branch) == state; });
}

bool is_trip_over(const History& history, const Event& event) {
  const Equipment& equipment = history.equipment();
  const BusIndex bus = equipment.topology.find_bus(*event.bus);
  if (bus < 0) return true;
  for (const grid::BranchEnd& end : equipment.topology.ends_at(bus)) {
    if (equipment.name_of(end.branch) != event.branch) continue;
    return !equipment.network.branches[end.branch].in_service ||
           (is_always(history.aged(tick_rate.per_second), end.branch, branch_flag::closed) &&
            !std::isnan(history.newest().p_pu(end)));
  }
  return true;
}

}  // namespace

void TripDetector::on_tick(const History& history, Bulletin& bulletin) {
  const Equipment& equipment = history.equipment();
  const Tick& newest = history.newest();
  for (auto& [name, event] : open_) {
    if (!is_trip_over(history, event)) continue;
    event.ended = newest.first;
    bulletin.tell(event);
  }
  std::erase_if(open_, [](const auto& entry) { return entry.second.ended.has_value(); });

  const Ticks since = history.aged(open_ticks_least - 1);
  const Ticks earlier = history.aged(History::whole_ticks_max - 1, open_ticks_least);
  for (BranchIndex index = 0; !earlier.empty() && index < equipment.branch_count(); ++index) {
    if (!is_always(since, index, branch_flag::open) || earlier.back().state_of(index) == branch_flag::open)
      continue;
    const grid::Branch& branch = equipment.network.branches[index];
    const auto last_closed = std::find_if(earlier.rbegin(), earlier.rend(), [&](const Tick& tick) {
      return tick.state_of(index) == branch_flag::closed;
    });
    const std::string name = equipment.name_of(index);
    if (!branch.in_service || last_closed == earlier.rend() || open_.contains(name)) continue;
    const float carried = std::abs(median(series_of(
        {earlier.begin(), last_closed.base()}, [&](const Tick& tick) { return tick.p_from_pu[index]; })));
    const bool is_confirmed = newest.has(index, branch_flag::signed_open) && carried > carrying_pu;
    tell(equipment, index,
         {.began = last_closed.base()->first,
          .evidence = weigh_evidence(is_confirmed, equipment, since, {branch.from, branch.to}),
          .mw = carried * equipment.network.base_mva,
          .buses = equipment.numbers_of(std::array{branch.from, branch.to})},
         "opened", bulletin);
  }
}

void TripDetector::search_unseen(const FlowChanges& changes, Bulletin& bulletin) {
  const Equipment& equipment = changes.equipment();
  const StepWindow& window = changes.window();
  std::vector<std::pair<float, BranchIndex>> doubted;
  for (BranchIndex index = 0; index < equipment.branch_count(); ++index) {
    if (!is_always(window.after, index, branch_flag::doubted) ||
        !is_always(window.before, index, branch_flag::closed))
      continue;
    const float carried =
        std::abs(median(series_of(window.before, [&](const Tick& tick) { return tick.p_from_pu[index]; })));
    if (carried > loaded_pu) doubted.emplace_back(carried, index);
  }
  std::ranges::sort(doubted, std::greater());
  for (const auto& entry : doubted) {
    const auto [carried, index] = entry;
    const BusIndex place = changes.places().of(equipment.network.branches[index].from);
    const Tick& onset = *std::ranges::find_if(
        window.all, [&](const Tick& tick) { return tick.state_of(entry.second) != branch_flag::closed; });
    // If what the place injects has changed as much, a plant or a load was lost.
    if (onset.index > window.middle || std::abs(changes.of_place(place)) > carried / 2) continue;
    const std::vector<BusIndex> buses = changes.places().buses_of(place);
    const std::vector<BusNumber> near = equipment.numbers_of(equipment.around(buses, 2));
    const bool is_explained = std::ranges::any_of(open_, [&](const auto& told) {
      return abs(told.second.began - onset.first) < 1s &&
             std::ranges::find_first_of(near, told.second.buses) != near.end();
    });
    if (is_explained || open_.contains(equipment.name_of(index))) continue;
    const FlowChanges::Witnesses witnesses = changes.witnesses(buses, onset, carried / 4);
    const bool is_near_a_loss = std::ranges::any_of(equipment.around(buses, 2), [&](BusIndex bus) {
      return std::abs(changes.of_place(bus)) > entry.first / 2;
    });
    if (!witnesses.any || is_near_a_loss) continue;
    tell(equipment, index,
         {.began = onset.first,
          .evidence = weigh_evidence(witnesses.any_signed, equipment, window.after, buses),
          .mw = carried * equipment.network.base_mva,
          .buses = equipment.numbers_of(buses)},
         "or a branch near it opened", bulletin);
  }
}

void TripDetector::tell(const Equipment& equipment, BranchIndex index, Event event, std::string_view verb,
                        Bulletin& bulletin) {
  const grid::Branch& branch = equipment.network.branches[index];
  event.kind = Kind::line_trip;
  event.bus = equipment.number_of(branch.from);
  event.branch = equipment.name_of(index);
  event.text = fmt::format("{} {} {}.", branch.transformer ? "Transformer" : "Line", event.branch, verb);
  if (!std::isnan(event.mw)) event.text += fmt::format(" It carried {:.0f} MW.", event.mw);
  bulletin.tell(event);
  open_[event.branch] = event;
}

void TripDetector::adopt(const Event& event) {
  std::erase_if(open_, [&](const auto& own) { return is_same(own.second, event); });
  if (!event.ended) open_[event.branch] = event;
}

}  // namespace meridian::analytics
