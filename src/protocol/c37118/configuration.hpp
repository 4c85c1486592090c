#pragma once

// CFG-1, CFG-2 and CFG-3: what a stream's data frames hold.

#include <limits>
#include <string>
#include <tuple>
#include <vector>

#include "c37118/frame.hpp"

namespace meridian::c37118 {

// Only CFG-3 tells. The numbers are the standard's.
enum class Component : std::uint8_t { zero, positive, negative, unknown, phase_a, phase_b, phase_c };

struct PhasorChannel {
  std::string name;
  bool is_current = false;
  double scale = 1;             // Volts or amperes a count. See Pmu::is_from_cfg3 for float data.
  double angle_offset_rad = 0;  // Subtracted.
  Component component = Component::unknown;
  std::uint16_t modifications = 0;

  bool operator==(const PhasorChannel&) const = default;
};

struct AnalogChannel {
  std::string name;
  std::uint8_t kind = 0;
  double scale = 1;
  double offset = 0;

  bool operator==(const AnalogChannel&) const = default;
};

struct DigitalWord {
  std::array<std::string, 16> names;  // Bit 0 first.
  std::uint16_t normal_state = 0;
  std::uint16_t valid_bits = 0xFFFF;

  // Many devices leave the mask empty.
  [[nodiscard]] bool is_valid(std::size_t bit) const {
    return valid_bits == 0 || (valid_bits >> bit & 1) != 0;
  }
  // Whether it is worth showing unasked.
  [[nodiscard]] bool is_in_use(std::size_t bit) const {
    return is_valid(bit) && (valid_bits != 0 || !names.at(bit).empty());
  }

  bool operator==(const DigitalWord&) const = default;
};

struct Format {
  bool polar = false;
  bool float_phasors = true;
  bool float_analogs = true;
  bool float_frequency = true;

  bool operator==(const Format&) const = default;
};

// One station's part of a stream.
struct Pmu {
  std::string name;
  std::uint16_t id = 0;
  Format format;
  std::vector<PhasorChannel> phasors;
  std::vector<AnalogChannel> analogs;
  std::vector<DigitalWord> digitals;
  int nominal_hz = 60;
  std::uint16_t change_count = 0;

  // CFG-3's scales and offsets apply to every format. CFG-2's units are for integer phasors alone, and what
  // they mean for an analog value is up to the user.
  bool is_from_cfg3 = false;
  [[nodiscard]] bool scales_phasors() const { return is_from_cfg3 || !format.float_phasors; }

  // CFG-3 only.
  std::array<std::uint8_t, 16> global_id{};
  float latitude_deg = std::numeric_limits<float>::infinity();
  float longitude_deg = std::numeric_limits<float>::infinity();
  float elevation_m = std::numeric_limits<float>::infinity();
  char service_class = 'P';
  std::int32_t window_us = 0;
  std::int32_t group_delay_us = 0;
};

// The same block means the same under both.
inline bool reads_like(const Pmu& left, const Pmu& right) {
  const auto meaning = [](const Pmu& pmu) {
    return std::tie(pmu.id, pmu.format, pmu.phasors, pmu.analogs, pmu.digitals, pmu.nominal_hz);
  };
  return meaning(left) == meaning(right);
}

struct Configuration {
  FrameType type = FrameType::cfg2;
  std::uint16_t stream_id = 0;
  std::uint32_t time_base = 1'000'000;
  std::vector<Pmu> pmus;
  std::int16_t data_rate = 60;  // Frames a second, or if negative, seconds a frame.

  [[nodiscard]] double frames_per_second() const { return data_rate < 0 ? -1.0 / data_rate : data_rate; }
};

// The same data frame means the same under both.
bool read_alike(const Configuration& left, const Configuration& right);
// The same, but for two kinds of frame it allows for what a CFG-2 can't say or says more roughly: long names,
// which phasor is which phase, an analog value's scale, and the last digit of a phasor's.
bool mean_the_same(const Configuration& left, const Configuration& right);

// Throws Error if it doesn't fit one frame, or if a name is longer than the type allows: 16 bytes, or 255 in
// CFG-3.
Bytes encode_configuration(const Configuration& configuration, Stamp stamp = {});

// The same, but a CFG-3 that doesn't fit one frame becomes several, one after the other.
Bytes encode_configuration_frames(const Configuration& configuration, Stamp stamp);

// Of one whole frame. Names lose their padding. Throws Malformed.
Configuration decode_configuration(ByteView frame);

// Also joins a CFG-3 that comes in fragments.
class ConfigurationReader {
 public:
  static constexpr std::size_t joined_bytes_max = 4 << 20;

  // Nothing while fragments are missing. Throws Malformed.
  std::optional<Configuration> read(ByteView frame);

 private:
  Bytes joined_;
  std::uint16_t next_fragment_ = 1;
};

}  // namespace meridian::c37118
