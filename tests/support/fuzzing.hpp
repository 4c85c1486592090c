#pragma once

#include <fuzzer/FuzzedDataProvider.h>

#include "base/bytes.hpp"
#include "support/may_refuse.hpp"

namespace meridian::testing {

inline Bytes take_bytes(FuzzedDataProvider& input, std::size_t most) {
  return input.ConsumeBytes<std::uint8_t>(input.ConsumeIntegralInRange<std::size_t>(0, most));
}

// A sound message with a few bytes replaced, and now and then cut short. Random bytes would seldom get past
// its framing.
inline Bytes bend(ByteView sound, FuzzedDataProvider& input) {
  Bytes bent(sound.begin(), sound.end());
  for (int edits = input.ConsumeIntegralInRange(0, 3); edits > 0 && !bent.empty(); --edits) {
    const std::size_t at = input.ConsumeIntegral<std::uint16_t>() % bent.size();
    const Bytes patch = input.ConsumeBytes<std::uint8_t>(
        std::min(input.ConsumeIntegralInRange<std::size_t>(1, 8), bent.size() - at));
    std::ranges::copy(patch, &bent[at]);
  }
  if (input.ConsumeIntegralInRange(0, 15) == 15)
    bent.resize(input.ConsumeIntegralInRange<std::size_t>(0, bent.size()));
  return bent;
}

}  // namespace meridian::testing
