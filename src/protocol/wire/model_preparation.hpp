#pragma once

#include "wire/frame_record.hpp"

namespace meridian::wire {

// From an operator who is about to activate a staged model: the concentrator subscribes to the STTP
// publishers that it would then read. It is repeated until the answer is yes. Only from release 0.5.
struct PrepareModel {
  static constexpr std::uint8_t kind = 0x2E;
  static constexpr Duration patience = 45s;  // The sender goes ahead after that.
  std::string name;                          // A concentrator doesn't know the first model's hash.
  MERIDIAN_FIELDS(name)
};

struct ModelPrepared {
  static constexpr std::uint8_t kind = 0x2F;
  bool is_done = false;  // Each of those publishers has answered or failed.
  MERIDIAN_FIELDS(is_done)
};

}  // namespace meridian::wire
