#include "devices/station_split.hpp"

#include <algorithm>
#include <ranges>

#include "c37118/data.hpp"

namespace meridian::devices {

StationSplit::StationSplit(const c37118::Configuration& stream, std::span<const WantedStation> stations,
                           const std::function<void(const std::string& cause)>& on_trouble,
                           const std::optional<c37118::Configuration>& before, bool needs_pmu_ids)
    : time_base_(stream.time_base), whole_(stations) {
  const std::size_t frame_bytes = c37118::data_frame_bytes(stream);
  const bool alone = stream.pmus.size() == 1;
  const bool is_lone_device =
      alone && !needs_pmu_ids && std::ranges::none_of(stations, [&](const WantedStation& other) {
        return !other.pmu_id && other.station == stream.pmus[0].id;
      });
  for (const auto& [station, pmu_id, acronym, rate, device_tag, first_pmu_id, usual_rate] : stations) {
    const std::uint16_t id =
        pmu_id.value_or(is_lone_device && stream.stream_id == station ? stream.pmus[0].id : station);
    if (const auto count = std::ranges::count(stream.pmus, id, &c37118::Pmu::id); count != 1) {
      const std::string remedy =
          count > 0 ? ""
          : alone ? fmt::format("; if PMU {0} is this station, put pmu={0} in its address", stream.pmus[0].id)
          : pmu_id ? ""
                   : "; if it goes by another, put pmu=N in its address";
      on_trouble(fmt::format("its stream has {} PMUs with the id {}{}", count, id, remedy));
      continue;
    }
    if (!pmu_id && id != station) unnamed_pmu_ = {station, id};
    std::size_t offset = 0;
    auto pmu = stream.pmus.begin();
    for (; pmu->id != id; ++pmu) offset += c37118::block_bytes(*pmu);
    const bool untouched = alone && (stream.stream_id == station || id == station);
    const std::uint16_t cut = frames::cut_of(c37118::header_bytes + offset, frame_bytes);
    const std::uint16_t source =
        stream.stream_id + device_tag + (alone ? 0 : 251 * (id - first_pmu_id.value_or(id)));
    try {
      // Never with the device's stamp, or the hash would depend on when the device was asked.
      const auto stamped = [&](c37118::Stamp stamp) {
        return frames::parse_configuration(
            station, c37118::encode_configuration({stream.type,
                                                   untouched ? stream.stream_id : station,
                                                   stream.time_base,
                                                   {*pmu},
                                                   stream.data_rate},
                                                  stamp));
      };
      parts_.push_back({stamped({}), stamped(frames::stamp_for_sighted_stream(source, cut)),
                        static_cast<std::size_t>(pmu - stream.pmus.begin()), offset, untouched});
    } catch (const Error& error) {
      on_trouble(error.what());
    }
  }
  keeps_every_byte_ =
      std::ranges::all_of(std::views::iota(std::size_t{0}, stream.pmus.size()),
                          [&](auto index) { return std::ranges::count(parts_, index, &Part::position) > 0; });
  if (!before || c37118::data_frame_bytes(*before) != frame_bytes) return;
  const StationSplit earlier(*before, stations, [](const std::string&) {}, {}, alone && needs_pmu_ids);
  for (Part& part : parts_) part.is_new = !earlier.has(part.configuration->station);
  std::ranges::copy_if(earlier.parts_, std::back_inserter(departed_),
                       [&](const Part& part) { return !has(part.configuration->station); });
}

bool StationSplit::has(StationId station) const {
  return std::ranges::any_of(parts_,
                             [&](const Part& part) { return part.configuration->station == station; });
}

void StationSplit::split(const c37118::Header& header, ByteView frame, const Arrival& arrival,
                         const OnFrame& on_frame) {
  const auto pass = [&](Part& part, frames::Doubt doubt) {
    const bool marked = doubt != frames::Doubt::none;
    if (marked && (!part.doubtful || part.doubtful->doubt != doubt))
      part.doubtful = frames::with_doubt(*part.configuration, doubt);
    if (!part.untouched) {
      c37118::begin_frame(frame_, {c37118::FrameType::data, part.configuration->station, header.stamp});
      Writer(frame_).raw(c37118::body_of(frame).subspan(
          part.offset, part.configuration->shape.bytes - c37118::frame_bytes_min));
      c37118::finish_frame(frame_);
    }
    on_frame(marked ? part.doubtful : part.sighted, part.untouched ? frame : ByteView(frame_));
  };
  const Fit fit = arrival.fit;
  const bool may_be_of_another = fit == Fit::guess || fit == Fit::unsure;
  if (fit == Fit::none || header.stamp.fraction >= time_base_ || (may_be_of_another && !keeps_every_byte_))
    whole_.wrap(frame, arrival.stamp, on_frame);
  if (fit == Fit::none) return;
  for (Part& part : parts_) {
    const bool is_guess = fit == Fit::guess || (fit == Fit::second && part.is_new);
    pass(part, is_guess ? frames::Doubt::guess : frames::Doubt::none);
  }
  if (fit != Fit::second) return;
  for (Part& part : departed_) pass(part, frames::Doubt::retraction);
}

void StationSplit::split(const StreamSighting& sighting, const OnFrame& on_frame) const {
  for (const Part& part : parts_)
    on_frame(part.sighted, frames::encode_sighting(*part.sighted, sighting.pmus.at(part.position)));
}

}  // namespace meridian::devices
