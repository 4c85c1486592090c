#include "frames/sighting.hpp"

namespace meridian::frames {
namespace {

constexpr std::uint32_t sighting_time_base = 1'000'000;  // A device's own may be as coarse as its frames.

}  // namespace

Bytes encode_sighting(const StationConfiguration& configuration, const Sighting& sighting) {
  Bytes body;
  Writer(body).raw(as_bytes(sighting_label));
  Writer{body}(sighting);
  return c37118::encode_frame({c37118::FrameType::header, configuration.shape.stream_id,
                               c37118::stamp_of(std::max(sighting.time, Instant{}), sighting_time_base)},
                              body);
}

std::optional<Sighting> decode_sighting(ByteView frame) {
  const auto header = is_sighting(frame) ? c37118::read_header(frame) : std::nullopt;
  if (!header) return std::nullopt;
  try {
    auto sighting = decode<Sighting>(c37118::body_of(frame).subspan(sighting_label.size()));
    sighting.time = c37118::time_of(header->stamp, sighting_time_base);
    return sighting;
  } catch (const Malformed&) {
    return std::nullopt;
  }
}

std::optional<Placement> place_sighting(ByteView frame, SlotRate rate) {
  const std::optional<Sighting> sighting = decode_sighting(frame);
  if (!sighting) return std::nullopt;
  return Placement{.slot = rate.at_or_before(sighting->time + off_grid_max), .on_grid = true};
}

std::optional<Placement> place_frame_or_sighting(const StationConfiguration& configuration, ByteView frame,
                                                 SlotRate rate) {
  if (is_sighting(frame)) return place_sighting(frame, rate);
  FrameShape shape = configuration.shape;
  if (configuration.doubt == Doubt::guess && frame.size() <= data_frame_bytes_max)
    shape.bytes = static_cast<std::uint16_t>(frame.size());
  return place(shape, frame, rate);
}

}  // namespace meridian::frames
