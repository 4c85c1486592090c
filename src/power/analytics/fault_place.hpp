#pragma once

#include "analytics/history.hpp"

namespace meridian::analytics {

// How a short circuit moved the voltages, in the tick in which it moved the `lowest` bus most.
class FaultImprint {
 public:
  FaultImprint(const Tick& before, Ticks since, BusIndex lowest);

  // Past a series capacitor a fault can turn or raise a voltage, rather than lower it.
  [[nodiscard]] bool reaches(BusIndex bus) const { return std::abs(change_pu(bus)) > 0.03; }
  // The bus at which current left the network. It may have no value, or not the lowest. Where the voltages
  // don't single one out, as at a plant, it is `lowest`.
  [[nodiscard]] BusIndex faulted_bus(const Equipment& equipment) const;

 private:
  [[nodiscard]] Complex change_pu(BusIndex bus) const {
    return Complex(during_->voltage_pu[bus] - before_.voltage_pu[bus]) / faulted_share_;
  }

  const Tick& before_;
  const Tick* during_;
  BusIndex lowest_;
  double faulted_share_;  // Of that tick's estimates.
};

}  // namespace meridian::analytics
