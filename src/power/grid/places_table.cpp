#include "grid/places_table.hpp"

#include <map>

#include "grid/disjoint_sets.hpp"
#include "grid/table_names.hpp"
#include "tables/csv_writer.hpp"

namespace meridian::grid {

void read_places(Network& network, const std::filesystem::path& path) {
  tables::CsvReader table(path, {"bus"});
  const tables::Column number = table.column("bus"), substation = table.column("substation"),
                       latitude = table.column("latitude"), longitude = table.column("longitude");
  if (!substation && !(latitude && longitude)) {
    table.fail("this table needs a column named substation, or latitude and longitude, or all three");
  }
  const BusNames buses(table, network);
  std::vector<bool> listed(network.buses.size());
  std::map<std::string, BusIndex, std::less<>> first_by_name;
  DisjointSets substations(network.buses.size());
  std::vector<bool> leaves_its_own(network.buses.size());
  while (table.next()) {
    if (buses.is_outdated([&] { return buses.bus_in(number); })) continue;
    const BusIndex index = buses.bus_in(number);
    if (listed[index] && !buses.is_carried()) table.fail("bus {} is listed twice", table.text(number));
    listed[index] = true;
    if (table.has(substation)) {
      substations.join(index, first_by_name.emplace(table.keyword(substation), index).first->second);
      leaves_its_own[index] = !buses.is_carried();
    }
    if (!table.has(latitude) && !table.has(longitude)) continue;
    const std::pair place_deg{table.number(latitude), table.number(longitude)};
    if (std::abs(place_deg.first) > 90) table.fail_cell(latitude, "from -90 to 90 degrees");
    if (std::abs(place_deg.second) > 360) table.fail_cell(longitude, "from -180 to 360 degrees");
    Bus& bus = network.buses[index];
    if (!buses.is_carried() || std::isnan(bus.latitude_deg))
      std::tie(bus.latitude_deg, bus.longitude_deg) = place_deg;
    if (std::pair(bus.latitude_deg, bus.longitude_deg) != place_deg) buses.yield_to_case("other coordinates");
  }
  std::map<std::int32_t, BusIndex> first_by_case;
  for (BusIndex bus = 0; bus < std::ssize(network.buses); ++bus) {
    if (!leaves_its_own[bus])
      substations.join(bus, first_by_case.emplace(network.buses[bus].substation, bus).first->second);
  }
  const std::vector<std::int32_t> labels = substations.labels();
  for (std::size_t bus = 0; bus < labels.size(); ++bus) network.buses[bus].substation = labels[bus];
}

void write_places(const Network& network, const std::filesystem::path& path) {
  // Stars and feeders' buses are in no export, and go with their neighbours.
  std::vector<bool> is_fed(network.buses.size());
  for (const Branch& branch : network.branches) {
    if (is_feeder(branch)) is_fed[branch.to] = true;
  }
  tables::CsvWriter table(path, {"bus", "substation", "latitude", "longitude", "carried"});
  for (std::size_t index = 0; index < network.buses.size(); ++index) {
    const Bus& bus = network.buses[index];
    if (!is_fed[index] && !bus.is_star())
      table.row(bus.number, bus.substation, bus.latitude_deg, bus.longitude_deg, "yes");
  }
  table.finish();
}

}  // namespace meridian::grid
