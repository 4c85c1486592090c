#pragma once

#include <cstdint>
#include <string_view>

namespace meridian::site {

// The releases that differ in their messages and formats. A release's number here is also its format of
// meridian.toml, and the protocol with which its nodes join.
enum class Release : std::uint8_t { v0_1 = 1, v0_2, v0_3, v0_4, v0_5, v0_6, current = v0_6 };

// Of a version such as "0.2.0". A later program can do all that this one can.
constexpr Release release_of(std::string_view version) {
  if (version.starts_with("0.1.")) return Release::v0_1;
  if (version.starts_with("0.2.")) return Release::v0_2;
  if (version.starts_with("0.3.")) return Release::v0_3;
  if (version.starts_with("0.4.")) return Release::v0_4;
  return version.starts_with("0.5.") ? Release::v0_5 : Release::current;
}

}  // namespace meridian::site
