#include "estimation/memory/memory.hpp"

namespace meridian::estimation {

void Memory::learn(const grid::Model& model, Instant time, std::span<const Finding> findings) {
  branches_.learn(model, time, findings);
  frozen_.learn(model, time, findings);
}

Remembered Memory::recall(const grid::Model& model, const Readings& readings) {
  Remembered remembered = branches_.recall(model, readings.time);
  remembered.frozen = frozen_.recall(model, readings.time);
  remembered.nearby = frames_.recall(model, readings);
  return remembered;
}

}  // namespace meridian::estimation
