#pragma once

// Data frames. One holds a block for each PMU of its configuration, in order.

#include "base/units.hpp"
#include "c37118/big_endian.hpp"
#include "c37118/configuration.hpp"

namespace meridian::c37118 {

// Bits of a block's status word.
namespace status {
constexpr std::uint16_t invalid = 0x8000;  // Alone: test mode or filler.
constexpr std::uint16_t device_error = 0x4000;
constexpr std::uint16_t not_synchronised = 0x2000;
constexpr std::uint16_t placed_by_arrival = 0x1000;
constexpr std::uint16_t trigger = 0x0800;
constexpr std::uint16_t configuration_changing = 0x0400;
constexpr std::uint16_t modified = 0x0200;

constexpr int time_error_of(std::uint16_t word) {
  return word >> 6 & 7;
}  // n: under 10^(n-8) s; 0: not told.
constexpr int unlocked_for(std::uint16_t word) { return word >> 4 & 3; }
}  // namespace status

// "device error; not synchronised to UTC", or "good".
std::string describe_status(std::uint16_t word);
std::string describe_time_quality(std::uint8_t quality);

// One block, whatever its format. NaN stands for an absent value.
struct PmuData {
  std::uint16_t status = 0;
  std::vector<Complex> phasors;  // RMS volts or amperes.
  double frequency_hz = no_value;
  double rocof_hz_s = no_value;
  std::vector<double> analogs;  // As sent: their scaling is the user's.
  std::vector<std::uint16_t> digitals;
};

struct DataFrame {
  Stamp stamp;
  std::vector<PmuData> pmus;
};

std::size_t block_bytes(const Pmu& pmu);
std::size_t data_frame_bytes(const Configuration& configuration);

// Replaces the content of `out`, and allocates nothing once `out` is large enough. The blocks must match the
// configuration. A value that doesn't fit an integer format is sent as absent.
void encode_data(Bytes& out, const Configuration& configuration, Stamp stamp, std::span<const PmuData> pmus);

// Throws Malformed.
DataFrame decode_data(const Configuration& configuration, ByteView frame);

// The little of a Pmu that it takes to find the values in its blocks.
struct BlockLayout {
  explicit BlockLayout(const Pmu& pmu);

  Format format;
  std::uint16_t phasors;
  std::uint16_t analogs;
  std::uint16_t nominal_hz;
};

// What turns RawBlock::unscaled_phasor into volts or amperes.
Complex phasor_factor(const Pmu& pmu, std::size_t index);

// The share of itself by which that can differ between a CFG-2 and a CFG-3 of one device. Zero for floats.
double scale_rounding(const Pmu& pmu, std::size_t index);

// An analog value with CFG-3's scale and offset. What CFG-2's unit means is up to the user.
double scaled_analog(const Pmu& pmu, std::size_t index, double as_sent);

// Reads single values where they lie.
class RawBlock {
 public:
  // `block` has at least block_bytes(pmu) bytes, and outlives this.
  RawBlock(BlockLayout layout, ByteView block);

  [[nodiscard]] std::uint16_t status() const;
  // The usual format is inline: a call returns its two parts by way of memory, which takes longer than the
  // rest.
  [[nodiscard]] Complex unscaled_phasor(std::size_t index) const {
    if (!layout_.format.float_phasors || layout_.format.polar) return converted_phasor(index);
    const std::uint8_t* at = block_ + sizeof status() + 2 * sizeof(float) * index;
    return if_finite({load<float>(at), load<float>(at + sizeof(float))});
  }
  [[nodiscard]] double frequency_hz() const;
  [[nodiscard]] double rocof_hz_s() const;
  [[nodiscard]] double analog(std::size_t index) const;
  [[nodiscard]] std::uint16_t digital(std::size_t index) const;

 private:
  static Complex if_finite(Complex value) {
    return std::isfinite(value.real() + value.imag()) ? value : Complex{no_value, no_value};
  }
  [[nodiscard]] Complex converted_phasor(std::size_t index) const;

  BlockLayout layout_;
  const std::uint8_t* block_;
  const std::uint8_t* frequency_;
  const std::uint8_t* analogs_;
};

// The same with phasors in volts and amperes. Holds a reference to `pmu`.
class BlockView : public RawBlock {
 public:
  BlockView(const Pmu& pmu, ByteView block) : RawBlock(BlockLayout(pmu), block), pmu_(pmu) {}

  [[nodiscard]] Complex phasor(std::size_t index) const {
    return unscaled_phasor(index) * phasor_factor(pmu_, index);
  }

 private:
  const Pmu& pmu_;
};

}  // namespace meridian::c37118
