#pragma once

#include "archive/block.hpp"

namespace meridian::store {

// Each has its own retention time. Sightings go with frames, and gaps with estimates.
enum class Kind : std::uint8_t { frames, estimates };
constexpr std::array<Kind, 2> kinds{Kind::frames, Kind::estimates};

constexpr Kind kind_of_stream(archive::Stream stream) {
  return archive::holds_estimates(stream) ? Kind::estimates : Kind::frames;
}

template <class Value>
struct ByKind {
  Value frames{}, estimates{};

  Value& operator[](Kind kind) { return kind == Kind::frames ? frames : estimates; }
  const Value& operator[](Kind kind) const { return kind == Kind::frames ? frames : estimates; }
};

}  // namespace meridian::store
