#include "grid/cell_table.hpp"

#include <set>

#include "grid/cell_map.hpp"
#include "grid/table_names.hpp"
#include "tables/csv_writer.hpp"
#include "tables/text.hpp"

namespace meridian::grid {
namespace {

constexpr CellId no_cell = 0;

void place_the_rest(Network& network, const Topology& topology, std::vector<CellId> cells) {
  const auto substations = buses_by_substation(network);
  std::vector<BusIndex> placed;
  for (BusIndex bus = 0; bus < std::ssize(cells); ++bus) {
    if (cells[bus] != no_cell) placed.push_back(bus);
  }
  const auto fill_substation = [&](BusIndex member, CellId cell) {
    for (const BusIndex bus : substations[network.buses[member].substation]) {
      if (cells[bus] != no_cell) continue;
      cells[bus] = cell;
      placed.push_back(bus);
    }
  };
  for (const BusIndex bus : std::vector(placed)) fill_substation(bus, cells[bus]);
  for (std::size_t next = 0; next < placed.size(); ++next) {  // NOLINT(modernize-loop-convert): it grows.
    const BusIndex bus = placed[next];
    for (const BranchEnd& end : topology.ends_at(bus)) fill_substation(end.far_bus, cells[bus]);
  }
  // What is left is new islands.
  for (std::size_t bus = 0; bus < cells.size(); ++bus)
    network.buses[bus].cell = std::max<CellId>(cells[bus], 1);
}

}  // namespace

void read_cells(Network& network, const std::filesystem::path& path) {
  tables::CsvReader table(path, {"bus", "cell"});
  const tables::Column number = table.column("bus");
  const tables::Column cell = table.column("cell");
  const BusNames names(table, network);
  std::vector<CellId> cells(network.buses.size(), no_cell);
  std::set<NodeIndex> listed;
  while (table.next()) {
    const auto chosen = static_cast<CellId>(table.integer(cell, 1, cells_max));
    // The table may have been written for an earlier model, with a bus that has gone or joined another.
    if (tables::parse_number(table.text(number)) && !names.has(number)) continue;
    const NodeIndex node = names.node_in(number);
    if (!listed.insert(node).second) table.fail("bus {} is listed twice", table.text(number));
    if (const BusIndex bus = names.bus_of(node); node == bus || cells[bus] == no_cell) cells[bus] = chosen;
  }
  place_the_rest(network, Topology(network), std::move(cells));
}

void write_cells(const std::filesystem::path& path, const Network& network) {
  tables::CsvWriter table(path, {"bus", "cell"});
  for (const Bus& bus : network.buses) table.row(bus.number, bus.cell);
  table.finish();
}

void inherit_cells(Network& network, const Network& from) {
  const Topology topology(network);
  std::vector<CellId> cells(network.buses.size(), no_cell);
  for (const Bus& old : from.buses) {
    if (const BusIndex bus = topology.find_bus(old.number); bus >= 0) cells[bus] = old.cell;
  }
  place_the_rest(network, topology, std::move(cells));
}

}  // namespace meridian::grid
