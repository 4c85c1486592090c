#include "scada/point_table.hpp"

#include "tables/text.hpp"

namespace meridian::scada {

std::vector<PointRow> read_points(tables::CsvReader table) {
  constexpr std::size_t rows_max = 1'000'000;
  constexpr std::size_t name_bytes_max = 512;
  const tables::Column station = table.column("common_address"), address = table.column("ioa"),
                       equipment = table.column("equipment"), bus = table.column("bus"),
                       to_bus = table.column("to_bus"), circuit = table.column("circuit"),
                       inverted = table.column("inverted"), scale = table.column("scale"),
                       offset = table.column("offset");
  table.warn_of_unread_columns();
  const auto name_in = [&](tables::Column column) {
    const std::string_view name = table.text(column);
    if (name.size() > name_bytes_max || tables::printable(name) != name)
      table.fail_cell(column, fmt::format("one line of UTF-8 text, of up to {} bytes", name_bytes_max));
    return name;
  };
  std::map<std::string, std::int64_t> lines;
  const auto claim = [&](const std::string& what) {
    if (const auto [first, fresh] = lines.emplace(tables::lower_case(what), table.line()); !fresh)
      table.fail("{} is already on line {}", what, first->second);
  };
  std::vector<PointRow> rows;
  while (table.next()) {
    if (rows.size() == rows_max) table.fail("this table can have at most {} points", rows_max);
    PointRow& row = rows.emplace_back();
    row.where = table.where();
    if (station) row.station = static_cast<iec104::CommonAddress>(table.integer(station, 1, 65'534));
    row.address = static_cast<iec104::ObjectAddress>(table.integer(address, 0, iec104::object_address_max));
    claim(fmt::format("point {} of common address {}", row.address, row.station));
    if (table.has(equipment)) {
      row.equipment = {{"id", name_in(equipment)}};
    } else if (table.has(bus)) {
      constexpr auto most = std::numeric_limits<std::int32_t>::max();
      row.equipment = {{"bus", table.integer(bus, 0, most)},
                       {"to_bus", table.integer(to_bus, 0, most)},
                       {"circuit", name_in(circuit)}};
    } else {
      table.fail("give the mRID or name in the column equipment, or a branch's bus and to_bus");
    }
    row.inverted = table.has(inverted) && table.yes_no(inverted);
    row.scale = table.number_or(scale, 1);
    row.offset = table.number_or(offset, 0);
  }
  if (rows.empty()) table.fail("this table has no points");
  return rows;
}

}  // namespace meridian::scada
