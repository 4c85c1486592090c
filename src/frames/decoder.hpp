#pragma once

#include <span>

#include "estimation/readings.hpp"
#include "frames/station_configuration.hpp"

namespace meridian::frames {

struct Decoded {
  // Why the estimate may not use this frame. The values are there all the same, unless it is
  // undecodable_frame.
  std::optional<estimation::Reason> unusable;
  std::uint16_t status = 0;
  double frequency_hz = no_value;
  double rocof_hz_s = no_value;
};

// Turns one station's frames into per-unit values in the order of the model's tables. It doesn't look at
// proofs. Immutable, and so safe on any thread; it keeps no reference to the model.
class Decoder {
 public:
  // The model must have the configuration's station. Names are matched regardless of letter case.
  Decoder(ConfigurationPtr configuration, const grid::Model& model, SlotRate rate);

  // `values_pu` has one place for each of the station's channels, and all are written: NaN where the frame
  // has no value, or no such channel. `breakers` is either empty or has one place for each breaker of the
  // whole model; only this station's are written, as unknown if the frame is unusable.
  Decoded decode(const wire::FrameRecord& record, std::span<Complex> values_pu,
                 std::span<estimation::BreakerReading> breakers = {}) const;

  [[nodiscard]] const StationConfiguration& configuration() const { return *configuration_; }
  // The model's channels that the configuration lacks, or names twice (Reason::channel_not_in_frame).
  [[nodiscard]] const std::vector<grid::ChannelIndex>& absent_channels() const { return absent_channels_; }

 private:
  struct ChannelSource {
    int phasor = -1;
    Complex to_per_unit;
  };
  struct BreakerSource {
    grid::BreakerIndex breaker = 0;
    int bit = -1;  // Counted across the digital words.
    bool closed_when = true;
  };

  ConfigurationPtr configuration_;
  SlotRate rate_;
  std::vector<ChannelSource> channels_;
  std::vector<BreakerSource> breakers_;
  std::vector<grid::ChannelIndex> absent_channels_;
};

// What a status word and a time quality byte say against using their frame.
std::optional<estimation::Reason> objection_to(std::uint16_t status, std::uint8_t time_quality);

}  // namespace meridian::frames
