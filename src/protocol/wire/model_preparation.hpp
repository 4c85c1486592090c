#pragma once

#include "wire/frame_record.hpp"

namespace meridian::wire {

// From an operator who is about to activate a staged model: the concentrator subscribes to the STTP
// publishers that it would then read. It is repeated until that is done.
struct PrepareModel {
  static constexpr std::uint8_t kind = 0x2E;
  static constexpr Duration patience = 2min;  // For a publisher to answer.
  std::string name;                           // A concentrator doesn't know the first model's hash.
  MERIDIAN_FIELDS(name)
};

struct ModelPrepared {
  static constexpr std::uint8_t kind = 0x2F;
  bool is_done = false;              // Each of those publishers has answered or failed.
  std::vector<StationId> ready;      // That model's stations whose publishers have answered it.
  std::vector<StationId> delivered;  // Those whose frames it gets now.
  MERIDIAN_FIELDS(is_done, ready, delivered)
};

}  // namespace meridian::wire
