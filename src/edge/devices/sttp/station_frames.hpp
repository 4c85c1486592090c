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

  explicit StationFrames(int nominal_hz) : nominal_hz_(nominal_hz) {}

  // Returns the signals to subscribe to. A station whose device is as before goes on undisturbed.
  std::vector<sttp::Guid> bind(const sttp::Metadata& metadata, std::span<const WantedStation> stations);
  // Why some station was left out, if one was.
  [[nodiscard]] const std::string& trouble() const { return trouble_; }

  void add_packet(Duration now, const sttp::SignalIndexPtr& index, std::span<const sttp::Value> values,
                  const std::function<void(Frame)>& on_frame);

 private:
  using Builders = std::map<WantedStation, FrameBuilder>;
  struct Route {
    Builders::value_type* station = nullptr;
    std::size_t place = 0;
  };

  void route(const sttp::SignalIndexPtr& index);

  int nominal_hz_;
  Builders builders_;
  std::string trouble_;
  sttp::SignalIndexPtr routed_index_;
  std::vector<std::vector<Route>> routes_;  // By a signal's number. Two stations may read one device.
  Duration swept_at_{};
};

// The only device that has the station's acronym or id. Throws Error.
const sttp::Device& device_of(const sttp::Metadata& metadata, const WantedStation& wanted);

}  // namespace meridian::devices
