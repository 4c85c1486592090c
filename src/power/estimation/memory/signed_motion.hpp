#pragma once

#include <map>

#include "estimation/readings.hpp"

namespace meridian::estimation {

// A signature shows who sent a phasor, but not that it is new. This keeps the signed stations' latest frames,
// of any model and in any order, and tells from them which phasors may be old.
class SignedMotion {
 public:
  struct Frame {
    float offset_hz;
    std::vector<std::complex<float>> phasors_pu;  // The station's channels, and then their addends.
  };
  using Frames = std::map<Instant, Frame>;

  explicit SignedMotion(Duration reach) : reach_(reach) {}

  void learn(const grid::Model& model, const Readings& readings);
  // From anyone's estimate, which stations it saw move.
  void learn(const grid::Model& model, Instant time, std::span<const Finding> findings);
  // Remembered::unmoved for readings that have just been learnt. Only earlier frames count, since a later
  // change may be a thaw.
  [[nodiscard]] std::vector<UnmovedChannel> recall(const grid::Model& model, const Readings& readings,
                                                   SlotRate site_rate) const;

 private:
  struct Station {
    Frames frames;
    Instant vouched_at;  // The last estimate that was learnt and had nothing against any of its channels.
  };

  Duration reach_;
  std::map<StationId, Station> stations_;
};

}  // namespace meridian::estimation
