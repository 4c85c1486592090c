#pragma once

// The one signal of overload. A cell's replicas judge it from their first versions, and concentrators and
// stores follow it.

#include <algorithm>
#include <array>
#include <map>

#include "base/codec.hpp"
#include "base/identity.hpp"
#include "base/time.hpp"

namespace meridian::wire {

enum class Pressure : std::uint8_t {
  calm,
  strained,  // First versions have no time to spare. Work that can wait should take less.
  shedding,  // Timestamps are being given up. Such work should take only the floor that protects data.
};

// How many of every eight timestamps a cell gives up, before any work is done on them.
struct Shed {
  static constexpr int period = 8;
  static constexpr int most = period - 1;
  std::uint8_t eighths = 0;

  // Those that are left are spread evenly, in time and over the replicas. Shedding more only adds to those
  // given up, so nodes that differ still agree on most.
  [[nodiscard]] constexpr bool includes(Slot slot) const {
    constexpr std::array<std::uint8_t, period> given_up_from{8, 4, 6, 2, 7, 3, 5, 1};
    return eighths >= given_up_from[static_cast<std::uint64_t>(slot) % period];
  }
  auto operator<=>(const Shed&) const = default;
};

// Estimator to store, from release 0.4: at each change, and repeated unless it is calm. A concentrator has
// the same word in each FeedWanted.
struct PressureReport {
  static constexpr std::uint8_t kind = 0x76;
  static constexpr Duration interval = 500ms;
  Pressure pressure = Pressure::calm;
  MERIDIAN_FIELDS(pressure)
};

// What a concentrator or a store makes of the replicas' words. Times are steady.
class PressureGauge {
 public:
  void note(Duration now, CellId cell, NodeId estimator, Pressure pressure) {
    if (pressure == Pressure::calm) return void(words_.erase(estimator));
    words_[estimator] = {cell, std::min(pressure, Pressure::shedding), now};
  }

  // The highest that two replicas of one cell report. One slow replica is worked round, and slows nobody.
  [[nodiscard]] Pressure read(Duration now) const {
    const auto is_fresh = [&](const Word& word) {
      return now - word.heard_at < 3 * PressureReport::interval;
    };
    Pressure highest = Pressure::calm;
    for (const auto& [id, one] : words_) {
      if (one.pressure <= highest || !is_fresh(one)) continue;
      for (const auto& [other_id, other] : words_) {
        if (other_id != id && other.cell == one.cell && other.pressure >= one.pressure && is_fresh(other))
          highest = one.pressure;
      }
    }
    return highest;
  }

 private:
  struct Word {
    CellId cell = 0;
    Pressure pressure = Pressure::calm;
    Duration heard_at{};
  };
  std::map<NodeId, Word> words_;  // Of those that aren't calm.
};

}  // namespace meridian::wire
