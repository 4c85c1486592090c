#include "archive/summaries/family.hpp"

#include "site/groups.hpp"

namespace meridian::archive {

Family Family::of_stream(Stream stream, const site::Site& site) {
  if (!holds_estimates(stream)) return of_shard(site.shard_of(station_of(stream)));
  return of_cell(stream >= gap_streams ? static_cast<CellId>(stream - gap_streams + 1) : cell_of(stream));
}

std::vector<Family> Family::all_of_cell(CellId cell, const site::Site& site) {
  std::vector families{of_cell(cell)};
  if (site::was_regrouped(site)) families.push_back({of_cell(cell).number | regrouped});
  return families;
}

std::vector<Family> Family::all_of(const site::Site& site) {
  std::vector<Family> families;
  families.reserve(site.shards.size());
  for (std::size_t shard = 0; shard < site.shards.size(); ++shard) families.push_back(of_shard(shard));
  for (CellId cell = 1; cell <= site.cell_count(); ++cell)
    std::ranges::copy(all_of_cell(cell, site), std::back_inserter(families));
  return families;
}

FamilyHome::FamilyHome(Family family, const site::Site& site) {
  if (family.is_of_estimates() ? family.original().number - Family::first_cell >= grid::cells_max
                               : family.number >= site.shards.size())
    throw Malformed("this site has no such summaries");
  if (family.is_of_estimates() && site::was_regrouped(site))
    (family == family.original() ? windows.until : windows.from) = window_of(site.grouping.from_slot);
  own_shard =
      family.is_of_estimates() ? shard_of({windows.from, gap_stream(family.cell())}, site) : family.number;
  keepers = site.shards[own_shard].stores;
  shards.insert(own_shard);
  for (Slot place = 0; family.is_of_estimates() && place < window_slots; ++place)
    shards.insert(shard_of({windows.from, estimate_stream(place, family.cell())}, site));
  for (const std::size_t shard : shards) {
    for (const NodeId store : possible_holders(site.shards[shard])) {
      if (site.find_node(store) != nullptr) stores.insert(store);
    }
  }
}

}  // namespace meridian::archive
