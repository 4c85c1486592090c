#pragma once

#include "planning/observer.hpp"

namespace meridian::planning {

// An attacker can move a bus and leave no residual exactly when the stations he doesn't hold fail to
// determine it.
struct BusExposure {
  bool observable = false;
  bool needs_signed = false;  // Signed stations and zero injections alone determine it.
  // For the other observable buses: no fewer unsigned stations will do,
  std::size_t attack_least = 0;
  // and these will. Finding the very fewest is NP-hard. Empty if the search found none.
  std::vector<StationIndex> attack;
};

struct Exposure {
  std::vector<BusExposure> buses;
  std::vector<std::vector<BusIndex>> hidden_without;  // For each station: the buses lost with its link.
  bool out_of_time = false;                           // Some attacks of two or more weren't searched for.
};

constexpr std::size_t attack_search_stations_max = 32;

Exposure assess_exposure(const grid::Model& model, Duration time_limit);

}  // namespace meridian::planning
