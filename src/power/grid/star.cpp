#include "grid/star.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

namespace meridian::grid {

std::string unit_of(const Bus& bus) {
  if (bus.number < first_star_number || !bus.name.starts_with(star_name_prefix)) return "";
  std::istringstream name(bus.name.substr(star_name_prefix.size()));
  std::array<std::int32_t, 3> ends{};
  char dash = 0;
  std::string circuit;
  if (!std::getline(name >> ends[0] >> dash >> ends[1] >> dash >> ends[2], circuit)) return bus.name;
  std::ranges::sort(ends);
  return fmt::format("{}{}{}", star_name_prefix, fmt::join(ends, "-"), circuit);
}

}  // namespace meridian::grid
