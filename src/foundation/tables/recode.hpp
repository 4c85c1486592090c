#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace meridian::tables {

// Between encodings as iconv names them. Nothing if either is unknown, or the text isn't in the first.
std::optional<std::string> recode(std::string_view text, const char* from, const char* to);

}  // namespace meridian::tables
