#pragma once

#include "estimation/status/witness_search.hpp"

namespace meridian::estimation {

constexpr std::size_t speakers_max = 16;
using Speakers = Few<Speaker, speakers_max>;

// Adds those of a sum's rows. False if there are too many.
bool list_speakers(std::span<const Summand> sum, const Stream<Speaker>& speakers, Speakers& list);

// The witnesses of each bus while every row is present, as the search is slow. Immutable.
struct UsualWitnesses {
  struct Viewer {
    ChannelIndex channel;
    StationIndex station;
  };

  UsualWitnesses(const Layout& layout, double model_error);

  // As for the flows in the case. Every search is steered by these, so its result can be kept.
  Stream<double> variances;  // By row.
  Stream<View> views;        // By channel.

  Stream<Viewer> viewers;                // As in Layout::viewers_of.
  Stream<std::int32_t> first_viewer{0};  // By bus.
  Stream<Summand> summands;
  Stream<std::int32_t> first_summand{0};  // By sum.
  Stream<std::int32_t> first_sum{0};      // By bus.
  Flags hopeless;                         // By bus: even so, some station has no witness against it.
};

// One bus's last few searches round gaps. Most gaps last, and then the search would come out the same.
class KeptSearches {
 public:
  // As search.derive(), and with the same result.
  std::span<const Summand> derive(WitnessSearch& search, BusIndex bus, Speaker suspect);

 private:
  struct Kept {
    Speaker suspect = nobody;
    std::vector<WitnessSearch::Premise> premises;
    std::vector<Summand> sum;
  };
  std::vector<Kept> kept_;  // The last used first.
};

}  // namespace meridian::estimation
