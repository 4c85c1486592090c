#include "devices/sttp/station_frames.hpp"

#include <strings.h>

#include "frames/sighting.hpp"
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
  if (!wanted.acronym.empty())
    throw Error("the publisher has {} device {}", count == 0 ? "no" : "more than one",
                tables::excerpt(wanted.acronym));
  throw Error("the publisher has {} devices with the AccessID {}; put ?device=ACRONYM in its address", count,
              id);
}

void StationFrames::set_nominal_hz(int nominal_hz) {
  if (std::exchange(nominal_hz_, nominal_hz) == nominal_hz) return;
  for (Builders* builders : {&builders_, &ended_}) {
    for (auto& [wanted, builder] : *builders) builder.set_nominal_hz(nominal_hz);
  }
}

std::vector<sttp::Guid> StationFrames::bind(const sttp::Metadata& metadata,
                                            std::span<const WantedStation> stations) {
  Builders before = std::exchange(builders_, {});
  trouble_.clear();
  routed_index_.reset();
  std::vector<sttp::Guid> ids;
  for (const WantedStation& wanted : stations) {
    try {
      FrameBuilder builder(device_of(metadata, wanted), wanted, nominal_hz_);
      std::ranges::remove_copy(builder.signals(), std::back_inserter(ids), sttp::Guid{});
      if (const auto old = before.find(wanted); old != before.end()) {
        FrameBuilder& former = old->second;
        if (former.is_like(builder)) {
          builder = std::move(former);
        } else {
          builder.succeed(former, passing_on(*old));
          if (builder.reads_otherwise_than(former)) relabelled_.insert(wanted);
        }
        before.erase(old);
      } else if (const auto ended = ended_.find(wanted);
                 ended != ended_.end() && ended->second.is_like(builder)) {
        builder.take_parts_of(ended->second);
      }
      builders_.emplace(wanted, std::move(builder));
    } catch (const Error& error) {
      trouble_ = fmt::format("station {}: {}", wanted.station, error.what());
    }
  }
  for (auto& old : before) {
    old.second.finish_all_but_the_newest(passing_on(old));
    // It is no longer wanted. After a hang-up, a notice may have been on its way.
    if (!stations.empty()) sight(old, sightings_[old.first].take_last());
  }
  if (!before.empty() || !builders_.empty()) ended_ = std::move(before);
  sightings_.clear();  // So each station's next frame opens a bracket.
  return ids;
}

void StationFrames::note_metadata(bool is_outdated) {
  if (std::exchange(is_metadata_outdated_, is_outdated) == is_outdated) return;
  sightings_.clear();
  outdated_.clear();
}

void StationFrames::sight_last_frames() {
  for (const auto& station : builders_) sight(station, sightings_[station.first].take_last());
}

void StationFrames::sight(const Builders::value_type& station,
                          std::optional<MetadataSightings::Moment> moment) {
  if (!moment || !on_sighting_) return;
  const frames::ConfigurationPtr& configuration = station.second.configuration();
  const frames::Sighting sighting{.time = moment->stamp,
                                  .follows_two_signs = relabelled_.erase(station.first) > 0};
  on_sighting_({station.first,
                configuration,
                moment->stamp,
                frames::encode_sighting(*configuration, sighting),
                {.live = false, .at = moment->at}});
}

FrameBuilder::OnFrame StationFrames::passing_on(const Builders::value_type& station) {
  return [this, &station](const frames::ConfigurationPtr& configuration, Instant stamp, ByteView bytes,
                          const Arrival& arrival) {
    Frame frame{station.first, configuration, stamp, {bytes.begin(), bytes.end()}, arrival};
    if (is_metadata_outdated_) {
      frames::ConfigurationPtr& marked = outdated_[configuration->hash];
      if (!marked) marked = frames::as_maybe_outdated(*configuration);
      frame.configuration = marked;
    } else if (arrival.live) {
      sight(station, sightings_[station.first].note_frame({stamp, arrival.at}));
    }
    on_frame_(std::move(frame));
  };
}

void StationFrames::route(const sttp::SignalIndexPtr& index) {
  std::map<sttp::Guid, std::size_t> numbers;
  for (std::size_t number = 0; const sttp::Guid& id : *index) numbers.emplace(id, number++);
  numbers.erase(sttp::Guid{});
  routes_.assign(index->size(), {});
  for (auto& station : builders_) {
    std::vector<bool> expected;
    for (const sttp::Guid& id : station.second.signals()) {
      const auto found = numbers.find(id);
      if (found != numbers.end()) routes_[found->second].push_back({&station, expected.size()});
      expected.push_back(found != numbers.end());
    }
    station.second.expect(std::move(expected));
  }
  routed_index_ = index;
}

void StationFrames::add_packet(Duration now, const sttp::SignalIndexPtr& index,
                               std::span<const sttp::Value> values) {
  if (index != routed_index_) route(index);
  std::vector<Builders::value_type*> touched;
  for (const sttp::Value& value : values) {
    for (const auto& [station, place] : routes_[value.signal]) {
      if (touched.empty() || touched.back() != station) touched.push_back(station);
      station->second.add(now, place, value, passing_on(*station));
    }
  }
  // Silent devices are looked at only while others send: on a link that has stalled, the rest may yet come.
  if (now - swept_at_ >= 1s) {
    swept_at_ = now;
    for (auto& any : builders_) {
      touched.push_back(&any);
      sight(any, sightings_[any.first].take_due(now));
    }
  }
  for (Builders::value_type* station : touched) station->second.finish_overdue(now, passing_on(*station));
}

}  // namespace meridian::devices
