#include "estimation/finding_names.hpp"

#include "base/error.hpp"
#include "grid/captions.hpp"

namespace meridian::estimation {

std::string name_at_bus(const Finding& finding, std::string_view number_or_name) {
  std::size_t start = number_or_name.size();
  while (start > 0 && number_or_name[start - 1] >= '0' && number_or_name[start - 1] <= '9') --start;
  return std::string(names_a_bus(finding) ? "bus " : "ZI").append(number_or_name.substr(start));
}

FindingName name_of(const grid::Model& model, const Finding& finding) {
  const auto entry = [&](const auto& table) -> const auto& {
    if (static_cast<std::size_t>(finding.index) >= table.size())
      throw Malformed("a finding is not in its model");
    return table[finding.index];
  };
  if (finding == unconfirmed_model) return {};
  const auto& buses = model.network.buses;
  switch (finding.subject) {
    case Subject::station:
      entry(model.stations);
      return {finding.index, ""};
    case Subject::channel:
      return {entry(model.channels).station, entry(model.channels).name};
    case Subject::breaker:
      return {entry(model.breakers).station, entry(model.breakers).bit_name};
    case Subject::zero_injection:
      return {-1, name_at_bus(finding, std::to_string(entry(buses).number))};
    case Subject::branch:
      entry(model.network.branches);
      return {-1, grid::key_of(model.network, finding.index)};
    case Subject::concentrator:
      return {-1, fmt::format("node {}", finding.index)};
  }
  throw Malformed("a finding has an unknown subject");
}

}  // namespace meridian::estimation
