#pragma once

// Between a cell's model, on which its estimator runs, and the whole model, which its records speak of.
// On a model that isn't a cell's, these change nothing.

#include "estimation/state.hpp"
#include "grid/cell_model.hpp"

namespace meridian::estimation {

// The buses of CellMap::buses_of, and every finding, the halo's too, with the whole model's indices.
// The inner voltages are those of the tap changers whose CellMap::cell_of_branch is this cell.
State published_state(const grid::Model& model, const State& state);

// Whether the model has the row that a finding with the whole model's index is about.
bool has_subject(const grid::Model& model, const Finding& finding);

// Findings with the whole model's indices, as this model's. Those that it has no row for are left out.
std::vector<Finding> findings_in(const grid::Model& model, std::vector<Finding> findings);

}  // namespace meridian::estimation
