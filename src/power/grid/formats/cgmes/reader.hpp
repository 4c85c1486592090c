#pragma once

#include "grid/case_file.hpp"
#include "grid/formats/cgmes/package.hpp"

namespace meridian::grid::cgmes {

// CGMES 2.4.15 or 3.0: EQ and SSH, with any TP, SV, GL and boundary files. `name` stands for them all.
ImportedCase read_model(std::vector<File> files, const std::string& name);

}  // namespace meridian::grid::cgmes
