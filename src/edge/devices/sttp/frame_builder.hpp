#pragma once

#include <deque>

#include "devices/source.hpp"
#include "sttp/metadata.hpp"

namespace meridian::devices {

// Gathers the values of one STTP device into a station's frames. A frame's bytes depend only on the values,
// and not on their order, their packets or the time, so two concentrators make the same frame and the archive
// keeps one.
//
// A frame is finished once it has all its values, or each missing signal has gone on to a frame that was
// begun later, or has been absent for a second's frames. A missing value is NaN.
class FrameBuilder {
 public:
  using OnFrame = std::function<void(Instant stamp, ByteView frame)>;

  // Throws Error if the device can't be a station.
  FrameBuilder(const sttp::Device& device, StationId station, int nominal_hz);

  [[nodiscard]] const frames::ConfigurationPtr& configuration() const { return configuration_; }
  // For each place in the frame, its signal, or zeros if the device has none.
  [[nodiscard]] const std::vector<sttp::Guid>& signals() const { return signals_; }

  // `now` is any time that never steps.
  void add(Duration now, std::size_t place, const sttp::Value& value, const OnFrame& on_frame);
  // After each packet, hands on those that will get no more values.
  void finish_overdue(Duration now, const OnFrame& on_frame);

 private:
  struct Draft {
    sttp::Ticks ticks = 0;
    std::uint64_t serial = 0;  // From 1, in the order in which they were begun.
    Duration begun{};
    std::vector<std::optional<float>> numbers;
    std::size_t count = 0;
    std::uint16_t status = 0;  // What its values' flags add to the status word.
  };
  // Of one signal, as serials.
  struct Progress {
    std::uint64_t filled = 0;  // The frame of its last value,
    std::uint64_t heard = 0;   // and the newest frame at that time.
  };

  void finish(const Draft& draft, const OnFrame& on_frame);

  frames::ConfigurationPtr configuration_;
  std::vector<sttp::Guid> signals_;
  std::size_t signal_count_ = 0;
  std::vector<Progress> progress_;
  std::deque<Draft> drafts_;
  std::uint64_t serial_ = 0;
  Bytes frame_;
};

}  // namespace meridian::devices
