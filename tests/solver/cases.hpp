#pragma once

#include <random>

#include "grid/power_flow.hpp"
#include "solver/solver.hpp"

// Models and problems for the solver's tests and benchmark.
namespace meridian::solver::testing {

class Dice {
 public:
  explicit Dice(std::uint64_t seed) : engine_(seed) {}

  double between(double low, double high) { return std::uniform_real_distribution{low, high}(engine_); }
  bool chance(double share) { return between(0, 1) < share; }
  int below(int limit) { return static_cast<int>(engine_() % limit); }
  Complex noise(double variance) {
    std::normal_distribution normal{0.0, std::sqrt(variance / 2)};
    return {normal(engine_), normal(engine_)};
  }

 private:
  std::mt19937_64 engine_;
};

// Full of what makes rows depend on each other exactly: twin circuits, taps without charging, and zero
// injections side by side.
inline grid::Network awkward_network(int buses, Dice& dice) {
  grid::Network network;
  for (int bus = 0; bus < buses; ++bus) {
    network.buses.push_back({.number = bus + 1,
                             .shunt_pu = {0, dice.chance(0.1) ? 0.2 : 0},
                             .voltage_pu = std::polar(dice.between(0.98, 1.02), dice.between(0.5, 0.55)),
                             .zero_injection = dice.chance(0.45),
                             .substation = bus});
    for (int links = bus == 0 ? 0 : 1 + dice.below(3) / 2; links > 0; --links) {
      grid::Branch branch{.from = bus,
                          .to = bus - 1 - dice.below(std::min(bus, dice.chance(0.2) ? buses : 6)),
                          .impedance_pu = {dice.between(0, 0.02), dice.between(0.02, 0.2)},
                          .charging_pu = dice.chance(0.3) ? dice.between(0.05, 0.3) : 0,
                          .tap = dice.chance(0.2) ? dice.between(0.9, 1.1) : 1,
                          .shift_rad = dice.chance(0.05) ? 0.1 : 0,
                          .in_service = dice.chance(0.97)};
      network.branches.insert(network.branches.end(), dice.chance(0.1) ? 2 : 1, branch);
    }
  }
  return network;
}

// A station at each substation by chance, measuring every voltage and current there.
inline grid::Model with_random_stations(grid::Network network, double share, Dice& dice) {
  grid::Model model{.network = std::move(network)};
  std::vector<grid::StationIndex> station_at(model.network.buses.size(), -1);
  for (grid::StationIndex& station : station_at) {
    if (!dice.chance(share)) continue;
    station = static_cast<grid::StationIndex>(model.stations.size());
    model.stations.emplace_back();
  }
  const auto measure = [&](BusIndex bus, BranchIndex branch, grid::End end) {
    const grid::StationIndex station = station_at[model.network.buses[bus].substation];
    const auto kind = branch < 0 ? grid::ChannelKind::voltage : grid::ChannelKind::current;
    if (station >= 0) model.channels.push_back({station, "", kind, bus, branch, end});
  };
  for (BusIndex bus = 0; bus < std::ssize(model.network.buses); ++bus) measure(bus, -1, {});
  for (BranchIndex branch = 0; branch < std::ssize(model.network.branches); ++branch) {
    measure(model.network.branches[branch].from, branch, grid::End::from);
    measure(model.network.branches[branch].to, branch, grid::End::to);
  }
  std::ranges::stable_sort(model.channels, {}, &grid::Channel::station);
  return model;
}

inline double sensor_variance(const grid::Channel& channel, Complex value) {
  return channel.sigma_pu * channel.sigma_pu + std::norm(channel.sigma_rel * value);
}

struct Conditions {
  double stations_absent = 0;
  double channels_absent = 0;
  double branches_switched = 0;
  double model_error = 0.02;
};

// Noisy readings of the stored voltages. Those need not be a power flow's solution, so a zero injection gets
// the value that fits them.
inline Problem random_problem(const grid::Model& model, const Rows& rows, const Conditions& conditions,
                              Dice& dice) {
  Problem problem(rows);
  for (std::uint8_t& open : problem.branch_open) open ^= dice.chance(conditions.branches_switched) ? 1 : 0;
  Flags station_absent(model.stations.size());
  for (std::uint8_t& gone : station_absent) gone = dice.chance(conditions.stations_absent) ? 1 : 0;
  std::vector<Complex> truth;
  truth.reserve(model.network.buses.size());
  for (const grid::Bus& bus : model.network.buses) truth.push_back(bus.voltage_pu);

  for (RowIndex row = 0; row < rows.size(); ++row) {
    const Complex exact = rows.evaluate(row, truth, problem.branch_open);
    double variance = conditions.model_error == 0 ? 0 : zero_injection_variance_min;
    if (row < rows.channel_count()) {
      const grid::Channel& channel = model.channels[row];
      if (station_absent[channel.station] != 0 || dice.chance(conditions.channels_absent)) continue;
      variance = sensor_variance(channel, exact);
    }
    for (const Term& term : rows.terms(row)) {
      if (term.branch < 0 || term.bus != rows.bus_of(row) || !term.applies(problem.branch_open)) continue;
      variance += std::norm(conditions.model_error *
                            grid::current_into(model.network.branches[term.branch], grid::End::from, truth));
    }
    problem.variances[row] = variance;
    problem.values_pu[row] = exact + (variance > 0 ? dice.noise(variance) : 0);
  }
  return problem;
}

}  // namespace meridian::solver::testing
