#pragma once

#include <set>

#include "estimation/commissioning/misfit.hpp"

namespace meridian::estimation {

// A misfit of twenty sigmas. Two small errors can look like one other, but seldom as closely as this asks.
constexpr double telling_gain_min = 400;

// A channel that needs more reads nothing. Unbalance leaves a few percent of positive sequence, at any angle.
constexpr double leak_factor_min = 20;

// One cause that could give a misfit.
struct Explanation {
  enum class Kind : std::uint8_t {
    factor,    // The channels share one.
    exchange,  // The two channels have changed places.
    branch,    // The model's impedance, tap or shunts are wrong.
    bus,       // A zero injection isn't one.
  };

  Kind kind{};
  std::vector<ChannelIndex> channels;  // Ascending.
  std::int32_t index = -1;             // Of the branch or bus.
  double gain = 0;                     // The fall in the sum of squares.
  Complex factor;
  double sigma = 0;
  bool is_far_fetched =
      false;  // It is like no usual mistake, and something of its kind fits nearly any misfit.
};

// Of those of the channels that are in use. Its gain is 0 if nothing checks them.
Explanation fit_factor(const Misfit& misfit, std::vector<ChannelIndex> channels);

// The mistakes at those buses of which some two together fit as well as that ratio does.
std::vector<Explanation> find_rival_pairs(const Misfit& misfit, const Explanation& ratio,
                                          const std::set<BusIndex>& near);

// Solves, and gives every cause that fits the worst misfit, the best first. None if all fits.
std::vector<Explanation> explain_worst_misfit(Misfit& misfit);

}  // namespace meridian::estimation
