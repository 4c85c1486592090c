#include "operations/models/model_edits.hpp"

#include <algorithm>
#include <map>

#include "grid/cell_table.hpp"
#include "grid/topology.hpp"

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

// Finds one network's buses and branches in another.
class Transplant {
 public:
  Transplant(const grid::Network& from, const grid::Network& to) : from_(from), old_(from), new_(to) {}

  void move(StationRows& rows) const {
    for (grid::Channel& row : rows.channels) {
      row.bus = bus_for(row.bus);
      if (row.branch >= 0) move_end(row.branch, row.end);
    }
    for (grid::Breaker& row : rows.breakers) move_end(row.branch, row.end);
  }

 private:
  [[nodiscard]] grid::BusIndex bus_for(grid::BusIndex old) const {
    const grid::BusIndex bus = new_.find_bus(from_.buses[old].number);
    if (bus < 0) throw Error("it has no bus {}", from_.buses[old].number);
    return bus;
  }

  void move_end(grid::BranchIndex& index, grid::End& end) const {
    const grid::Branch& branch = from_.branches[index];
    const grid::BusIndex near = grid::bus_at(branch, end), far = grid::bus_at(branch, grid::opposite(end));
    const auto circuits = [](const grid::Topology& topology, grid::BusIndex one, grid::BusIndex other) {
      return std::ranges::count(topology.ends_at(one), other, &grid::BranchEnd::far_bus);
    };
    const auto found = new_.find_end(bus_for(near), bus_for(far), branch.circuit);
    // Circuits may be numbered by their rows, so with one more or fewer the name proves nothing.
    if (!found || circuits(old_, near, far) != circuits(new_, bus_for(near), bus_for(far)))
      throw Error("it has other circuits between the buses {} and {}", from_.buses[near].number,
                  from_.buses[far].number);
    index = found->branch;
    end = found->end;
  }

  const grid::Network& from_;
  grid::Topology old_, new_;
};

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
                              name_end(row.branch, row.end), row.correction.real(), row.correction.imag()));
  }
  for (const grid::Breaker& row : rows.breakers)
    wiring.insert(
        fmt::format("breaker {} {} {}", row.bit_name, name_end(row.branch, row.end), row.closed_when));
  return wiring;
}

// A list that the model has chosen for itself keeps its order, and gains any newcomer as a spare: a device
// may have been pointed at that one.
void repeat_on_list(std::vector<std::string>& list, const std::vector<std::string>& before,
                    const std::vector<std::string>& after) {
  if (list == before) list = after;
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
  auto rows = rows_by_station(model);
  const Transplant transplant(source.network, model.network);
  for (auto& [id, own] : rows_by_station(source)) {
    if (ids.contains(id) && !rows.contains(id)) transplant.move(rows[id] = std::move(own));
  }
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
    repeat_on_list(station.concentrators, before.stations[was].concentrators,
                   after.stations[is].concentrators);
  }
  if (!std::ranges::equal(before.network.buses, after.network.buses, {}, &grid::Bus::cell, &grid::Bus::cell))
    grid::inherit_cells(model.network, after.network);
}

}  // namespace meridian::operations
