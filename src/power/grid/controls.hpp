#pragma once

// The equipment that moves all day without a change of model: tap changers, phase shifters and switched
// shunts. A model may state their ranges. Where it doesn't, as in every model of format 1 or 2, the defaults
// here apply. They are no part of a model's hash, and estimates list inner voltages by them, so changing one
// takes a new estimation::Revision.

#include "grid/network.hpp"

namespace meridian::grid {

constexpr double default_tap_reach = 0.15;  // As a share of the model's ratio, each way.
constexpr double default_shift_reach_rad = to_radians(15);

// A transformer whose ratio or phase shift can move. Both ranges hold the model's own setting.
struct TapChanger {
  BranchIndex branch = 0;
  Range tap;
  Range shift_rad;
  double impedance_reach = 0;  // The most that any step changes its impedance, as a share of that.
};

// By bus: of low voltage, with no line, and with generators of whose capacity its load takes at most that
// share.
std::vector<bool> generator_terminals(const Network& network, double load_share_max);

// By increasing branch, in service or not. By default the ratio of every transformer moves, but for
// generators' step-ups and tertiary windings, and so does a phase shift that no vector group explains.
std::vector<TapChanger> find_tap_changers(const Network& network);

// Those defaults fix some taps on little evidence, but stored models and their readers rest on them. So a
// user's case is given the default range for each of those taps. Returns the branches that stay fixed by
// default: each joins a machine's terminals to a higher voltage, or is the lowest of three windings.
std::vector<BranchIndex> free_doubtful_taps(Network& network);

// Of the imaginary part of `shunt_pu`, which it holds. By default a shunt may be off, or twice the model's.
Range susceptance_range_pu(const Bus& bus);

// A transformer's inner voltage is what its `from` bus would have to be at for the model's ratio and shift
// to give the real flow. This is the branch with the ratio and shift that an inner voltage implies.
Branch with_inner_voltage(Branch branch, Complex from_pu, Complex inner_pu);

}  // namespace meridian::grid
