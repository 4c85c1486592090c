#pragma once

#include "base/codec.hpp"
#include "estimation/state.hpp"

namespace meridian::wire {

// Columns of equal length. Sigmas and bounds keep the top 16 bits of a float, rounded up, so that
// rounding never tightens a claim. NaN stands for no value.
struct BusColumns {
  std::vector<std::uint8_t> status;  // A BusStatus, plus dead_bit.
  std::vector<float> magnitude_pu;
  std::vector<float> angle_deg;
  std::vector<std::uint16_t> sigma_pu;
  std::vector<std::uint16_t> bound_pu;
  // Format 1 and protocol 1 have no place for this one, and leave it empty.
  std::vector<std::uint16_t> loose_bound_pu;
  // Nor for these: what rounding to floats took off the magnitude and the angle. Across a bus tie of 0.00001
  // pu that is a flow of 2 MVA.
  std::vector<float> magnitude_rest_pu;
  std::vector<float> angle_rest_deg;
  std::vector<std::uint8_t> needs_rests;  // The bus is on a branch so short that floats would spoil its flow.
  MERIDIAN_FIELDS(status, magnitude_pu, angle_deg, sigma_pu, bound_pu)

  static constexpr std::uint8_t dead_bit = 0x80;
  static constexpr std::uint16_t no_claim = 0x7FC0;

  [[nodiscard]] std::size_t size() const { return status.size(); }
  [[nodiscard]] estimation::BusStatus status_at(std::size_t row) const {
    return static_cast<estimation::BusStatus>(status[row] & ~dead_bit);
  }
  [[nodiscard]] double whole_magnitude_pu(std::size_t row) const;
  [[nodiscard]] double whole_angle_deg(std::size_t row) const;
  [[nodiscard]] float loose_bound_at(std::size_t row) const;
  [[nodiscard]] estimation::BusState at(std::size_t row) const;
  [[nodiscard]] BusColumns take(std::span<const std::int32_t> rows) const;
  // The other way round: row i of `source` goes to rows[i], unless that is negative.
  void put(const BusColumns& source, std::span<const std::int32_t> rows);
  void resize(std::size_t count);  // New rows are unobservable.
  void check() const;              // Throws Malformed for uneven columns or an unknown status.
};

constexpr float widen(std::uint16_t top_bits) { return std::bit_cast<float>(std::uint32_t{top_bits} << 16); }

// Floats move a voltage below 2 pu by less than this: 6e-8 in magnitude and 1.4e-7 rad in angle, each
// times the magnitude.
constexpr double float_error_pu = 5e-7;

}  // namespace meridian::wire
