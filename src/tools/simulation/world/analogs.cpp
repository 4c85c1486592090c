#include "simulation/world/analogs.hpp"

#include <random>

#include "grid/power_flow.hpp"
#include "grid/topology.hpp"

namespace meridian::simulation {
namespace {

constexpr int analog_skews = 3;
constexpr double metered_share = 0.9, gross_share = 0.02, stopped_share = 0.01, dead_band_sigmas = 0.5;

struct TrueAnalogs {
  Instant time;
  FlowPtr flow;
  std::vector<Complex> voltages_pu, injections_pu;
};

}  // namespace

std::vector<scan::Analog> AnalogMeters::read(const World& world, Instant now) {
  const grid::Network& network = world.model().network;
  if (std::exchange(model_, world.model().hash) != model_) last_.clear();
  std::array<TrueAnalogs, analog_skews> truths;
  for (int skew = 0; TrueAnalogs & truth : truths) {
    const Moment moment = world.at(world.rate().at_or_before(now - 100ms - 700ms * skew++));
    truth = {world.rate().time_of(moment.slot), moment.flow, moment.voltages_pu()};
    truth.injections_pu = grid::injections_at(truth.flow->network, truth.voltages_pu);
  }
  // The first draws the same each time, so that a meter keeps its faults.
  std::mt19937_64 meters(network.buses.size()), noise(now.time_since_epoch().count());
  std::uniform_real_distribution<double> uniform;
  std::normal_distribution<double> normal;
  std::vector<scan::Analog> analogs;
  const auto add = [&](scan::Analog analog) {
    const double fault = uniform(meters),
                 gross_sigmas = std::copysign(10 + 40 * uniform(meters), fault - gross_share / 2);
    analog.value += analog.sigma * (fault < gross_share ? gross_sigmas : normal(noise));
    if (analogs.size() < last_.size()) {
      const scan::Analog& last = last_[analogs.size()];
      if (std::abs(analog.value - last.value) < dead_band_sigmas * analog.sigma) analog.value = last.value;
      if (fault > 1 - stopped_share) analog = last;
    }
    analogs.push_back(analog);
  };
  const auto add_power = [&](scan::Analog place, Complex power_pu) {
    if (uniform(meters) > metered_share) return;
    const Complex mva = power_pu * network.base_mva;
    place.sigma = std::hypot(0.02 * std::abs(mva), 1) / std::numbers::sqrt2;
    for (const scan::Quantity quantity : {scan::Quantity::mw, scan::Quantity::mvar}) {
      place.quantity = quantity;
      place.value = quantity == scan::Quantity::mw ? mva.real() : mva.imag();
      add(place);
    }
  };
  const auto truth_at = [&](grid::BusIndex bus) -> const TrueAnalogs& {
    return truths[network.buses[bus].substation % analog_skews];
  };
  for (grid::BusIndex index = 0; index < std::ssize(network.buses); ++index) {
    const grid::Bus& bus = network.buses[index];
    const TrueAnalogs& truth = truth_at(index);
    if (!bus.zero_injection) add_power({.time = truth.time, .bus = index}, truth.injections_pu[index]);
    if (uniform(meters) < metered_share && bus.base_kv > 0 && !bus.is_star())
      add({truth.time,
           scan::Quantity::kv,
           index,
           -1,
           {},
           std::abs(truth.voltages_pu[index]) * bus.base_kv,
           0.003 * bus.base_kv});
  }
  for (grid::BranchIndex index = 0; index < std::ssize(network.branches); ++index) {
    for (const grid::End end : {grid::End::from, grid::End::to}) {
      const grid::BusIndex bus = bus_at(network.branches[index], end);
      const TrueAnalogs& truth = truth_at(bus);
      const grid::Branch& branch = truth.flow->network.branches[index];
      add_power({.time = truth.time, .bus = bus, .branch = index, .end = end},
                truth.voltages_pu[bus_at(branch, end)] *
                    std::conj(grid::current_into(branch, end, truth.voltages_pu)));
    }
  }
  return last_ = std::move(analogs);
}

}  // namespace meridian::simulation
