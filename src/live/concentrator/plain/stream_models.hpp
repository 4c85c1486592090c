#pragma once

#include <map>

#include "devices/address.hpp"
#include "devices/source.hpp"
#include "site/site.hpp"

// What the site's models say of the streams that a concentrator reads.
namespace meridian::concentrator {

// With the parts that an address may leave out. Throws Error.
devices::DeviceAddress full_address_of(const grid::Station& station, const site::NodeSpec& reader);
devices::WantedStation wanted_at(const devices::DeviceAddress& address, const grid::Station& station,
                                 const site::Site& site);

struct StreamHistory {
  struct Period {
    Slot from_slot = 0;
    std::vector<devices::WantedStation> stations;  // Ascending. The stores take their frames from the reader.
  };
  devices::DeviceAddress address;
  std::vector<Period> periods;  // By slot. The first has stations.
};

// Each named stream's history from its slot on. One that no model ever gave to `reader` is left out. This
// blocks, as it unpacks every model since the earliest of those slots.
std::map<std::string, StreamHistory> read_stream_histories(const site::Site& site,
                                                           const site::NodeSpec& reader,
                                                           std::map<std::string, Slot> first_slots);

}  // namespace meridian::concentrator
