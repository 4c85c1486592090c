#pragma once

#include "grid/model.hpp"
#include "wire/chunk_code.hpp"

namespace meridian::wire {

// How a cell's buses are cut into chunks, predicted and rounded. A chunk's rows count in
// CellMap::buses_of. Stored estimates don't hold their layout, so how it follows from the model is part of
// format 2, and can never change.
using Layout = std::vector<ChunkLayout>;

// The coarsest rounding of its ends' voltages that keeps a branch's flow within 1 MVA.
double step_for_pu(const grid::Network& network, const grid::Branch& branch);

// Takes about 0.3 ms for a thousand buses. Empty for a cell that the model lacks.
Layout make_layout(const grid::Model& model, CellId cell);

// The same, remembered for the last few models. Any thread may call it.
std::shared_ptr<const Layout> layout_of(const grid::Model& model, CellId cell);

}  // namespace meridian::wire
