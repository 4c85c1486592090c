#pragma once

#include "base/units.hpp"
#include "solver/memory.hpp"

namespace meridian::estimation {

constexpr double voltage_max_pu = 1.5;  // All that is known of a bus that nothing confines.

// The most by which any value can be off.
inline double furthest_from(Complex value_pu) { return std::sqrt(std::norm(value_pu)) + voltage_max_pu; }

// It holds a bus's voltage.
struct Circle {
  Complex centre_pu;
  double radius_pu = voltage_max_pu;
  // False if a current that it crossed with may be in the middle of a step. It then holds only if that
  // current is of one state of the network, and not a filter's mean of two.
  bool is_steady = true;
};

// What signed readings and zero injections alone say, by bus.
struct SignedState {
  solver::Stream<Complex> voltages_pu;
  solver::Stream<double> variances;  // Infinite where they don't determine it.
  // The signed solve determines it only through a zero injection that the record has as excluded. Empty if
  // there is none such.
  std::vector<std::uint8_t> lapsed;
  // These hold through trips and short circuits too: see Proof. Empty where the network is taken as modelled.
  solver::Stream<Circle> circles;
};

}  // namespace meridian::estimation
