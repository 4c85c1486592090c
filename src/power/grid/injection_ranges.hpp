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

// By bus: the operator's limits, and where there are none, from the bus's own loads and generators.
// A load that is small in the case need not be so today. So each may grow by its own size or by `growth_pu`,
// whichever is more. By default that is 10 MW, or the case's mean load if that is less.
std::vector<InjectionRange> injection_ranges(const Model& model, std::optional<double> growth_pu = {});

// Why a model can't have this limit, or nothing.
std::optional<std::string> fault_in(const InjectionLimit& limit, const Network& network);

}  // namespace meridian::grid
