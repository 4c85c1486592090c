#include "operations/models/model_edits.hpp"

#include <algorithm>
#include <map>

#include "grid/cell_table.hpp"
#include "grid/equipment/equipment.hpp"
#include "operations/models/system_edits.hpp"
#include "operations/models/transplant.hpp"

namespace meridian::operations {
namespace {

struct StationRows {
  grid::Station station;
  std::vector<grid::Channel> channels;
  std::vector<grid::Breaker> breakers;
};

std::map<StationId, StationRows> rows_by_station(const grid::Model& model) {
  std::map<StationId, StationRows> rows;
  for (const grid::Station& station : model.stations) rows[station.id].station = station;
  for (const grid::Channel& row : model.channels)
    rows[model.stations[row.station].id].channels.push_back(row);
  for (const grid::Breaker& row : model.breakers)
    rows[model.stations[row.station].id].breakers.push_back(row);
  return rows;
}

void set_rows(grid::Model& model, const std::map<StationId, StationRows>& rows) {
  model.stations.clear();
  model.channels.clear();
  model.breakers.clear();
  for (const auto& [id, own] : rows) {
    const auto index = static_cast<grid::StationIndex>(model.stations.size());
    model.stations.push_back(own.station);
    for (const grid::Channel& row : own.channels) model.channels.emplace_back(row).station = index;
    for (const grid::Breaker& row : own.breakers) model.breakers.emplace_back(row).station = index;
  }
}

// What a station's frames mean, in terms that hold in any network.
std::set<std::string> wiring_of(const StationRows& rows, const grid::Network& network) {
  const auto name_end = [&](grid::BranchIndex index, grid::End end) {
    if (index < 0) return std::string();
    const grid::Branch& branch = network.branches[index];
    return fmt::format("{} {} {}", network.buses[grid::bus_at(branch, end)].number,
                       network.buses[grid::bus_at(branch, grid::opposite(end))].number, branch.circuit);
  };
  std::set<std::string> wiring;
  for (const grid::Channel& row : rows.channels) {
    wiring.insert(fmt::format("channel {} {} {} {:.6f} {:.6f}", row.name, network.buses[row.bus].number,
                              row.node >= 0 && row.node != row.bus
                                  ? network.equipment->nodes[row.node].lasting_id()
                                  : name_end(row.branch, row.end),
                              row.correction.real(), row.correction.imag()));
  }
  for (const grid::Breaker& row : rows.breakers)
    wiring.insert(
        fmt::format("breaker {} {} {}", row.bit_name, name_end(row.branch, row.end), row.closed_when));
  return wiring;
}

// A list that the model has chosen for itself keeps its order, and gains any newcomer as a spare: a device
// may have been pointed at that one. One that differs only in its order also loses what an edit drops.
void repeat_on_list(std::vector<std::string>& list, const std::vector<std::string>& before,
                    const std::vector<std::string>& after) {
  if (list == before) {
    list = after;
  } else if (std::ranges::is_permutation(list, before) && after.size() < before.size()) {
    std::erase_if(list, [&](const std::string& name) { return std::ranges::count(after, name) == 0; });
  }
  for (const std::string& name : after) {
    if (std::ranges::count(before, name) == 0 && std::ranges::count(list, name) == 0) list.push_back(name);
  }
}

}  // namespace

std::set<StationId> stations_only_in(const grid::Model& model, const grid::Model& other) {
  std::set<StationId> ids;
  for (const grid::Station& station : model.stations) ids.insert(station.id);
  for (const grid::Station& station : other.stations) ids.erase(station.id);
  return ids;
}

void drop_stations(grid::Model& model, const std::set<StationId>& ids) {
  auto rows = rows_by_station(model);
  for (const StationId id : ids) rows.erase(id);
  set_rows(model, rows);
}

void copy_stations(grid::Model& model, const grid::Model& source, const std::set<StationId>& ids) {
  auto rows = rows_by_station(source);
  std::erase_if(rows, [&](const auto& one) {
    return !ids.contains(one.first) || std::ranges::count(model.stations, one.first, &grid::Station::id) > 0;
  });
  std::set<grid::BranchIndex> branches;
  for (const auto& [id, own] : rows) {
    for (const grid::Channel& row : own.channels) branches.insert(row.branch);
    for (const grid::Breaker& row : own.breakers) branches.insert(row.branch);
  }
  branches.erase(-1);
  add_feeders_of(model, source.network, branches);
  const Transplant transplant(source.network, model.network);
  for (auto& [id, own] : rows) {
    for (grid::Channel& row : own.channels) transplant.move(row);
    for (grid::Breaker& row : own.breakers) transplant.move(row);
  }
  rows.merge(rows_by_station(model));
  set_rows(model, rows);
}

void require_same_stations(const grid::Model& model, const grid::Model& added) {
  const auto rows = rows_by_station(model);
  for (const auto& [id, own] : rows_by_station(added)) {
    const auto other = rows.find(id);
    if (other == rows.end()) continue;
    const grid::Station& station = other->second.station;
    if (station.address != own.station.address || station.is_signed() != own.station.is_signed() ||
        wiring_of(other->second, model.network) != wiring_of(own, added.network))
      throw Error("it has a different station {0}. Use another number, or `station remove` {0} first", id);
  }
}

void repeat_edit(grid::Model& model, const grid::Model& before, const grid::Model& after) {
  drop_stations(model, stations_only_in(before, after));
  copy_stations(model, after, stations_only_in(after, before));
  for (grid::Station& station : model.stations) {
    const grid::StationIndex was = before.find_station(station.id), is = after.find_station(station.id);
    if (was < 0 || is < 0) continue;
    if (station.address == before.stations[was].address) station.address = after.stations[is].address;
    if (lacks_named_pmu(station, before.stations[was], after.stations[is])) {
      throw Error(
          "it gives station {} another address, which may need the pmu= of {}. Export the active model, make "
          "the edits there, and stage that",
          station.id, after.stations[is].address);
    }
    repeat_on_list(station.concentrators, before.stations[was].concentrators,
                   after.stations[is].concentrators);
  }
  if (!std::ranges::equal(before.network.buses, after.network.buses, {}, &grid::Bus::cell, &grid::Bus::cell))
    grid::inherit_cells(model.network, after.network);
}

}  // namespace meridian::operations
