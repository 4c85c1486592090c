#pragma once

#include "grid/case_file.hpp"

namespace meridian::grid {

// PSS/E RAW, versions 32 to 36. Lines end with LF.
ImportedCase parse_raw(std::string_view text, const std::string& name);

}  // namespace meridian::grid
