#include "devices/whole_frames.hpp"

#include "c37118/big_endian.hpp"

namespace meridian::devices {
namespace {

constexpr std::uint32_t wrapping_time_base = 1'000'000;

// Stores allow a station as many frames in a slot as its configuration's rate gives.
frames::ConfigurationPtr wrapping_for(StationId station) {
  const c37118::Configuration empty{.stream_id = station,
                                    .time_base = wrapping_time_base,
                                    .pmus = {{.name = "WHOLE FRAMES", .id = station}},
                                    .data_rate = grid::station_rate_max};
  return frames::with_doubt(*frames::parse_configuration(station, c37118::encode_configuration(empty)),
                            frames::Doubt::guess);
}

}  // namespace

WholeFrames::WholeFrames(std::span<const WantedStation> stations) {
  for (const WantedStation& wanted : stations) configurations_[wanted.station] = nullptr;
}

void WholeFrames::wrap(ByteView frame, Instant stamp, const OnSplitFrame& on_frame) {
  if (configurations_.empty()) return;
  const std::size_t even_share = (frame.size() + configurations_.size() - 1) / configurations_.size();
  const std::size_t share = std::clamp(even_share, piece_bytes, 2 * piece_bytes);
  std::size_t offset = 0;
  for (auto& [station, configuration] : configurations_) {
    if (offset >= frame.size()) return;
    if (!configuration) configuration = wrapping_for(station);
    c37118::begin_frame(piece_,
                        {c37118::FrameType::data, station, c37118::stamp_of(stamp, wrapping_time_base)});
    c37118::put(piece_, static_cast<std::uint16_t>(offset));
    Writer(piece_).raw(frame.subspan(offset, std::min(share, frame.size() - offset)));
    c37118::finish_frame(piece_);
    on_frame(configuration, piece_);
    offset += share;
  }
}

}  // namespace meridian::devices
