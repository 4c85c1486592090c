#pragma once

#include "solver/rows.hpp"

namespace meridian::estimation {

// The most that a tap changer's inner voltage and its `from` bus's differ, as a share of either.
double reach_of(const grid::TapChanger& changer, const grid::Branch& branch);
// In pu. Five of these cover that reach.
double sigma_for_reach(double reach);

// One for each of the model's tap changers, with the whole of its range within five sigmas.
std::vector<solver::InnerNode> inner_nodes_of(const grid::Model& model);

}  // namespace meridian::estimation
