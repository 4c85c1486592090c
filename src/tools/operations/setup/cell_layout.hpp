#pragma once

// Lays a site of several cells out so that each cell owns its data plane: see site/groups.hpp.

#include "site/roster.hpp"

namespace meridian::operations {

// A concentrator that lies must disagree with three others, to be told from them. Of five in three zones,
// each has three in other zones than its own.
constexpr int concentrators_per_cell_least = 5;
constexpr int gateways_per_group = 3;
constexpr int gateways_for_whole_grid = 4;

int usual_group_count(int cells);

// By station: the cell that owns its first channel's bus.
std::vector<CellId> home_cells(const grid::Model& model);

// Groups of neighbouring cells, with no shards yet.
std::vector<site::Group> group_cells(const grid::Network& network, int count);

// Gives each group stores and shards of its own. Throws Error if a group's wouldn't be on five machines.
void deal_stores(site::Site& site);

// The group of each gateway that is to have one. None does unless each group can have two, with two left for
// the whole grid. Subscribers use the groups', so beyond the usual numbers the groups get them.
std::map<NodeId, site::GroupId> deal_gateways(const site::Site& site, std::size_t groups);

// Each cell's own concentrators. One that is on stations' paths is of the cell that has most of those, and
// the others go where they are needed most. Empty if that leaves a cell with too few, or the site has no
// groups.
std::map<CellId, std::vector<const site::NodeSpec*>> concentrators_by_cell(const grid::Model& model,
                                                                           const site::Site& site);

// For Site::station_shards. A group's shards share its stations evenly, region by region.
std::vector<std::uint16_t> shards_by_region(const grid::Model& model, const site::Site& site);

}  // namespace meridian::operations
