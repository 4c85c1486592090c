#include "grid/places_table.hpp"

#include <map>

#include "grid/table_names.hpp"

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
  std::map<std::string, std::int32_t, std::less<>> substations;
  while (table.next()) {
    const BusIndex index = buses.bus_in(number);
    if (listed[index]) table.fail("bus {} is listed twice", table.text(number));
    listed[index] = true;
    Bus& bus = network.buses[index];
    if (table.has(substation)) {
      // Past every number in use, until they are renumbered below.
      const auto unused = static_cast<std::int32_t>(network.buses.size() + substations.size());
      bus.substation = substations.emplace(table.keyword(substation), unused).first->second;
    }
    if (!table.has(latitude) && !table.has(longitude)) continue;
    bus.latitude_deg = table.number(latitude);
    bus.longitude_deg = table.number(longitude);
    if (std::abs(bus.latitude_deg) > 90) table.fail_cell(latitude, "from -90 to 90 degrees");
    if (std::abs(bus.longitude_deg) > 360) table.fail_cell(longitude, "from -180 to 360 degrees");
  }
  renumber_substations(network);
}

}  // namespace meridian::grid
