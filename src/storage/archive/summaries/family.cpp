#include "archive/summaries/family.hpp"

namespace meridian::archive {

Family Family::of_stream(Stream stream, const site::Site& site) {
  if (!holds_estimates(stream)) return of_shard(site.shard_of(station_of(stream)));
  return of_cell(stream >= gap_streams ? static_cast<CellId>(stream - gap_streams + 1) : cell_of(stream));
}

FamilyHome::FamilyHome(Family family, const site::Site& site) {
  if (family.is_of_estimates() ? family.number - Family::first_cell >= grid::cells_max
                               : family.number >= site.shards.size())
    throw Malformed("this site has no such summaries");
  own_shard =
      family.is_of_estimates() ? shard_of({window_end, gap_stream(family.cell())}, site) : family.number;
  if (family.is_of_estimates() && site.grouping.groups.size() > 1)
    first_window = window_of(site.grouping.from_slot);
  keepers = site.shards[own_shard].stores;
  shards.insert(own_shard);
  for (Slot place = 0; family.is_of_estimates() && place < window_slots; ++place)
    shards.insert(shard_of({window_end, estimate_stream(place, family.cell())}, site));
  for (const std::size_t shard : shards) {
    for (const NodeId store : possible_holders(site.shards[shard])) {
      if (site.find_node(store) != nullptr) stores.insert(store);
    }
  }
}

}  // namespace meridian::archive
