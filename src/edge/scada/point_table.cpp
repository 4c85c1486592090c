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
  std::vector<tables::Column> of_analog;
  of_analog.reserve(analog_columns.size());
  for (const std::string_view name : analog_columns) of_analog.push_back(table.column(name));
  const tables::Column quantity = of_analog[0], sigma = of_analog[1];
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
    if (table.has(quantity)) {
      if (const std::string word = table.keyword(quantity); word != "mw" && word != "mvar" && word != "kv")
        table.fail_cell(quantity, "mw, mvar or kv for an analog, and otherwise empty");
      if (table.number(sigma) <= 0) table.fail_cell(sigma, "more than 0");
      if (!table.has(bus) && !table.has(equipment))
        table.fail("give an analog's bus, or its equipment and end");
      for (const tables::Column column : of_analog) row.analog.emplace_back(name_in(column));
      row.analog[1] = fmt::format("{:e}", table.number(sigma));  // This table may have decimal commas.
    } else if (table.has(equipment)) {
      row.subject = name_in(equipment);
      row.equipment = {{"id", row.subject}};
    } else if (table.has(bus)) {
      constexpr auto most = std::numeric_limits<std::int32_t>::max();
      const auto near = table.integer(bus, 0, most), far = table.integer(to_bus, 0, most);
      row.subject = fmt::format("{}\n{}\n{}", std::min(near, far), std::max(near, far), name_in(circuit));
      row.equipment = {{"bus", near}, {"to_bus", far}, {"circuit", name_in(circuit)}};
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

void find_subjects(std::vector<PointRow>& rows, const switching::Points& points) {
  constexpr auto kind = switching::Kind::branch;
  for (PointRow& row : rows) {
    if (!row.analog.empty()) continue;
    const nlohmann::json& name = row.equipment;
    try {
      const switching::Point point = name.contains("id")
                                         ? points.find(name["id"].get<std::string>(), kind)
                                         : points.find(name["bus"], name["to_bus"], name["circuit"], kind);
      row.subject = fmt::format("\n{}", point.id);
    } catch (const Error&) {
      continue;  // It is a tap changer or shunt, or only a later model has it.
    }
  }
}

}  // namespace meridian::scada
