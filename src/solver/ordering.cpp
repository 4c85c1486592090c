#include "solver/ordering.hpp"

#include <amd.h>

#include <algorithm>
#include <numeric>

#include "base/error.hpp"

namespace meridian::solver {

void Graph::join_all(std::span<const Node> nodes) {
  for (const Node a : nodes) {
    std::vector<Node>& list = neighbours_[a];
    for (const Node b : nodes) {
      const auto place = std::ranges::lower_bound(list, b);
      if (b != a && (place == list.end() || *place != b)) list.insert(place, b);
    }
  }
}

Node Graph::add_node() {
  neighbours_.emplace_back();
  return size() - 1;
}

std::vector<Node> order_by_minimum_degree(const Graph& graph) {
  std::vector<int> first{0};
  std::vector<int> neighbours;
  for (Node node = 0; node < graph.size(); ++node) {
    neighbours.insert(neighbours.end(), graph.neighbours(node).begin(), graph.neighbours(node).end());
    first.push_back(static_cast<int>(neighbours.size()));
  }
  std::vector<Node> order(graph.size());
  std::iota(order.begin(), order.end(), 0);
  if (neighbours.empty()) return order;
  MERIDIAN_CHECK(amd_order(graph.size(), first.data(), neighbours.data(), order.data(), nullptr, nullptr) ==
                 AMD_OK);
  return order;
}

std::vector<std::vector<std::int32_t>> filled_columns(const Graph& graph, std::span<const Node> order) {
  const int size = graph.size();
  std::vector<std::int32_t> step_of(size);
  for (int step = 0; step < size; ++step) step_of[order[step]] = step;

  // Row by row: a row's entries lie on the tree's paths from its earlier neighbours up to itself.
  std::vector<std::vector<std::int32_t>> columns(size);
  for (int row = 0; row < size; ++row) {
    for (const Node neighbour : graph.neighbours(order[row])) {
      for (int step = step_of[neighbour]; step < row; step = columns[step].front()) {
        if (!columns[step].empty() && columns[step].back() == row) break;
        columns[step].push_back(row);
      }
    }
  }
  return columns;
}

}  // namespace meridian::solver
