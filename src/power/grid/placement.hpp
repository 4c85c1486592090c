#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "grid/model.hpp"

namespace meridian::grid {

// In the proportion 11,000 buses : 3,200 stations : 40 concentrators. Never under three concentrators,
// so that a station with two paths has one to fail over to.
int station_count_for(int buses);
int concentrator_count_for(int stations);

// Of an instrument whose fixed error has been calibrated out, as the simulator's stations are.
constexpr double calibrated_sigma_rel = 0.002;

struct PlacementOptions {
  int stations = 0;  // 0: in proportion to the buses, or more if it takes more to observe them all.
  double signed_share = 0.1;
  Signing signing = Signing::ed25519;
  double breaker_share = 0.3;  // Of the stations; those report a breaker at each branch end they measure.
  std::uint64_t seed = 1;
  bool whole_substations = true;  // Otherwise a station measures at one bus.
};

// Places stations for coverage and signs the backbone's first. A station is a substation, and measures
// its buses' voltages and every branch current there. Ids run from 1, and the names of channels and
// breaker bits fit 16 bytes. Its instruments are calibrated. The model has no concentrators, and is not yet
// sealed.
Model place_stations(Network network, const PlacementOptions& options = {});

// How much anchoring each bus is worth: steeply more at higher voltages, so that the backbone comes first.
std::vector<double> backbone_worth(const Network& network);

// The first `count` stations to sign: those in `first`, then each time the one that anchors the most worth.
// Seeing a bus that just one signed station sees counts for something too, since two can check each other.
std::vector<StationIndex> signing_order(const Model& model, const std::vector<double>& worth,
                                        std::size_t count, std::vector<StationIndex> first = {});

// A station at each group of buses, in order, with the channels that place_stations gives it, but the
// default sigmas.
Model equip_stations(Network network, const std::vector<std::vector<BusIndex>>& groups);

// Completes each station's list of concentrators, keeping what it already has: its region's first, then
// its second path, then two spares, as far as `concentrators` has enough. Regions are geographic (by
// the network's shape where it has no coordinates) and somewhat uneven, and one region's second paths
// are spread over several others. Call it before sealing. Throws Error if a list has an unknown name.
void assign_concentrators(Model& model, const std::vector<std::string>& concentrators, std::uint64_t seed);

// The same, for groups of stations that each keep to some of the concentrators.
struct Pool {
  std::vector<std::string> concentrators;
  std::vector<StationIndex> stations;
};
void assign_within_pools(Model& model, std::span<const Pool> pools, std::uint64_t seed);

}  // namespace meridian::grid
