#include "analytics/blind_spots.hpp"

#include <fmt/ranges.h>

#include "analytics/step.hpp"

namespace meridian::analytics {
namespace {

// Values a second. They lie between the rates that stations have, which are 5 and 10 at the least.
constexpr double frequency_needs = 4.5, steps_need = 8.5;

// How a bus's values come in two seconds.
struct Rhythm {
  double share = 1;  // Of the ticks that have one, in the better second.
  bool is_slow = false;
  bool has_gap = false;  // It was dark for long enough to hide a step.
};

// A bus that goes dark once isn't slow, though it is awaited up to the top of the second.
Rhythm rhythm_of(Ticks first, Ticks last, BusIndex bus) {
  int returns = 0;
  bool was_seen = true, is_always_awaited = true;
  double share = 0;
  Slot seen_at = first.front().index - 1, gap_longest = 0;
  for (const Ticks second : {first, last}) {
    int seen = 0;
    for (const Tick& tick : second) {
      const bool is_seen = !tick.is_dark(bus);
      returns += is_seen && !was_seen ? 1 : 0;
      seen += is_seen ? 1 : 0;
      is_always_awaited &= is_seen || tick.awaits_bus(bus);
      was_seen = is_seen;
      if (is_seen) seen_at = tick.index;
      gap_longest = std::max(gap_longest, tick.index - seen_at);
    }
    share = std::max(share, seen / static_cast<double>(second.size()));
  }
  const bool is_slow = returns >= 2 && share < (is_always_awaited ? 1 : 0.5);
  return {is_slow || share == 0 ? share : 1, is_slow, gap_longest >= 2 * StepWindow::half_gap_ticks};
}

}  // namespace

BlindSpot dark_spot(std::vector<BusNumber> buses) {
  BlindSpot spot{.buses = std::move(buses)};
  for (int kind = 0; kind < kind_count; ++kind) spot.kinds.push_back(static_cast<Kind>(kind));
  return spot;
}

std::vector<BlindSpot> find_blind_spots(const History& history) {
  using enum Kind;
  const Equipment& equipment = history.equipment();
  const Slot second = tick_rate.per_second;
  const Ticks last = history.aged(second - 1), first = history.aged(2 * second - 1, second);
  if (first.empty()) return {};
  std::map<std::vector<Kind>, std::vector<BusIndex>> blind;
  const std::vector<Kind> all_kinds = dark_spot({}).kinds;
  for (BusIndex bus = 0; bus < equipment.bus_count(); ++bus) {
    if (equipment.network.buses[bus].is_star()) continue;
    const auto [share, is_slow, has_gap] = rhythm_of(first, last, bus);
    if (has_gap && !is_slow) blind[all_kinds].push_back(bus);
    if (share == 0) continue;
    const double rate = history.ticks_per_second() * share;
    std::vector<Kind> kinds;
    if (rate < steps_need) kinds = {generation_loss, load_loss, fault, oscillation, disturbance};
    if (is_slow || !history.follows_angles()) kinds.push_back(island);
    if (is_slow && rate < frequency_needs) kinds.push_back(limit);
    if (!kinds.empty()) blind[kinds].push_back(bus);
  }
  std::vector<BlindSpot> spots;
  spots.reserve(blind.size());
  for (const auto& [kinds, buses] : blind) spots.push_back({kinds, equipment.numbers_of(buses)});
  return spots;
}

void widen(std::vector<BlindSpot>& spots, std::span<const BlindSpot> more) {
  for (const BlindSpot& spot : more) {
    auto same = std::ranges::lower_bound(spots, spot.kinds, {}, &BlindSpot::kinds);
    if (same == spots.end() || same->kinds != spot.kinds) same = spots.insert(same, {spot.kinds});
    std::vector<BusNumber> all;
    std::ranges::set_union(same->buses, spot.buses, std::back_inserter(all));
    same->buses = std::move(all);
  }
}

std::string describe(const BlindSpot& spot, const grid::Network& network) {
  constexpr std::size_t named_max = 8;
  std::vector<std::string_view> names;
  names.reserve(spot.kinds.size());
  for (const Kind kind : spot.kinds)
    names.push_back(kind == Kind::limit    ? "limit of frequency"
                    : kind == Kind::island ? "island with an unmetered border"
                                           : to_string(kind));
  const std::span buses(spot.buses);
  const grid::Captions captions(network);
  std::vector<std::string> named;
  for (const BusNumber bus : buses.first(std::min(buses.size(), named_max)))
    named.push_back(captions.bus(bus));
  const std::string place =
      fmt::format("{} {}{}", buses.size() == 1 ? "bus" : "buses", fmt::join(named, ", "),
                  buses.size() > named_max ? fmt::format(" and {} more", buses.size() - named_max) : "");
  if (spot.is_dark())
    return fmt::format(
        "For some or all of the time, no value was known at {}, so any event could hide there.", place);
  return fmt::format("Readings come too seldom at {} to show these: {}.", place, fmt::join(names, ", "));
}

}  // namespace meridian::analytics
