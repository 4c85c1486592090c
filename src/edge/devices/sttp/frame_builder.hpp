#pragma once

#include <deque>

#include "devices/source.hpp"
#include "sttp/metadata.hpp"

namespace meridian::devices {

// Gathers the values of one STTP device into a station's frames. A frame's bytes depend only on the values,
// and not on their order, their packets or the time, so two concentrators make the same frame.
//
// A frame is finished once it has all its values, or each missing signal has gone on to a frame that was
// begun later, or has been absent for a second's frames. A missing value is NaN. A digital word can't be,
// and zeros could pass for open breakers, so such a frame goes under a configuration without that word.
class FrameBuilder {
 public:
  using OnFrame = std::function<void(const frames::ConfigurationPtr&, Instant stamp, ByteView frame)>;

  // Throws Error if the device can't be a station.
  FrameBuilder(const sttp::Device& device, StationId station, int nominal_hz);

  [[nodiscard]] const frames::ConfigurationPtr& configuration() const { return configuration_; }
  // For each place in the frame, its signal, or zeros if the device has none.
  [[nodiscard]] const std::vector<sttp::Guid>& signals() const { return signals_; }

  // By place: the signals that the subscription has. No other is waited for.
  void expect(std::vector<bool> places);
  // Hands on all that the builder of the device's former metadata has, so that a change loses no value.
  void succeed(FrameBuilder& former, const OnFrame& on_frame);

  // `now` is any time that never steps.
  void add(Duration now, std::size_t place, const sttp::Value& value, const OnFrame& on_frame);
  // After each packet, hands on those that will get no more values.
  void finish_overdue(Duration now, const OnFrame& on_frame);
  // As the connection ends. The newest may have been cut short, and another reader has that frame whole.
  void finish_all_but_the_newest(const OnFrame& on_frame);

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
    std::uint64_t first = 0;   // The frame of its first value,
    std::uint64_t filled = 0;  // that of its last,
    std::uint64_t heard = 0;   // and the newest frame at that time.
  };

  void finish(const Draft& draft, const OnFrame& on_frame);
  const frames::ConfigurationPtr& configuration_with(std::span<const std::optional<float>> words);

  frames::ConfigurationPtr configuration_;
  frames::ConfigurationPtr reduced_;   // The last that was made without some digital words,
  std::vector<std::size_t> left_out_;  // and which those are, descending.
  std::vector<sttp::Guid> signals_;
  std::vector<bool> expected_;
  std::size_t expected_count_ = 0;
  bool has_a_predecessor_ = false;
  std::vector<Progress> progress_;
  std::deque<Draft> drafts_;
  std::uint64_t serial_ = 0;
  Bytes frame_;
};

}  // namespace meridian::devices
