#pragma once

#include <Eigen/SparseLU>
#include <random>

#include "estimation/readings.hpp"
#include "grid/power_flow.hpp"

namespace meridian::testing {

// What has happened to the network, against its model.
struct GridEvent {
  std::string name;
  std::vector<grid::BranchIndex> switched;  // Opened, or closed if the model has them open.
  grid::BranchIndex faulted_line = -1;
  double along = 0;                      // From its `from` end.
  std::optional<grid::End> cleared_end;  // Of that line: its breaker has opened, and the other's not yet.
  grid::BusIndex faulted_bus = -1;
  double resistance_pu = 0;
  grid::BranchIndex tapped = -1;  // Its ratio has gone to `tap`.
  double tap = 1;
};

// The instant after an event: loads are admittances, and machines are voltages behind a
// reactance. The simulator can't put a short circuit along a line, or close a branch.
class EventGrid {
 public:
  struct Truth {
    std::vector<Complex> voltages_pu;
    std::vector<grid::BranchAdmittance> branches;
  };

  // The network is today's, and need not have the case's loads. `reactance_of` gives each machine's.
  EventGrid(grid::Network network, const std::function<double()>& reactance_of)
      : network_(std::move(network)),
        grounds_(Eigen::VectorXcd::Zero(std::ssize(network_.buses))),
        sources_(grounds_) {
    const grid::PowerFlowResult flow = grid::PowerFlow().solve(network_);
    if (!flow.converged) throw std::runtime_error("no power flow");
    const std::vector<Complex> powers = grid::injections_at(network_, flow.voltages_pu);
    for (const grid::Generator& generator : network_.generators) {
      if (generator.in_service)
        grounds_[generator.bus] += std::max(generator.power_max_pu, 0.1) / Complex{0, reactance_of()};
    }
    for (grid::BusIndex bus = 0; bus < grounds_.size(); ++bus) {
      const Complex voltage = flow.voltages_pu[bus];
      if (network_.buses[bus].zero_injection || voltage == 0.0) continue;
      const Complex current = std::conj(powers[bus] / voltage);
      if (grounds_[bus] == 0.0) {
        grounds_[bus] = -current / voltage;
      } else {
        sources_[bus] = current + grounds_[bus] * voltage;
      }
    }
  }

  [[nodiscard]] Truth after(const GridEvent& event) const {
    constexpr double leak_pu = 1e-9;  // Brings a bus that is cut off to nothing.
    std::vector<Eigen::Triplet<Complex>> entries;
    entries.reserve(network_.buses.size() + 4 * network_.branches.size() + 1);
    for (grid::BusIndex bus = 0; bus < grounds_.size(); ++bus)
      entries.emplace_back(bus, bus, grounds_[bus] + network_.buses[bus].shunt_pu + leak_pu);
    if (event.faulted_bus >= 0)
      entries.emplace_back(event.faulted_bus, event.faulted_bus, 1 / event.resistance_pu);
    Truth truth;
    for (grid::BranchIndex index = 0; index < std::ssize(network_.branches); ++index) {
      grid::Branch branch = network_.branches[index];
      if (index == event.tapped) branch.tap = event.tap;
      const bool closed = branch.in_service == (std::ranges::count(event.switched, index) == 0);
      const grid::BranchAdmittance& own =
          truth.branches.emplace_back(!closed                       ? grid::BranchAdmittance{}
                                      : index == event.faulted_line ? faulted(branch, event)
                                                                    : admittance_of(branch));
      entries.insert(entries.end(), {{branch.from, branch.from, own.ff},
                                     {branch.from, branch.to, own.ft},
                                     {branch.to, branch.from, own.tf},
                                     {branch.to, branch.to, own.tt}});
    }
    Eigen::SparseMatrix<Complex> y(grounds_.size(), grounds_.size());
    y.setFromTriplets(entries.begin(), entries.end());
    const Eigen::VectorXcd voltages = Eigen::SparseLU<Eigen::SparseMatrix<Complex>>(y).solve(sources_);
    truth.voltages_pu.assign(voltages.begin(), voltages.end());
    return truth;
  }

 private:
  static grid::BranchAdmittance faulted(const grid::Branch& line, const GridEvent& event) {
    const Complex near = event.cleared_end == grid::End::from ? 0 : 1.0 / (event.along * line.impedance_pu);
    const Complex far =
        event.cleared_end == grid::End::to ? 0 : 1.0 / ((1 - event.along) * line.impedance_pu);
    const Complex all = near + far + 1 / event.resistance_pu;
    const grid::BranchAdmittance sound = admittance_of(line);
    const Complex through = -near * far / all;
    return {near == 0.0 ? 0 : sound.ff + sound.ft + near - near * near / all, through, through,
            far == 0.0 ? 0 : sound.tt + sound.tf + far - far * far / all};
  }

  grid::Network network_;
  Eigen::VectorXcd grounds_, sources_;
};

// Every station's readings, with noise of `noise` times their sigmas. No breaker reports anything.
inline estimation::Readings read_truth(const grid::Model& model, const EventGrid::Truth& truth,
                                       std::mt19937_64& random, double noise = 1) {
  estimation::Readings readings(model, Instant{});
  for (estimation::StationReading& station : readings.stations) station.unusable.reset();
  std::normal_distribution<double> normal(0, noise / std::numbers::sqrt2);
  for (std::size_t index = 0; index < model.channels.size(); ++index) {
    const grid::Channel& channel = model.channels[index];
    Complex value = truth.voltages_pu[channel.bus];
    if (channel.branch >= 0) {
      const grid::BranchAdmittance& y = truth.branches[channel.branch];
      const Complex from = truth.voltages_pu[model.network.branches[channel.branch].from];
      const Complex to = truth.voltages_pu[model.network.branches[channel.branch].to];
      value = channel.end == grid::End::from ? y.ff * from + y.ft * to : y.tf * from + y.tt * to;
    }
    const double sigma = std::hypot(channel.sigma_pu, channel.sigma_rel * std::abs(value));
    readings.values_pu[index] = value + sigma * Complex{normal(random), normal(random)};
  }
  return readings;
}

}  // namespace meridian::testing
