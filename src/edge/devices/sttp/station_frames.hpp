#pragma once

#include "devices/sttp/frame_builder.hpp"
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

  StationFrames(int nominal_hz, std::function<void(Frame)> on_frame)
      : nominal_hz_(nominal_hz), on_frame_(std::move(on_frame)) {}

  void set_nominal_hz(int nominal_hz);
  // Returns the signals to subscribe to. A station whose device is as before goes on undisturbed.
  std::vector<sttp::Guid> bind(const sttp::Metadata& metadata, std::span<const WantedStation> stations);
  // Why some station was left out, if one was.
  [[nodiscard]] const std::string& trouble() const { return trouble_; }

  // While the publisher's metadata is known to be outdated, frames are kept after they have gone on. `bind`
  // retracts those that the new metadata shows to have been misread, even on a later connection.
  // Those after a jump go on as guesses, as this process may not live to see it, and again once it bears them
  // out.
  void note_metadata(bool is_outdated);
  void add_packet(Duration now, const sttp::SignalIndexPtr& index, std::span<const sttp::Value> values);

 private:
  using Builders = std::map<WantedStation, FrameBuilder>;
  struct Route {
    Builders::value_type* station = nullptr;
    std::size_t place = 0;
  };

  [[nodiscard]] FrameBuilder::OnFrame passing_on(const Builders::value_type& station);
  void retract_misread_frames();
  void route(const sttp::SignalIndexPtr& index);

  int nominal_hz_;
  std::function<void(Frame)> on_frame_;
  Builders builders_, ended_;
  std::string trouble_;
  sttp::SignalIndexPtr routed_index_;
  std::vector<std::vector<Route>> routes_;  // By a signal's number. Two stations may read one device.
  Duration swept_at_{};
  bool is_metadata_outdated_ = false;
  std::map<std::shared_ptr<const FrameBuilder::Meanings>, std::vector<Frame>> unsure_;
  std::map<Digest, frames::ConfigurationPtr> guesses_;  // By the configuration without that doubt.
  std::size_t unsure_bytes_ = 0;
};

// The only device that has the station's acronym or id. Throws Error.
const sttp::Device& device_of(const sttp::Metadata& metadata, const WantedStation& wanted);

}  // namespace meridian::devices
