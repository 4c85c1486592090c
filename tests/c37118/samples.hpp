#pragma once

#include <fmt/core.h>

#include "c37118/data.hpp"

namespace meridian::testing {

constexpr Instant noon{1'800'014'400s};

// A voltage "V", a current "I", an analog, and a digital word whose bits are "B0" to "B15".
inline c37118::Pmu sample_pmu(std::uint16_t id, c37118::Format format = {}) {
  c37118::Pmu pmu{fmt::format("Station {}", id),        id,       format,
                  {{"V", false, 10}, {"I", true, 0.1}}, {{"MW"}}, {{}}};
  for (std::size_t bit = 0; bit < 16; ++bit) pmu.digitals[0].names[bit] = fmt::format("B{}", bit);
  return pmu;
}

inline c37118::Configuration sample_stream(std::uint16_t id, c37118::Format format = {}) {
  return {c37118::FrameType::cfg2, id, 1'000'000, {sample_pmu(id, format)}, 60};
}

inline c37118::PmuData sample_data(std::uint16_t status = 0) {
  return {status, {std::polar(132'000.0, 0.5), std::polar(800.0, -2.0)}, 59.98, -0.25, {123}, {0b101}};
}

inline Bytes sample_frame(const c37118::Configuration& stream, c37118::Stamp stamp,
                          const c37118::PmuData& data = sample_data()) {
  Bytes frame;
  c37118::encode_data(frame, stream, stamp, std::vector(stream.pmus.size(), data));
  return frame;
}

inline Bytes sample_frame(const c37118::Configuration& stream, Instant time,
                          const c37118::PmuData& data = sample_data()) {
  return sample_frame(stream, c37118::stamp_of(time, stream.time_base), data);
}

}  // namespace meridian::testing
