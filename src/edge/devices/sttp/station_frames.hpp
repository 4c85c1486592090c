#pragma once

#include "devices/sttp/frame_builder.hpp"
#include "sttp/subscriber_session.hpp"

namespace meridian::devices {

// Finds wanted stations among a publisher's devices, and sorts its values into their frames. It serves one
// connection, and has no clock or socket of its own.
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

  // Returns the signals to subscribe to. A station whose device is as before goes on undisturbed.
  std::vector<sttp::Guid> bind(const sttp::Metadata& metadata, std::span<const WantedStation> stations);
  // Why some station was left out, if one was.
  [[nodiscard]] const std::string& trouble() const { return trouble_; }

  void add_packet(Duration now, const sttp::SignalIndexPtr& index, std::span<const sttp::Value> values);

 private:
  using Builders = std::map<WantedStation, FrameBuilder>;
  struct Route {
    Builders::value_type* station = nullptr;
    std::size_t place = 0;
  };

  [[nodiscard]] FrameBuilder::OnFrame passing_on(const WantedStation& wanted) const;
  void route(const sttp::SignalIndexPtr& index);

  int nominal_hz_;
  std::function<void(Frame)> on_frame_;
  Builders builders_;
  std::string trouble_;
  sttp::SignalIndexPtr routed_index_;
  std::vector<std::vector<Route>> routes_;  // By a signal's number. Two stations may read one device.
  Duration heard_at_{}, swept_at_{};
};

// The only device that has the station's acronym or id. Throws Error.
const sttp::Device& device_of(const sttp::Metadata& metadata, const WantedStation& wanted);

}  // namespace meridian::devices
