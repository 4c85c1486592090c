#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace meridian::grid::cgmes {

// Of all files together, once unpacked. 11,000 buses take about 700 MiB with their TP and SV files.
constexpr std::uintmax_t package_bytes_max = std::uintmax_t{2} << 30;

struct File {
  std::string name;  // With those of the zips that it is in.
  std::string content;
};

// The XML files in a zip or folder, and in the zips inside it. Both throw Error.
std::vector<File> files_in_zip(std::string_view bytes, const std::string& name);
std::vector<File> files_in_folder(const std::filesystem::path& folder);

}  // namespace meridian::grid::cgmes
