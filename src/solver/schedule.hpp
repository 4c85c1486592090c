#pragma once

#include <vector>

#include "solver/ordering.hpp"

namespace meridian::solver {

// A column with at most this many entries under its diagonal has code of its own, without loops.
constexpr int short_column_max = 8;

// Columns that are eliminated together: one short column, or a chain whose entries form a dense trapezoid.
struct Block {
  std::vector<Node> nodes;
  int rows_below = 0;  // Under its last column.
};

using TaskBlocks = std::vector<Block>;
using Stage = std::vector<TaskBlocks>;

// Regroups an order of elimination, without changing its fill, into stages that follow one another. The
// tasks of one stage are unrelated parts of the elimination tree. The number of threads plays no part, so
// it can't change the order of any sum.
std::vector<Stage> schedule(const Graph& graph, std::span<const Node> order);

}  // namespace meridian::solver
