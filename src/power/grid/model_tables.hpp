#pragma once

#include <filesystem>
#include <string>

#include "grid/model.hpp"
#include "tables/csv_reader.hpp"

namespace meridian::grid {

struct TableFiles {
  std::filesystem::path stations;
  std::filesystem::path channels;
  std::filesystem::path breakers;  // Empty if there is no such table.
  std::filesystem::path limits;    // The same.
  std::filesystem::path ranges;    // The same. What it says becomes part of the network.
};

// Stations come out by increasing id, and each one's channels in the order of their rows. The model is
// not yet sealed. Throws Error, naming the file, line and cause.
Model read_model(Network network, const TableFiles& files);

// The same from the tables' contents.
struct TableTexts {
  std::string stations;
  std::string channels;
  std::string breakers;  // Empty if there is no such table.
  std::string limits;    // The same.
};
Model parse_model(Network network, const TableTexts& texts);

// limits.csv alone, for a model whose stations come from elsewhere. At a bus that is empty in the case, a row
// of zeros confirms the zero injection, and any other row ends it.
void read_limits(const std::filesystem::path& file, Model& model);

// ranges.csv alone. Its rows replace the ranges that the network has, but carried ones only widen them.
void read_ranges(Network& network, const std::filesystem::path& file);
void write_ranges(const Network& network, const std::filesystem::path& file);  // As carried rows.

// Branches are named by bus, to_bus and circuit. Reading these back gives the same model.
TableTexts format_tables(const Model& model);
void write_tables(const Model& model, const TableFiles& files);

}  // namespace meridian::grid
