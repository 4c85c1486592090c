#include "wire/layout.hpp"

#include <list>
#include <map>
#include <mutex>
#include <queue>
#include <utility>

// Every machine must get the same layout, so nothing here is summed or taken from the mathematics library:
// products, quotients and comparisons alone are the same in all IEEE arithmetic.

namespace meridian::wire {
namespace {

constexpr double step_max_pu = 0x1p-13;
// Each end of a branch moves by up to 0.71 steps, so this keeps its flow within 1 MVA up to 1.15 pu.
constexpr double step_mva = 0.53;
constexpr std::size_t chunk_buses_least = 128;  // Smaller areas share a chunk, as each costs 30 bytes.

struct Neighbour {
  double impedance_pu = 0;
  std::int32_t row = 0;
};

struct Vertex {
  std::int32_t area = 0;
  double step_pu = step_max_pu;
  std::vector<Neighbour> neighbours;
  bool placed = false;
};

double impedance_size_pu(const grid::Branch& branch) {
  return std::max(std::abs(branch.impedance_pu.real()), std::abs(branch.impedance_pu.imag()));
}

std::vector<Vertex> make_graph(const grid::Model& model, CellId cell) {
  const grid::Network& network = model.network;
  const auto buses = model.cells.buses_of(cell);
  std::vector<std::int32_t> row_of(network.buses.size(), -1);
  std::vector<Vertex> graph(buses.size());
  for (std::size_t row = 0; row < buses.size(); ++row) {
    row_of[buses[row]] = static_cast<std::int32_t>(row);
    graph[row].area = network.buses[buses[row]].area;
  }
  for (const grid::Branch& branch : network.branches) {
    const std::int32_t from = row_of[branch.from];
    const std::int32_t to = row_of[branch.to];
    if (from < 0 || to < 0) continue;
    const double impedance_pu = impedance_size_pu(branch);
    const double step_pu = step_for_pu(network, branch);
    for (const auto& [near, far] : {std::pair(from, to), std::pair(to, from)}) {
      graph[near].step_pu = std::min(graph[near].step_pu, step_pu);
      graph[near].neighbours.push_back({impedance_pu, far});
      // A tie line's far end is coded beside the near one.
      if (model.cells.cell_of_bus(buses[far]) != cell && model.cells.cell_of_bus(buses[near]) == cell)
        graph[far].area = graph[near].area;
    }
  }
  return graph;
}

// Adds the tree of least impedance from `root`, within its area, until the chunk is full.
void grow_tree(std::vector<Vertex>& graph, std::int32_t root, ChunkLayout& chunk) {
  constexpr double unrelated_pu = 0.25;  // A root is predicted by whichever bus came before it.
  using Edge = std::tuple<double, std::int32_t, std::uint16_t>;  // Impedance, row and parent.
  std::priority_queue<Edge, std::vector<Edge>, std::greater<>> edges;
  edges.emplace(unrelated_pu, root, chunk.rows.size());
  while (!edges.empty() && chunk.rows.size() < ChunkLayout::buses_max) {
    const auto [impedance_pu, row, parent] = edges.top();
    edges.pop();
    Vertex& vertex = graph[row];
    if (std::exchange(vertex.placed, true)) continue;
    const auto step = static_cast<std::uint16_t>(std::max(1.0, vertex.step_pu / ChunkLayout::unit_pu));
    // Across a branch, voltages differ in proportion to its impedance, unless that is so large that it
    // carries little.
    const auto span =
        static_cast<std::uint32_t>(std::min(impedance_pu, 0x1p-4) / ChunkLayout::unit_pu) / step;
    chunk.parents.push_back(parent);
    chunk.steps.push_back(step);
    chunk.scales.push_back(std::bit_width(span));
    chunk.rows.push_back(row);
    for (const Neighbour& next : vertex.neighbours) {
      if (!graph[next.row].placed && graph[next.row].area == vertex.area)
        edges.emplace(next.impedance_pu, next.row, chunk.rows.size());
    }
  }
}

}  // namespace

double step_for_pu(const grid::Network& network, const grid::Branch& branch) {
  const double tap = std::min(std::abs(branch.tap), 1.0);
  return std::min(step_max_pu, step_mva / network.base_mva * impedance_size_pu(branch) * tap * tap);
}

Layout make_layout(const grid::Model& model, CellId cell) {
  std::vector<Vertex> graph = make_graph(model, cell);
  std::map<std::int32_t, std::vector<std::int32_t>> rows_by_area;
  for (std::int32_t row = 0; row < std::ssize(graph); ++row) rows_by_area[graph[row].area].push_back(row);
  Layout layout;
  for (const auto& [area, rows] : rows_by_area) {
    if (layout.empty() || layout.back().rows.size() >= chunk_buses_least) layout.emplace_back();
    for (const std::int32_t row : rows) {
      if (graph[row].placed) continue;
      if (layout.back().rows.size() == ChunkLayout::buses_max) layout.emplace_back();
      grow_tree(graph, row, layout.back());
    }
  }
  return layout;
}

std::shared_ptr<const Layout> layout_of(const grid::Model& model, CellId cell) {
  // A model that was put together in code has no hash to know it by.
  if (model.hash == Digest{}) return std::make_shared<const Layout>(make_layout(model, cell));
  constexpr std::size_t models_max = 6;
  using Layouts = std::map<CellId, std::shared_ptr<const Layout>>;
  static std::mutex mutex;
  static std::list<std::pair<Digest, Layouts>> recent;  // The last used first.
  const auto entry = [&]() -> std::shared_ptr<const Layout>& {
    const auto found = std::ranges::find(recent, model.hash, &std::pair<Digest, Layouts>::first);
    found == recent.end() ? void(recent.emplace_front(model.hash, Layouts{}))
                          : recent.splice(recent.begin(), recent, found);
    if (recent.size() > models_max) recent.pop_back();
    return recent.front().second[cell];
  };
  if (const std::scoped_lock lock(mutex); entry()) return entry();
  auto made = std::make_shared<const Layout>(make_layout(model, cell));
  const std::scoped_lock lock(mutex);
  return entry() = std::move(made);
}

}  // namespace meridian::wire
