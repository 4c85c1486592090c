#include "operations/models/shared_streams.hpp"

#include <map>

#include "base/error.hpp"
#include "devices/address.hpp"

namespace meridian::operations {

std::vector<std::vector<grid::Station*>> shared_streams(grid::Model& model) {
  std::map<std::string, std::vector<grid::Station*>> by_name;
  for (grid::Station& station : model.stations) {
    if (station.address.empty()) continue;
    try {
      devices::DeviceAddress address = devices::parse_address(station.address);
      address.stream_id = address.stream_id.value_or(station.id);
      by_name[devices::name_of_stream(address)].push_back(&station);
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): nobody reads it, and its concentrators say why.
    }
  }
  std::vector<std::vector<grid::Station*>> streams;
  for (auto& [name, stations] : by_name) {
    if (stations.size() > 1) streams.push_back(std::move(stations));
  }
  return streams;
}

}  // namespace meridian::operations
