#pragma once

// STTP (IEEE 2664) has no frames: each value travels with its signal's number, its time and its quality.

#include "base/time.hpp"

namespace meridian::sttp {

// In one publisher's metadata, and in one subscription.
constexpr std::uint32_t signals_max = 500'000;

// Tenths of a microsecond since the year 1. The two top bits tell of leap seconds.
using Ticks = std::uint64_t;
constexpr Ticks leap_second_bit = 1ULL << 63;
constexpr Ticks leap_deleted_bit = 1ULL << 62;
constexpr Ticks ticks_a_microsecond = 10;
constexpr Ticks unix_epoch_ticks = 621'355'968'000'000'000;

constexpr Ticks ticks_of(Instant time) {
  return unix_epoch_ticks + time.time_since_epoch().count() * ticks_a_microsecond;
}

constexpr Instant time_of(Ticks ticks) {
  const Ticks plain = ticks & ~(leap_second_bit | leap_deleted_bit);
  return Instant(Duration((plain + ticks_a_microsecond / 2) / ticks_a_microsecond) -
                 Duration(unix_epoch_ticks / ticks_a_microsecond));
}

// Bits of Value::quality.
namespace quality {
constexpr std::uint32_t bad_data = 0x1;
constexpr std::uint32_t suspect_data = 0x2;
constexpr std::uint32_t out_of_range = 0x4 | 0x8;
constexpr std::uint32_t received_as_bad = 0x800;
constexpr std::uint32_t calculated = 0x1000;
constexpr std::uint32_t calculation_error = 0x2000;
constexpr std::uint32_t bad_time = 0x1'0000;
constexpr std::uint32_t suspect_time = 0x2'0000;
constexpr std::uint32_t up_sampled = 0x10'0000;
constexpr std::uint32_t discarded = 0x40'0000;
constexpr std::uint32_t first_user_flag = 0x100'0000;  // There are five.
constexpr std::uint32_t system_error = 0x2000'0000;
constexpr std::uint32_t measurement_error = 0x8000'0000;
}  // namespace quality

struct Value {
  Ticks ticks = 0;
  std::uint32_t signal = 0;
  std::uint32_t quality = 0;
  float number = 0;
};

}  // namespace meridian::sttp
