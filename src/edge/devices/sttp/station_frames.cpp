#include "devices/sttp/station_frames.hpp"

#include <strings.h>

#include "tables/text.hpp"

namespace meridian::devices {

const sttp::Device& device_of(const sttp::Metadata& metadata, const WantedStation& wanted) {
  const int id = wanted.pmu_id.value_or(wanted.station);
  const auto is_it = [&](const auto& device) {
    return wanted.acronym.empty() ? device->access_id == id && !device->signals.empty()
                                  : strcasecmp(device->acronym.c_str(), wanted.acronym.c_str()) == 0;
  };
  const auto count = std::ranges::count_if(metadata, is_it);
  if (count == 1) return **std::ranges::find_if(metadata, is_it);
  if (!wanted.acronym.empty()) throw Error("the publisher has no device {}", tables::excerpt(wanted.acronym));
  throw Error("the publisher has {} devices with the AccessID {}; put ?device=ACRONYM in its address", count,
              id);
}

std::vector<sttp::Guid> StationFrames::bind(const sttp::Metadata& metadata,
                                            std::span<const WantedStation> stations) {
  Builders before = std::exchange(builders_, {});
  trouble_.clear();
  routed_index_.reset();
  std::vector<sttp::Guid> ids;
  for (const WantedStation& wanted : stations) {
    try {
      FrameBuilder builder(device_of(metadata, wanted), wanted.station, nominal_hz_);
      std::ranges::remove_copy(builder.signals(), std::back_inserter(ids), sttp::Guid{});
      const auto old = before.find(wanted);
      const bool is_unchanged = old != before.end() && old->second.signals() == builder.signals() &&
                                old->second.configuration()->hash == builder.configuration()->hash;
      builders_.emplace(wanted, std::move(is_unchanged ? old->second : builder));
    } catch (const Error& error) {
      trouble_ = fmt::format("station {}: {}", wanted.station, error.what());
    }
  }
  return ids;
}

void StationFrames::route(const sttp::SignalIndexPtr& index) {
  std::map<sttp::Guid, std::vector<Route>> by_id;
  for (auto& station : builders_) {
    for (std::size_t place = 0; const sttp::Guid& id : station.second.signals())
      by_id[id].push_back({&station, place++});
  }
  by_id.erase(sttp::Guid{});
  routes_.assign(index->size(), {});
  for (std::size_t number = 0; number < index->size(); ++number) {
    if (auto found = by_id.extract((*index)[number])) routes_[number] = std::move(found.mapped());
  }
  routed_index_ = index;
}

void StationFrames::add_packet(Duration now, const sttp::SignalIndexPtr& index,
                               std::span<const sttp::Value> values,
                               const std::function<void(Frame)>& on_frame) {
  if (index != routed_index_) route(index);
  Builders::value_type* station = nullptr;
  const FrameBuilder::OnFrame pass_on = [&](Instant stamp, ByteView frame) {
    on_frame(
        {station->first, station->second.configuration(), stamp, {frame.begin(), frame.end()}, {true, now}});
  };
  std::vector<Builders::value_type*> touched;
  for (const sttp::Value& value : values) {
    for (const Route& way : routes_[value.signal]) {
      if (std::exchange(station, way.station) != way.station) touched.push_back(station);
      station->second.add(now, way.place, value, pass_on);
    }
  }
  // Silent devices are looked at only while others send: on a link that has stalled, the rest may yet come.
  if (now - swept_at_ >= 1s) {
    swept_at_ = now;
    for (auto& any : builders_) touched.push_back(&any);
  }
  for (Builders::value_type* next : touched) {
    station = next;
    station->second.finish_overdue(now, pass_on);
  }
}

}  // namespace meridian::devices
