#pragma once

#include <span>

#include "base/prefetch.hpp"
#include "c37118/data.hpp"
#include "estimation/readings.hpp"
#include "frames/station_configuration.hpp"

namespace meridian::frames {

struct Decoded {
  // Why the estimate may not use this frame. The values are there all the same, unless it is
  // undecodable_frame.
  std::optional<estimation::Reason> unusable;
  std::uint16_t status = 0;
  std::uint8_t time_quality = 0;
  double frequency_hz = no_value;
  double rocof_hz_s = no_value;
};

enum class Units : std::uint8_t { per_unit, volts_and_amperes };

// Release 0.1 ignored CFG-3's scale and angle for floats, so a correction of its time may stand for them.
enum class Corrections : std::uint8_t { of_the_instrument, of_release_0_1 };

// Turns one station's frames into per-unit values in the order of the model's tables. It doesn't look at
// proofs. Immutable, and so safe on any thread; it keeps no reference to the model.
class Decoder {
 public:
  // The model must have the configuration's station. SignalNames tells how names match.
  Decoder(ConfigurationPtr configuration, const grid::Model& model, SlotRate rate,
          Units units = Units::per_unit, Corrections corrections = Corrections::of_the_instrument);

  // `values_pu` has one place for each of the station's channels, and all are written: NaN where the frame
  // has no value, or no such channel. `breakers` is either empty or has one place for each breaker of the
  // whole model; only this station's are written, as unknown if the frame is unusable.
  Decoded decode(const wire::FrameRecord& record, std::span<Complex> values_pu,
                 std::span<estimation::BreakerReading> breakers = {}) const;

  // The same for a record from a concentrator's feed, which may be trimmed: see trimming.hpp.
  Decoded decode_fed(const wire::FrameRecord& record, std::span<Complex> values_pu,
                     std::span<estimation::BreakerReading> breakers = {}) const;
  // Whether a trimmed record has every phasor that the channels use, and so reads as the whole frame does.
  [[nodiscard]] bool has_enough(const wire::FrameRecord& trimmed) const;
  void add_phasors_used(Bytes& phasor_set) const;

  // Takes out of `readings` each of the station's channels with a phasor that isn't shown to be new: see
  // predecessor.hpp. `frame` is one that decode() found usable. `predecessor` is empty if there is none.
  void leave_out_repeats(ByteView frame, ByteView predecessor, const grid::Model& model,
                         estimation::Readings& readings) const;

  // Starts to fetch what decode() will read, apart from the decoder itself.
  void prefetch() const {
    prefetch_bytes(sources_.data(), sources_.size() * sizeof(Source));
    if (!later_parts_.empty()) prefetch_bytes(later_parts_.data(), std::span(later_parts_).size_bytes());
  }

  [[nodiscard]] const StationConfiguration& configuration() const { return *configuration_; }
  [[nodiscard]] FrameShape shape() const { return shape_; }
  [[nodiscard]] bool may_be_outdated() const { return may_be_outdated_; }
  [[nodiscard]] bool is_of_cfg3() const { return is_of_cfg3_; }
  // The model's channels that the configuration lacks, or names twice (Reason::channel_not_in_frame).
  [[nodiscard]] const std::vector<grid::ChannelIndex>& absent_channels() const { return absent_channels_; }
  // Likewise its breaker bits, and those that the configuration calls invalid.
  [[nodiscard]] const std::vector<grid::BreakerIndex>& absent_breakers() const { return absent_breakers_; }
  // The model's channels that name no positive sequence, and whose sigmas leave no room for unbalance.
  [[nodiscard]] const std::vector<grid::ChannelIndex>& lone_phases() const { return lone_phases_; }
  [[nodiscard]] bool sends_integers() const { return !layout_.format.float_phasors; }
  [[nodiscard]] double nominal_hz() const { return layout_.nominal_hz; }

 private:
  // Where one channel or breaker is in the frame.
  struct Source {
    Complex to_per_unit;
    std::int32_t index = -1;  // Of a phasor, or of a bit across the digital words.
    std::int32_t breaker : 31 = 0;
    bool closed_when : 1 = true;
  };

  // `place_of` gives a phasor's place in a block of that layout, or -1.
  Decoded decode_as(FrameShape shape, c37118::BlockLayout layout, const auto& place_of,
                    const wire::FrameRecord& record, std::span<Complex> values_pu,
                    std::span<estimation::BreakerReading> breakers) const;
  void for_each_phasor_used(const auto& visit) const;

  // A decoder is cold in the cache at every frame, so decode() reads only these members and their arrays.
  FrameShape shape_;
  c37118::BlockLayout layout_;
  StationId station_;
  bool is_of_cfg3_, may_be_outdated_;
  SlotRate rate_;
  std::uint32_t channel_count_ = 0;
  std::vector<Source> sources_;                               // The channels, then the breakers.
  std::vector<std::pair<std::int32_t, Source>> later_parts_;  // Added to the channel of that place.

  ConfigurationPtr configuration_;
  std::vector<grid::ChannelIndex> absent_channels_;
  std::vector<grid::BreakerIndex> absent_breakers_;
  std::vector<grid::ChannelIndex> lone_phases_;
};

// What a status word and a time quality byte say against using their frame.
std::optional<estimation::Reason> objection_to(std::uint16_t status, std::uint8_t time_quality);

// An input that isn't wired up can send good status with nothing but zeros, and 0 Hz wrapped to 16 bits. A
// dead bus's real sensors give noise, or else a frequency that makes sense.
bool is_idle(const c37118::RawBlock& block, c37118::BlockLayout layout);

}  // namespace meridian::frames
