#include "operations/models/channel_checks.hpp"

#include <map>
#include <ranges>

#include "frames/signal_names.hpp"
#include "grid/star.hpp"
#include "tables/text.hpp"

namespace meridian::operations {
namespace {

// By station, table and name, the to bus of each row's branch, which is the star's end. Null for a voltage.
std::map<std::tuple<StationId, std::string_view, std::string_view>, const grid::Bus*> far_buses_by_row(
    const grid::Model& model) {
  std::map<std::tuple<StationId, std::string_view, std::string_view>, const grid::Bus*> rows;
  const auto add = [&](const auto& row, std::string_view sort, std::string_view name) {
    rows[{model.stations[row.station].id, sort, name}] =
        row.branch < 0 ? nullptr : &model.network.buses[model.network.branches[row.branch].to];
  };
  for (const grid::Channel& channel : model.channels) add(channel, "channel", channel.name);
  for (const grid::Breaker& breaker : model.breakers) add(breaker, "bit", breaker.bit_name);
  return rows;
}

}  // namespace

void require_no_sums(const grid::Model& model, const grid::Model& present) {
  const auto known = far_buses_by_row(present);
  for (const grid::Channel& channel : model.channels) {
    const StationId station = model.stations[channel.station].id;
    const auto parts = std::ranges::distance(std::views::split(channel.name, frames::phase_separator));
    const bool is_one_label = channel.name.find('#') != std::string::npos &&
                              channel.name.find('#') > channel.name.rfind(frames::phase_separator);
    if (!channel.terms.empty() || parts == 1 || parts % 3 == 0 || is_one_label ||
        known.contains({station, "channel", channel.name}))
      continue;
    throw Error(
        "channel {} of station {} adds up {} phasors, but + only joins three phases into their positive "
        "sequence: give a sum of CTs in the column sum. If this is one phasor's own label, put #1 after it",
        tables::excerpt(channel.name), station, parts);
  }
}

void require_same_stars(const grid::Model& model, const grid::Model& present) {
  std::map<std::string, std::int32_t> numbers;
  for (const grid::Bus& bus : model.network.buses) numbers[grid::unit_of(bus)] = bus.number;
  numbers.erase("");
  if (numbers.empty()) return;
  auto before = far_buses_by_row(present);
  for (const auto& [row, star] : far_buses_by_row(model)) {
    const grid::Bus* former = before[row];
    if (star == nullptr || former == nullptr || former->number != star->number) continue;
    const auto now = numbers.find(grid::unit_of(*former));
    if (now == numbers.end() || now->second == star->number) continue;
    const auto& [station, sort, name] = row;
    throw Error(
        "{} {} of station {} was on {}, which is now bus {}, and would pass to {}: give the star's name as "
        "its to_bus",
        sort, tables::excerpt(name), station, former->name, now->second, star->name);
  }
}

}  // namespace meridian::operations
