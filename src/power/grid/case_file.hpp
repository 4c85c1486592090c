#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "grid/network.hpp"

namespace meridian::grid {

// How the note starts that a case gets if it has no frequency.
constexpr std::string_view note_on_frequency = "the grid is taken to run at";

struct ImportedCase {
  Network network;
  std::string format;              // "MATPOWER", "PSS/E RAW v33"
  std::vector<std::string> notes;  // What was approximated or left out, for the user.
};

// A MATPOWER or PSS/E RAW case or a zip of CGMES files, told apart by content. `name` stands for the file in
// errors. Each bus is its own substation unless transformers join it to others. Throws Error, naming the
// file, line and cause.
ImportedCase parse_case(std::string_view text, const std::string& name);

// The same from a file, or from a folder of CGMES files. Substations and coordinates come from
// NAME_places.csv beside NAME.m, if it exists.
ImportedCase import_case(const std::filesystem::path& path);
inline Network read_case(const std::filesystem::path& path) { return import_case(path).network; }

// A MATPOWER case that parse_case reads back bit for bit, with names, circuits and places in extra fields.
std::string format_case(const Network& network);
void write_case(const std::filesystem::path& path, const Network& network);

}  // namespace meridian::grid
