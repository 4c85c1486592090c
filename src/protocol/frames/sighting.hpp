#pragma once

// A data frame doesn't say which configuration it was made under, and a device may change without a sign. So
// whoever reads a device records each time that it gives its configuration, and the archive's readers call a
// frame good only between two such records that agree. docs/reference/acknowledged-link.md has the bytes.

#include "frames/station_configuration.hpp"

namespace meridian::frames {

// Two sightings further apart confirm nothing. A device that takes no commands repeats its configuration once
// a minute, and that may be lost once.
constexpr Duration sightings_apart_max = 130s;

// It travels and is signed like a data frame, under the configuration that was seen.
struct Sighting {
  Instant time;  // By the device's clock. Frames with this stamp or a later one came after it.
  std::uint16_t change_count = 0;
  // A status bit 10 is up, or the frames have another size, so the device may not yet go by this
  // configuration. Any PMU's bit counts: until then, nothing says which block is whose.
  bool announces = false;
  // Since the reader's last sighting, the stream has told of two changes that this PMU may not count.
  bool follows_two_signs = false;
  // Where the PMU was in the device's stream: a sum over the ids before it, and its block's place in a data
  // frame.
  std::uint16_t ids_ahead = 0, offset = 0, stream_frame_bytes = 0;
  // The stream's blocks differ in size, so in another order their status words would lie elsewhere.
  bool is_uneven = false;
  // Sums of the change counts of the PMUs before it and after it, and a tag of how the counts differ.
  std::uint16_t counts_ahead = 0, counts_behind = 0, count_pattern = 0;
  MERIDIAN_FIELDS(change_count, announces, follows_two_signs, ids_ahead, offset, stream_frame_bytes,
                  is_uneven, counts_ahead, counts_behind, count_pattern)
};

// A tag of a block's place. Two that are within 250 bytes in both numbers never share one.
constexpr std::uint16_t cut_of(std::size_t offset, std::size_t stream_frame_bytes) {
  return static_cast<std::uint16_t>(offset + 251 * stream_frame_bytes);
}

// As a C37.118 header frame.
Bytes encode_sighting(const StationConfiguration& configuration, const Sighting& sighting);
std::optional<Sighting> decode_sighting(ByteView frame);

constexpr std::string_view sighting_label = "seen 1";
constexpr std::size_t sighting_bytes = c37118::frame_bytes_min + sighting_label.size() + 17;

// Quick, and false for every data frame.
inline bool is_sighting(ByteView frame) {
  return frame.size() == sighting_bytes &&
         static_cast<c37118::FrameType>(frame[1] >> 4) == c37118::FrameType::header &&
         as_text(c37118::body_of(frame)).starts_with(sighting_label);
}

// As `place` does for a data frame.
std::optional<Placement> place_sighting(ByteView frame, SlotRate rate);

// All that the archive takes: those two, and under a guessed configuration a data frame of any size.
std::optional<Placement> place_frame_or_sighting(const StationConfiguration& configuration, ByteView frame,
                                                 SlotRate rate);

}  // namespace meridian::frames
