#pragma once

#include "devices/address.hpp"
#include "devices/source.hpp"
#include "site/site.hpp"

// What the site's models say of the streams that a concentrator reads.
namespace meridian::concentrator {

// With the parts that an address may leave out. Throws Error.
devices::DeviceAddress full_address_of(const grid::Station& station, const site::NodeSpec& reader);
// Nothing if it has none, or one that can't be read.
std::optional<devices::DeviceAddress> sound_address_of(const grid::Station& station,
                                                       const site::NodeSpec& reader);
inline bool is_listed_by(const grid::Station& station, const site::NodeSpec& reader) {
  return std::ranges::count(station.concentrators, reader.name) > 0;
}
devices::WantedStation wanted_at(const devices::DeviceAddress& address, const grid::Station& station,
                                 const site::Site& site);

}  // namespace meridian::concentrator
