#include "estimation/memory/memory.hpp"

namespace meridian::estimation {

void Memory::learn(const grid::Model& model, Instant time, std::span<const Finding> findings,
                   BranchMemory::Switched switched) {
  branches_.learn(model, time, findings, switched);
  frozen_.learn(model, time, findings);
  disputes_.learn(model, time, findings);
}

Remembered Memory::recall(const grid::Model& model, const Readings& readings) {
  Remembered remembered = branches_.recall(model, readings.time, readings.switched());
  remembered.frozen = frozen_.recall(model, readings.time);
  std::erase_if(remembered.frozen, [&](const FrozenChannel& one) {
    return readings.stations[model.channels[one.channel].station].was_compared;
  });
  disputes_.recall(model, readings.time, remembered);
  remembered.nearby = frames_.recall(model, readings);
  return remembered;
}

}  // namespace meridian::estimation
