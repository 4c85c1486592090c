#pragma once

#include <nlohmann/json.hpp>

#include "iec104/asdu.hpp"
#include "switching/points.hpp"
#include "tables/csv_reader.hpp"

namespace meridian::scada {

// One row of points.csv: a point of the SCADA server, and the equipment that it is of.
struct PointRow {
  iec104::CommonAddress station = 1;
  iec104::ObjectAddress address = 0;
  nlohmann::json equipment;  // As POST /api/v1/topology names it.
  std::string subject;       // The same in all the rows of one piece of equipment.
  bool inverted = false;     // On means open.
  double scale = 1;          // A position, ratio or analog is value × scale + offset.
  double offset = 0;
  std::string where;  // "points.csv:17"
  // Only an analog has these: its cells under `analog_columns`.
  std::vector<std::string> analog;
};

// What points.csv and analogs.csv have in common.
inline const std::vector<std::string_view> analog_columns{"quantity", "sigma",  "bus",       "to_bus",
                                                          "circuit",  "branch", "equipment", "end"};

inline const std::vector<std::string_view> required_point_columns{"ioa"};

// Throws Error, naming the file, line and cause.
std::vector<PointRow> read_points(tables::CsvReader table);

// Gives one subject to rows that name one piece of equipment in different ways.
void find_subjects(std::vector<PointRow>& rows, const switching::Points& points);

}  // namespace meridian::scada
