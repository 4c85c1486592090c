#pragma once

// A cell runs the whole estimator on a model of its own: its buses, and a halo around them whose readings
// check and steady the border. The rim is the far ends of the branches that leave the halo.

#include "grid/model.hpp"

namespace meridian::grid {

// In branches, whether or not they are in service, so that a switching moves no station between cells.
// At four an innocent concentrator could be accused; see journal/cells.md.
constexpr int halo_depth = 6;

// For each row of a cell's model, its position in the whole model. Each list ascends.
struct CellPart {
  ModelPtr whole;
  CellId cell = 1;
  std::vector<std::int32_t> buses, branches, stations, channels, breakers;
  std::vector<BusIndex> published;  // CellMap::buses_of, as positions in the cell's model.
};

// A model of one cell is its own. Throws Error for a cell that `whole` lacks.
ModelPtr make_cell_model(const ModelPtr& whole, CellId cell);

inline const Model& whole_of(const Model& model) { return model.part ? *model.part->whole : model; }
inline CellId cell_of(const Model& model) { return model.part ? model.part->cell : CellId{1}; }

// The other way round from one of CellPart's lists: -1 if the cell lacks that row.
inline std::int32_t position_in(const std::vector<std::int32_t>& rows, std::int32_t whole_index) {
  const auto found = std::ranges::lower_bound(rows, whole_index);
  return found != rows.end() && *found == whole_index ? static_cast<std::int32_t>(found - rows.begin()) : -1;
}

// Those of `whole` that are on these branches, by their positions in that ascending list.
std::vector<TapChanger> tap_changers_on(const std::vector<BranchIndex>& branches,
                                        std::vector<TapChanger> whole);

class Topology;

// By bus: whether it is in the cell or its halo, with all its branches. Substations stay whole.
std::vector<bool> interior_of(const Network& network, const Topology& topology, CellId cell);

// For seal: fills in Station::cells.
void note_cells_of_stations(Model& model);

}  // namespace meridian::grid
