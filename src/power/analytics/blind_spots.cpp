#include "analytics/blind_spots.hpp"

#include <fmt/ranges.h>

namespace meridian::analytics {
namespace {

// Values a second. They lie between the rates that stations have, which are 5 and 10 at the least.
constexpr double frequency_needs = 4.5, steps_need = 8.5;

// The share of these ticks that didn't await a slow station's frame for the bus.
double share_heard(Ticks ticks, BusIndex bus) {
  const auto awaited = std::ranges::count_if(ticks, [&](const Tick& tick) { return tick.awaits_bus(bus); });
  return 1 - static_cast<double>(awaited) / static_cast<double>(ticks.size());
}

}  // namespace

std::vector<BlindSpot> find_blind_spots(const History& history) {
  using enum Kind;
  const Equipment& equipment = history.equipment();
  const Slot second = tick_rate.per_second;
  const Ticks both = history.aged(2 * second - 1), last = history.aged(second - 1),
              first = history.aged(2 * second - 1, second);
  if (first.empty()) return {};
  const bool follows_angles = both.size() > 1 && history.follows_angles();
  std::map<std::vector<Kind>, std::vector<BusIndex>> blind;
  for (BusIndex bus = 0; bus < equipment.bus_count(); ++bus) {
    if (equipment.network.buses[bus].is_star() || history.latest_at(bus).is_dark(bus)) continue;
    // A bus that goes dark is awaited too, but only until the top of the second.
    const bool is_slow = share_heard(last, bus) < 1 && share_heard(first, bus) < 1;
    const double rate = history.ticks_per_second() * (is_slow ? share_heard(both, bus) : 1);
    std::vector<Kind> kinds;
    if (rate < steps_need) kinds = {generation_loss, load_loss, fault, oscillation, disturbance};
    if (is_slow || !follows_angles) kinds.push_back(island);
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

std::string describe(const BlindSpot& spot) {
  constexpr std::size_t named_max = 8;
  std::vector<std::string_view> names;
  names.reserve(spot.kinds.size());
  for (const Kind kind : spot.kinds)
    names.push_back(kind == Kind::limit    ? "limit of frequency"
                    : kind == Kind::island ? "island with an unmetered border"
                                           : to_string(kind));
  const std::span buses(spot.buses);
  return fmt::format("Readings come too seldom at {} {}{} to show these: {}.",
                     buses.size() == 1 ? "bus" : "buses",
                     fmt::join(buses.first(std::min(buses.size(), named_max)), ", "),
                     buses.size() > named_max ? fmt::format(" and {} more", buses.size() - named_max) : "",
                     fmt::join(names, ", "));
}

}  // namespace meridian::analytics
