#pragma once

#include <memory>

#include "c37118/configuration.hpp"
#include "wire/frame_record.hpp"

namespace meridian::frames {

constexpr std::size_t configuration_bytes_max = 32 << 10;
constexpr std::size_t data_frame_bytes_max = 8 << 10;

// A configuration frame that describes one station alone. A stream of many is split before it gets here.
struct StationConfiguration {
  StationId station = 0;
  Bytes frame;
  Digest hash{};
  wire::ConfigTag tag = 0;
  c37118::Configuration parsed;
  std::size_t data_frame_bytes = 0;

  [[nodiscard]] const c37118::Pmu& pmu() const { return parsed.pmus.front(); }
};

using ConfigurationPtr = std::shared_ptr<const StationConfiguration>;

// Throws Malformed unless the frame is sound, within the limits above, and describes exactly one PMU, whose
// id or stream id is `station`.
ConfigurationPtr parse_configuration(StationId station, ByteView frame);

// What a data frame's header says of its time.
struct Placement {
  Slot slot = 0;         // The nearest.
  bool on_grid = false;  // False for a stamp between slots, and within a leap second.
  std::uint8_t time_quality = 0;
  // From a device faster than the site, between two slots. It is dropped, as the archive would take it for a
  // conflict with the frame that belongs to the slot.
  bool surplus = false;
};

// Nothing unless `frame` is a data frame of this configuration, with the right id, size and checksum.
std::optional<Placement> place(const StationConfiguration& configuration, ByteView frame, SlotRate rate);

}  // namespace meridian::frames
