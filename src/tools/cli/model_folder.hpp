#pragma once

#include "grid/model_tables.hpp"
#include "grid/places_table.hpp"
#include "site/folder.hpp"

namespace meridian::cli {

// Makes a folder that `meridian model stage` takes.
inline void write_model_folder(const std::filesystem::path& folder, const grid::Model& model) {
  std::filesystem::create_directories(folder);
  site::write_model_files(folder, model);
  // grid.m has these too, but the EMS's next file will take its place.
  grid::write_ranges(model.network, folder / "ranges.csv");
  grid::write_places(model.network, folder / "grid_places.csv");
}

}  // namespace meridian::cli
