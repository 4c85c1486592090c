#include "concentrator/plain/stream_models.hpp"

#include "site/history/history.hpp"

namespace meridian::concentrator {
namespace {

std::uint16_t tag_of(const std::string& device) {
  return Reader(sha256(as_bytes(device))).read<std::uint16_t>();
}

// In the site's first model, which is the same on all its machines, for ever.
std::optional<devices::DeviceAddress> first_address_of(StationId id, const site::Site& site) {
  const grid::Model& model = *(site.history ? site.history->origin->models : site.models).front().model;
  const grid::StationIndex index = model.find_station(id);
  if (index < 0 || model.stations[index].address.empty()) return std::nullopt;
  try {
    return devices::parse_address(model.stations[index].address);
  } catch (const Error&) {
    return std::nullopt;
  }
}

}  // namespace

devices::DeviceAddress full_address_of(const grid::Station& station, const site::NodeSpec& reader) {
  devices::DeviceAddress address = devices::parse_address(station.address);
  address.stream_id = address.stream_id.value_or(station.id);
  if (address.transport == devices::Transport::push && address.data_port == 0)
    address.data_port = reader.c37118_port;
  return address;
}

std::optional<devices::DeviceAddress> sound_address_of(const grid::Station& station,
                                                       const site::NodeSpec& reader) {
  if (station.address.empty()) return std::nullopt;
  try {
    return full_address_of(station, reader);
  } catch (const Error&) {
    return std::nullopt;
  }
}

// Devices may share a stream's id. A station's first has no tag, so that its sightings of any release agree.
devices::WantedStation wanted_at(const devices::DeviceAddress& address, const grid::Station& station,
                                 const site::Site& site) {
  devices::WantedStation wanted{station.id, address.pmu_id, address.acronym};
  if (address.transport == devices::Transport::sttp) {
    wanted.rate = station.rate;
    wanted.device_tag = tag_of(
        fmt::format("{} {} {}", address.device.text(), address.acronym, address.pmu_id.value_or(station.id)));
    wanted.usual_rate = site.settings.rate.per_second;
    return wanted;
  }
  const std::optional<devices::DeviceAddress> first = first_address_of(station.id, site);
  if (const std::string device = address.device.text(); !first || first->device.text() != device)
    wanted.device_tag = tag_of(device);
  wanted.first_pmu_id = first ? first->pmu_id.value_or(station.id) : station.id;
  return wanted;
}

}  // namespace meridian::concentrator
