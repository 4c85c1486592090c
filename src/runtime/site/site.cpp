#include "site/site.hpp"

#include <algorithm>

#include "grid/cell_model.hpp"
#include "site/history/history.hpp"

namespace meridian::site {
namespace {

// It has no models but those at hand: its history's are of the whole grid.
bool is_view_of_cell(const Site& site) {
  return std::ranges::any_of(site.models,
                             [](const ModelVersion& version) { return version.model->part != nullptr; });
}

}  // namespace

CellId Site::cell_count() const {
  CellId count = 1;
  for (const NodeSpec& node : nodes) {
    if (node.role == Role::estimator) count = std::max(count, node.cell);
  }
  return count;
}

std::vector<NodeId> Site::estimators_of(CellId cell) const {
  std::vector<NodeId> ids;
  for (const NodeSpec& node : nodes) {
    if (node.role == Role::estimator && node.cell == cell) ids.push_back(node.id);
  }
  return ids;
}

bool Site::feeds(NodeId concentrator, CellId cell) const {
  const auto found = outlets.find(concentrator);
  return found == outlets.end() || std::ranges::binary_search(found->second.cells, cell);
}

bool Site::uses_shard(NodeId node, std::size_t shard) const {
  const NodeSpec* spec = grouping.keeps_links_apart() ? find_node(node) : nullptr;
  if (spec != nullptr && spec->role == Role::estimator)
    return std::ranges::count(grouping.groups[grouping.group_of(spec->cell) - 1].shards, shard) > 0;
  const auto found = outlets.find(node);
  return found == outlets.end() || std::ranges::binary_search(found->second.shards, shard);
}

grid::ModelPtr Site::model_at(Slot slot) const {
  const bool is_at_hand = !history || is_view_of_cell(*this) || slot >= models.front().from_slot;
  return is_at_hand ? ready_model_at(slot) : history->models->at(slot);
}

bool Site::any_model_between(Slot first, Slot last,
                             const std::function<bool(const grid::Model&)>& test) const {
  const Slot at_hand_from = history ? models.front().from_slot : first;
  if (first < at_hand_from) {
    std::set<Digest> tried;
    for (const ActivateModel& activation : history->models->activations_from(first)) {
      if (activation.from_slot > last || activation.from_slot >= at_hand_from) break;
      if (tried.insert(activation.hash).second && test(*history->models->staged_model(activation.hash)))
        return true;
    }
  }
  return last >= at_hand_from && std::ranges::any_of(models.between(first, last), [&](const auto& version) {
           return test(*version.model);
         });
}

grid::ModelPtr Site::find_model(const Digest& hash, std::optional<Slot> used_at, const Digest& lineage,
                                Search search) const {
  for (const ModelVersion& version : models) {
    if (grid::whole_of(*version.model).hash == hash) return version.model;
  }
  if (!history || is_view_of_cell(*this)) return nullptr;
  if (const grid::ModelPtr& first = history->origin->models.front().model; first->hash == hash) return first;
  return used_at ? history->models->find(hash, *used_at, lineage, search) : nullptr;
}

}  // namespace meridian::site
