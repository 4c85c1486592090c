#include "operations/models/system_edits.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "devices/address.hpp"

namespace meridian::operations {

bool is_system_edit(std::string_view staged_name) {
  return std::ranges::any_of(std::array{naming_pmus, moving_paths, dropping_old_paths},
                             [&](const char* purpose) { return staged_name.starts_with(purpose); });
}

bool lacks_named_pmu(const grid::Station& station, const grid::Station& before, const grid::Station& after) {
  const auto is_unnamed = [](const grid::Station& one) {
    return !one.address.empty() && !devices::parse_address(one.address).pmu_id;
  };
  return before.address != after.address && is_unnamed(before) && is_unnamed(station);
}

std::optional<std::string> system_edit_undone_by(const grid::Model& model, bool was_staged_before,
                                                 const grid::Model& now, const grid::Model& before,
                                                 const grid::Model& after) {
  for (const grid::Station& station : model.stations) {
    const auto row_in = [&](const grid::Model& one) {
      const grid::StationIndex index = one.find_station(station.id);
      return index >= 0 ? &one.stations[index] : nullptr;
    };
    const grid::Station *was = row_in(before), *became = row_in(after), *is = row_in(now);
    if (was == nullptr || became == nullptr || is == nullptr) continue;
    if (was->address != is->address && is->address == became->address &&
        (station.address == was->address || (was_staged_before && lacks_named_pmu(station, *was, *became))))
      return fmt::format("`upgrade` gave station {} the address {}", station.id, is->address);
    if (was->concentrators != became->concentrators && station.concentrators != is->concentrators &&
        station.concentrators != became->concentrators &&
        (was_staged_before || station.concentrators == was->concentrators))
      return fmt::format("`roster regroup` gave station {} other concentrators", station.id);
  }
  return std::nullopt;
}

}  // namespace meridian::operations
