#include "devices/station_split.hpp"

#include <algorithm>

#include "c37118/data.hpp"

namespace meridian::devices {

StationSplit::StationSplit(const c37118::Configuration& stream, std::span<const WantedStation> stations,
                           const std::function<void(const std::string& cause)>& on_trouble) {
  const bool alone = stream.pmus.size() == 1;
  for (const auto& [station, pmu_id] : stations) {
    const std::uint16_t id =
        pmu_id.value_or(alone && stream.stream_id == station ? stream.pmus[0].id : station);
    if (const auto count = std::ranges::count(stream.pmus, id, &c37118::Pmu::id); count != 1) {
      on_trouble(
          fmt::format("its stream has {} PMUs with the id {}{}", count, id,
                      count == 0 && !pmu_id ? "; if it goes by another, put pmu=N in its address" : ""));
      continue;
    }
    std::size_t offset = 0;
    auto pmu = stream.pmus.begin();
    for (; pmu->id != id; ++pmu) offset += c37118::block_bytes(*pmu);
    const bool untouched = alone && (stream.stream_id == station || id == station);
    try {
      // With no stamp, or the hash would depend on when the device was asked.
      const Bytes frame = c37118::encode_configuration(
          {stream.type, untouched ? stream.stream_id : station, stream.time_base, {*pmu}, stream.data_rate});
      parts_.push_back({frames::parse_configuration(station, frame), offset, untouched});
    } catch (const Error& error) {
      on_trouble(error.what());
    }
  }
}

bool StationSplit::has(StationId station) const {
  return std::ranges::any_of(parts_,
                             [&](const Part& part) { return part.configuration->station == station; });
}

void StationSplit::split(
    const c37118::Header& header, ByteView frame,
    const std::function<void(const frames::ConfigurationPtr&, ByteView frame)>& on_frame) {
  for (const Part& part : parts_) {
    if (!part.untouched) {
      c37118::begin_frame(frame_, {c37118::FrameType::data, part.configuration->station, header.stamp});
      Writer(frame_).raw(c37118::body_of(frame).subspan(
          part.offset, part.configuration->shape.bytes - c37118::frame_bytes_min));
      c37118::finish_frame(frame_);
    }
    on_frame(part.configuration, part.untouched ? frame : ByteView(frame_));
  }
}

}  // namespace meridian::devices
