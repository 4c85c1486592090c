#include "replica/solve/archived_memory.hpp"

#include "estimation/cell_state.hpp"
#include "estimation/memory/memory.hpp"
#include "grid/topology.hpp"
#include "replica/solve/ordered_branches.hpp"
#include "site/history/history.hpp"

namespace meridian::estimator {
namespace {

// Null if the site has none such.
grid::ModelPtr model_of(const site::Site& site, const wire::EstimateRecord& record) {
  grid::ModelPtr whole = site.find_model(record.model);
  if (whole && whole->part) whole = whole->part->whole;
  if (!whole && site.history)
    whole = site.history->models->find(record.model, record.slot, record.lineage, site::Search::quick);
  return whole && record.cell >= 1 && record.cell <= whole->cells.count()
             ? grid::make_cell_model(whole, record.cell)
             : nullptr;
}

// The bus numbers of each branch that the cell has with all its meters and breakers.
std::set<std::pair<std::int32_t, std::int32_t>> branches_of(const grid::Model& whole, CellId cell) {
  std::set<std::pair<std::int32_t, std::int32_t>> branches;
  if (cell > whole.cells.count()) return branches;
  const grid::Network& network = whole.network;
  const std::vector<bool> inside = grid::interior_of(network, grid::Topology(network), cell);
  for (const grid::Branch& branch : network.branches) {
    if (inside[branch.from] && inside[branch.to])
      branches.insert(std::minmax(network.buses[branch.from].number, network.buses[branch.to].number));
  }
  return branches;
}

}  // namespace

ArchivedMemory memory_in(const site::Site& site, std::vector<wire::EstimateRecord> records) {
  const SlotRate rate = site.settings.rate;
  std::ranges::stable_sort(records, {},
                           [](const auto& record) { return std::pair{record.cell, record.slot}; });
  ArchivedMemory names;
  for (auto record = records.begin(); record != records.end();) {
    const auto end = std::ranges::upper_bound(records, record->cell, {}, &wire::EstimateRecord::cell);
    estimation::Memory memory(2s);
    OrderedBranches ordered;
    for (grid::ModelPtr model; record != end; ++record) {
      if (record->slot + rate.per_second < std::prev(end)->slot) continue;
      if (!model || grid::whole_of(*model).hash != record->model) model = model_of(site, *record);
      if (!model) continue;
      memory.learn(*model, rate.time_of(record->slot),
                   estimation::findings_in(*model, {record->findings.begin(), record->findings.end()}),
                   ordered.of(*model, record->switched));
    }
    std::ranges::move(memory.branches().standing(), std::back_inserter(names.branches));
    std::ranges::move(memory.disputes().standing(), std::back_inserter(names.disputes));
  }
  return names;
}

std::map<Slot, std::vector<CellId>> gains_of_cell(const site::Site& site, CellId cell, Slot after) {
  const site::ModelHistory& history = *site.history->models;
  const std::vector<site::ActivateModel> activations = history.activations_from(after);
  std::map<Slot, std::vector<CellId>> gains;
  grid::ModelPtr later = history.staged_model(activations.back().hash);
  // Backwards, as the models from before the cell was made don't matter, and may be many.
  for (std::size_t index = activations.size() - 1; index > 0; --index) {
    if (later->cells.count() < std::max<CellId>(cell, 2)) break;
    grid::ModelPtr earlier = history.staged_model(activations[index - 1].hash);
    auto gained = branches_of(*later, cell);
    for (const auto& branch : branches_of(*earlier, cell)) gained.erase(branch);
    for (CellId other = 1; !gained.empty() && other <= earlier->cells.count(); ++other) {
      if (std::ranges::any_of(branches_of(*earlier, other),
                              [&](const auto& one) { return gained.contains(one); }))
        gains[activations[index].from_slot].push_back(other);
    }
    later = std::move(earlier);
  }
  return gains;
}

}  // namespace meridian::estimator
