#include "solver/schedule.hpp"

#include <algorithm>

namespace meridian::solver {
namespace {

// Costs are rough processor cycles of one whole solve.
constexpr double task_cost_min = 40'000;     // Less would not repay handing it to another core.
constexpr double task_cost_max = 1'000'000;  // More would not stay in a core's own cache.
constexpr int tasks_per_stage = 16;

struct TreeBlock {
  Block block;
  int parent = -1;
  double cost = 0;
  bool scheduled = false;
};

double cost_of_column(std::size_t rows_below) {
  const auto rows = static_cast<double>(rows_below);
  return 200 + 30 * rows + 1.2 * rows * rows;
}

// In an order that has children before their parents.
std::vector<TreeBlock> find_blocks(const Graph& graph, std::span<const Node> order) {
  const auto columns = filled_columns(graph, order);
  const int size = graph.size();
  std::vector<int> continues(size, -1);  // The child whose block this column extends.
  for (int step = 0; step < size; ++step) {
    if (columns[step].empty()) continue;
    const int parent = columns[step].front();
    const bool dense = continues[step] >= 0 || columns[step].size() > short_column_max;
    if (dense && continues[parent] < 0 && columns[parent].size() + 1 == columns[step].size())
      continues[parent] = step;
  }

  std::vector<TreeBlock> tree;
  std::vector<int> block_of(size);
  std::vector<int> last_steps;
  for (int step = 0; step < size; ++step) {
    if (!columns[step].empty() && continues[columns[step].front()] == step) continue;
    TreeBlock& added = tree.emplace_back();
    added.block.rows_below = static_cast<int>(columns[step].size());
    for (int member = step; member >= 0; member = continues[member]) {
      added.block.nodes.push_back(order[member]);
      added.cost += cost_of_column(columns[member].size());
      block_of[member] = static_cast<int>(last_steps.size());
    }
    std::ranges::reverse(added.block.nodes);
    last_steps.push_back(step);
  }
  for (std::size_t index = 0; index < tree.size(); ++index) {
    const auto& column = columns[last_steps[index]];
    if (!column.empty()) tree[index].parent = block_of[column.front()];
  }
  return tree;
}

// For each block that is left, its task in the next stage, or -1: subtrees that cost at most `grain`, with
// small ones bundled. Those under one parent come together, since they touch the same entries above them.
std::vector<int> pick_subtrees(const std::vector<TreeBlock>& tree, double grain) {
  const auto size = static_cast<int>(tree.size());
  std::vector<double> subtree_cost(size);
  for (int index = 0; index < size; ++index) {
    if (tree[index].scheduled) continue;
    // A leaf fits whatever it costs, or there would be no progress.
    subtree_cost[index] += subtree_cost[index] == 0 ? std::min(tree[index].cost, grain) : tree[index].cost;
    if (tree[index].parent >= 0) subtree_cost[tree[index].parent] += subtree_cost[index];
  }
  std::vector<int> roots;
  for (int index = 0; index < size; ++index) {
    const int parent = tree[index].parent;
    if (!tree[index].scheduled && subtree_cost[index] <= grain &&
        (parent < 0 || subtree_cost[parent] > grain)) {
      roots.push_back(index);
    }
  }
  std::ranges::stable_sort(roots, {}, [&](int root) { return tree[root].parent; });

  std::vector<int> task_of(size, -1);
  int task = 0;
  double load = 0;
  for (const int root : roots) {
    if (load + subtree_cost[root] > grain) {
      ++task;
      load = 0;
    }
    load += subtree_cost[root];
    task_of[root] = task;
  }
  for (int index = size - 1; index >= 0; --index) {
    const int parent = tree[index].parent;
    if (!tree[index].scheduled && parent >= 0 && task_of[parent] >= 0) task_of[index] = task_of[parent];
  }
  return task_of;
}

// Blocks of one height don't wait for each other, and those of one shape run the same code, so the
// processor overlaps them and predicts their branches.
Stage take_stage(std::vector<TreeBlock>& tree, const std::vector<int>& task_of) {
  struct Draft {
    std::vector<int> members;
    double cost = 0;
  };
  std::vector<Draft> drafts(std::ranges::max(task_of) + 1);
  std::vector<int> height(tree.size());
  for (int index = 0; index < std::ssize(tree); ++index) {
    if (task_of[index] < 0) continue;
    drafts[task_of[index]].members.push_back(index);
    drafts[task_of[index]].cost += tree[index].cost;
    if (const int parent = tree[index].parent; parent >= 0)
      height[parent] = std::max(height[parent], height[index] + 1);
  }
  std::ranges::stable_sort(drafts, std::greater{}, &Draft::cost);  // So that threads finish together.

  Stage stage;
  for (Draft& draft : drafts) {
    std::ranges::stable_sort(
        draft.members, {}, [&](int index) { return std::pair{height[index], tree[index].block.rows_below}; });
    TaskBlocks& blocks = stage.emplace_back();
    for (const int index : draft.members) {
      blocks.push_back(std::move(tree[index].block));
      tree[index].scheduled = true;
    }
  }
  return stage;
}

}  // namespace

std::vector<Stage> schedule(const Graph& graph, std::span<const Node> order) {
  std::vector<TreeBlock> tree = find_blocks(graph, order);
  std::vector<Stage> stages;
  while (true) {
    double cost_left = 0;
    for (const TreeBlock& block : tree) cost_left += block.scheduled ? 0 : block.cost;
    if (cost_left == 0) return stages;
    const double share = cost_left / (stages.empty() ? tasks_per_stage : tasks_per_stage / 4);
    std::vector<int> task_of = pick_subtrees(tree, std::clamp(share, task_cost_min, task_cost_max));
    if (std::ranges::max(task_of) == 0) {  // Nothing runs side by side any more.
      for (std::size_t index = 0; index < tree.size(); ++index)
        task_of[index] = tree[index].scheduled ? -1 : 0;
    }
    stages.push_back(take_stage(tree, task_of));
  }
}

}  // namespace meridian::solver
