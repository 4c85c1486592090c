#pragma once

#include <map>

#include "estimation/readings.hpp"

namespace meridian::estimation {

// Keeps what signed stations read at the timestamps that were solved lately, of any model and in any order.
// One frame can't show that its meter's window straddles a switching. Nor can it show that its phasors are
// new. Another beside it can.
class NearbyFrames {
 public:
  explicit NearbyFrames(Duration reach) : reach_(reach) {}

  void learn(const grid::Model& model, const Readings& readings);
  // Remembered::nearby for this timestamp. Each value is from the last before it that has a value, or
  // else the first after.
  [[nodiscard]] std::vector<Nearby> recall(const grid::Model& model, const Readings& readings);
  // Remembered::unmoved for this timestamp. Only earlier ones count, since a later change may be a thaw.
  [[nodiscard]] std::vector<UnmovedChannel> find_unmoved(const grid::Model& model, const Readings& readings,
                                                         SlotRate site_rate);

 private:
  // It outlasts a model. The number is 0 for a channel's value, and counts its addends from 1.
  using Name = std::tuple<StationId, std::string, std::size_t>;
  struct Place {
    grid::StationIndex station;
    grid::ChannelIndex channel;
    std::size_t column;
    std::vector<std::size_t> addend_columns;
  };
  using Frame = std::vector<std::complex<float>>;  // By column. NaN for no value.

  using Earlier = std::map<Instant, Frame>::const_reverse_iterator;
  struct Phasor {
    const Place* place;
    std::size_t column;
    std::complex<float> value_pu;
  };

  std::vector<Place>& places_in(const grid::Model& model);
  std::size_t column_of(const grid::Model& model, grid::ChannelIndex channel, std::size_t addend);
  // The values and addends of the signed stations that have a usable frame.
  std::vector<Phasor> phasors_in(const grid::Model& model, const Readings& readings);
  // Nothing if it has just changed. `earlier` is the last frame before `time`.
  [[nodiscard]] std::optional<UnmovedChannel::Stillness> stillness_of(const Phasor& phasor, Instant time,
                                                                      const Earlier& earlier,
                                                                      Duration gap_max,
                                                                      bool is_integer) const;
  [[nodiscard]] Frame nearest_to(Instant time, Duration gap_min, std::vector<std::size_t> columns) const;

  Duration reach_;
  std::map<Name, std::size_t> columns_;
  std::map<Digest, std::vector<Place>> places_;
  std::map<Instant, Frame> frames_;
};

}  // namespace meridian::estimation
