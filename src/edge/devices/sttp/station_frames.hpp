#pragma once

#include <set>

#include "devices/sttp/frame_builder.hpp"
#include "devices/sttp/metadata_sightings.hpp"
#include "sttp/subscriber_session.hpp"

namespace meridian::devices {

// Finds wanted stations among a publisher's devices, and sorts its values into their frames. It has no clock
// or socket of its own.
class StationFrames {
 public:
  struct Frame {
    WantedStation wanted;
    frames::ConfigurationPtr configuration;
    Instant stamp;
    Bytes bytes;
    Arrival arrival;
  };

  // A sighting's bytes are as frames::encode_sighting gives them. `on_sighting` may be empty.
  StationFrames(int nominal_hz, std::function<void(Frame)> on_frame,
                std::function<void(Frame)> on_sighting = {})
      : nominal_hz_(nominal_hz), on_frame_(std::move(on_frame)), on_sighting_(std::move(on_sighting)) {}

  void set_nominal_hz(int nominal_hz);
  // Returns the signals to subscribe to. A station whose device is as before goes on undisturbed.
  std::vector<sttp::Guid> bind(const sttp::Metadata& metadata, std::span<const WantedStation> stations);
  // Why some station was left out, if one was.
  [[nodiscard]] const std::string& trouble() const { return trouble_; }

  // Between the publisher's notice of a change and its new metadata. The notice doesn't say whose change it
  // is, so all frames meanwhile go on under configurations that say that they may be outdated.
  void note_metadata(bool is_outdated);
  void sight_last_frames();  // As its reader leaves.
  void add_packet(Duration now, const sttp::SignalIndexPtr& index, std::span<const sttp::Value> values);

 private:
  using Builders = std::map<WantedStation, FrameBuilder>;
  struct Route {
    Builders::value_type* station = nullptr;
    std::size_t place = 0;
  };

  [[nodiscard]] FrameBuilder::OnFrame passing_on(const Builders::value_type& station);
  void sight(const Builders::value_type& station, std::optional<MetadataSightings::Moment> moment);
  void route(const sttp::SignalIndexPtr& index);

  int nominal_hz_;
  std::function<void(Frame)> on_frame_, on_sighting_;
  Builders builders_, ended_;
  std::string trouble_;
  sttp::SignalIndexPtr routed_index_;
  std::vector<std::vector<Route>> routes_;  // By a signal's number. Two stations may read one device.
  Duration swept_at_{};
  bool is_metadata_outdated_ = false;
  std::map<Digest, frames::ConfigurationPtr> outdated_;  // By the configuration without that mark.
  std::map<WantedStation, MetadataSightings> sightings_;
  std::set<WantedStation> relabelled_;  // Since their last sighting. Their configurations may not show it.
};

// The only device that has the station's acronym or id. Throws Error.
const sttp::Device& device_of(const sttp::Metadata& metadata, const WantedStation& wanted);

}  // namespace meridian::devices
