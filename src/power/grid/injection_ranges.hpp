#pragma once

#include <optional>

#include "grid/model.hpp"

namespace meridian::grid {

// What a bus can inject, generation less load, as a box in the plane of P + jQ. Its sides may be infinite.
// It is power at a voltage of 1 pu, so in truth a limit on the current: a load that sags with its voltage in
// a fault stays inside.
struct InjectionRange {
  Complex least_pu;
  Complex most_pu;

  [[nodiscard]] Complex nearest_to(Complex injection_pu) const {
    return {std::clamp(injection_pu.real(), least_pu.real(), most_pu.real()),
            std::clamp(injection_pu.imag(), least_pu.imag(), most_pu.imag())};
  }
};

// By bus: the operator's limits, and where there are none, from the bus's own loads and generators. A load
// may grow by its own size, or by 10 MW, or by the case's mean load if that is less than 10 MW. A load of
// nothing tells nothing of its size. It may draw as much as the largest at its voltage, and anything in a
// case without loads. Beside a generator it counts as a small one.
std::vector<InjectionRange> injection_ranges(const Model& model);

// Turns each Bus::injects_freely into a limit, which is none on every side that the operator hasn't given.
void lift_limits_of_free_buses(Model& model);

// A limit is for a bus as the case has it. Where the feeders from `first` on have parted such a bus, each
// part gets what that limit leaves it while the others are anywhere in their ranges. A feeder's own limit
// stays.
void share_limits_with_feeders(Model& model, BranchIndex first);

// Why a model can't have this limit, or nothing.
std::optional<std::string> fault_in(const InjectionLimit& limit, const Network& network);

}  // namespace meridian::grid
