#pragma once

// The equipment that moves all day without a change of model: tap changers, phase shifters and switched
// shunts. A model may state their ranges. Where it doesn't, as in every model of format 1 or 2, the defaults
// here apply. They are no part of a model's hash, and stored estimates list tap settings by them, so changing
// one takes a new estimation::Revision.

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
  // It moves only by default, and seems to be a generator's step-up or a tertiary winding. Estimates before
  // revision 6 have no setting for it, so what this means may never change.
  bool is_step_up = false;
};

// By bus: of low voltage, with no line, and with generators whose capacity its load doesn't exceed.
std::vector<bool> generator_terminals(const Network& network);

// By increasing branch, in service or not. By default the ratio of every transformer moves, and so does a
// phase shift that no vector group explains.
std::vector<TapChanger> find_tap_changers(const Network& network);

// Of the imaginary part of `shunt_pu`, which it holds. By default a shunt may be off, or twice the model's.
Range susceptance_range_pu(const Bus& bus);

// A transformer's inner voltage is what its `from` bus would have to be at for the model's ratio and shift
// to give the real flow. This is the branch with the ratio and shift that an inner voltage implies.
Branch with_inner_voltage(Branch branch, Complex from_pu, Complex inner_pu);

}  // namespace meridian::grid
