#pragma once

#include <algorithm>
#include <memory>

#include "c37118/configuration.hpp"
#include "wire/frame_record.hpp"

namespace meridian::frames {

// Some devices cut their stamps to whole milliseconds.
constexpr Duration off_grid_max = 1ms;

constexpr std::size_t configuration_bytes_max = 32 << 10;
constexpr std::size_t data_frame_bytes_max = 8 << 10;

// What every data frame of one configuration has in common.
struct FrameShape {
  std::uint32_t time_base = 0;
  std::uint16_t stream_id = 0;
  std::uint16_t bytes = 0;
  std::int16_t data_rate = 0;
};

// What the reader of a plain device says of the frames that go under a configuration. It stands in the
// configuration frame's own stamp, so that a station's proof covers it and it reaches the archive unchanged.
enum class Doubt : std::uint8_t {
  none,
  guess,       // They may have been made under another.
  retraction,  // So may their copies that went on earlier with no doubt.
};

// A configuration frame that describes one station alone. A stream of many is split before it gets here.
struct StationConfiguration {
  // What each data frame needs comes first, in one cache line.
  wire::ConfigTag tag = 0;
  FrameShape shape;
  StationId station = 0;
  Doubt doubt = Doubt::none;

  // Set if its reader records sightings (sighting.hpp), so that its frames are good only as far as those
  // confirm them. It stands for the device, its stream and the PMU, which keeps two sources of one station
  // apart. Like a doubt, it stands in the stamp.
  std::optional<std::uint16_t> sighted_stream;
  std::uint16_t cut = 0;  // With it: where the reader took the PMU's block from, as cut_of gives it.
  // With it: the publisher had given notice of a change, and had yet to say what had changed.
  bool may_be_outdated = false;
  Bytes frame;
  Digest hash{};
  c37118::Configuration parsed;

  [[nodiscard]] const c37118::Pmu& pmu() const { return parsed.pmus.front(); }
};

using ConfigurationPtr = std::shared_ptr<const StationConfiguration>;

// Throws Malformed unless the frame is sound, within the limits above, and describes exactly one PMU, whose
// id or stream id is `station`.
ConfigurationPtr parse_configuration(StationId station, ByteView frame);
ConfigurationPtr with_doubt(const StationConfiguration& configuration, Doubt doubt);
ConfigurationPtr as_maybe_outdated(const StationConfiguration& sighted);
Doubt doubt_in(ByteView configuration);  // Without parsing it. Any bytes give an answer.
c37118::Stamp stamp_for_sighted_stream(std::uint16_t stream_id, std::uint16_t cut = 0);

// What a data frame's header says of its time.
struct Placement {
  Slot slot = 0;         // The nearest, unless `past_slot` is set.
  bool on_grid = false;  // False for a stamp between slots, and within a leap second.
  std::uint8_t time_quality = 0;
  // Above zero for a frame that a device faster than the site is due to send this long after `slot`, and
  // before the next. It is a good reading for the archive, and belongs to no estimate.
  Duration past_slot{};
};

// Of a device that is faster than the site. Stores allow a station the largest frame for each slot, and this
// leaves half of that for proofs and repeats.
constexpr std::size_t slot_bytes_max = data_frame_bytes_max / 2;

// How many frames such a device may send for one slot: 1 unless it is faster than the site. A rate at which
// no frames would fit those bytes earns no more room than the highest that a model can state.
constexpr int frames_a_slot(int data_rate, SlotRate rate) {
  const auto frames_at = [&](int per_second) { return (per_second + rate.per_second - 1) / rate.per_second; };
  const int frames = frames_at(std::max(data_rate, 1));
  return frames * c37118::frame_bytes_min <= slot_bytes_max ? frames : frames_at(grid::station_rate_max);
}
// The same from a configuration frame, without parsing it. Any bytes give a number within that range.
int frames_a_slot(ByteView configuration, SlotRate rate);

// Nothing unless `frame` is a data frame of this configuration, with the right id, size and checksum.
std::optional<Placement> place(FrameShape shape, ByteView frame, SlotRate rate);
inline std::optional<Placement> place(const StationConfiguration& configuration, ByteView frame,
                                      SlotRate rate) {
  return place(configuration.shape, frame, rate);
}

}  // namespace meridian::frames
