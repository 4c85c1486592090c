#pragma once

#include <map>

#include "estimation/grid_events.hpp"
#include "estimation/state.hpp"

// A grid whose taps and shunts don't stand as its model has them, and how right an estimate of it is.
namespace meridian::testing {

struct ControlMoves {
  double share = 1;  // Of the tap changers and shunts.
  double tap = 0.1;  // The most, as a share of the ratio.
  double shift_rad = to_radians(3);
};

// The tap changers of a substation move together, as they would otherwise drive currents round each other.
inline grid::Network with_moved_controls(const grid::Model& model, ControlMoves moves,
                                         std::mt19937_64& random) {
  grid::Network network = model.network;
  std::bernoulli_distribution is_moved(moves.share);
  std::uniform_real_distribution<double> position(-1, 1);
  std::map<std::tuple<std::int32_t, double, double>, double> positions;
  for (const grid::TapChanger& changer : model.tap_changers) {
    grid::Branch& branch = network.branches[changer.branch];
    const grid::Bus& from = network.buses[branch.from];
    const double drawn = is_moved(random) ? position(random) : 0;
    const double at =
        positions.try_emplace({from.substation, from.base_kv, network.buses[branch.to].base_kv}, drawn)
            .first->second;
    branch.tap = std::clamp(branch.tap * (1 + at * moves.tap), changer.tap.least, changer.tap.most);
    branch.shift_rad =
        std::clamp(branch.shift_rad + at * moves.shift_rad, changer.shift_rad.least, changer.shift_rad.most);
  }
  for (grid::Bus& bus : network.buses) {
    const grid::Range range = susceptance_range_pu(bus);
    if (!range.is_fixed() && is_moved(random))
      bus.shunt_pu.imag(std::lerp(range.least, range.most, (1 + position(random)) / 2));
  }
  return network;
}

inline EventGrid::Truth solved_truth(const grid::Network& network) {
  grid::PowerFlowResult flow = grid::PowerFlow().solve(network);
  if (!flow.converged) throw std::runtime_error("no power flow");
  EventGrid::Truth truth{std::move(flow.voltages_pu)};
  for (const grid::Branch& branch : network.branches)
    truth.branches.push_back(branch.in_service ? admittance_of(branch) : grid::BranchAdmittance{});
  return truth;
}

// Sums over timestamps.
struct ControlScore {
  std::array<int, 5> buses{};  // By BusStatus.
  int wrong = 0;               // Trusted, and off by 0.01 pu and six sigmas.
  int outside = 0;             // Of a bound or a loose bound.
  int flows = 0;               // Of tap changers, that are given,
  int wrong_flows = 0;         // and off by 0.02 pu and a tenth.
  int accused = 0;  // Findings against stations and channels, but for those that follow their branch.

  void add(const grid::Model& model, const EventGrid::Truth& truth, const estimation::State& state) {
    for (std::size_t index = 0; index < state.buses.size(); ++index) {
      const estimation::BusState& bus = state.buses[index];
      const double error = std::abs(bus.voltage_pu - truth.voltages_pu[index]);
      ++buses.at(static_cast<int>(bus.status));
      wrong +=
          bus.status < estimation::BusStatus::contested && error > std::max(0.01, 6 * bus.sigma_pu) ? 1 : 0;
      outside += error > bus.bound_pu || error > bus.loose_bound_pu ? 1 : 0;
    }
    for (std::size_t index = 0; index < state.inner_voltages_pu.size(); ++index)
      add_flow(model, model.tap_changers[index].branch, state.inner_voltages_pu[index], truth, state);
    for (const estimation::Finding& finding : state.findings)
      accused += finding.verdict != estimation::Verdict::missing &&
                         finding.subject <= estimation::Subject::channel &&
                         finding.reason != estimation::Reason::branch_in_doubt &&
                         finding.reason != estimation::Reason::branch_open
                     ? 1
                     : 0;
  }

 private:
  void add_flow(const grid::Model& model, grid::BranchIndex index, Complex inner_pu,
                const EventGrid::Truth& truth, const estimation::State& state) {
    if (std::isnan(inner_pu.real())) return;
    const grid::Branch& branch = model.network.branches[index];
    const Complex from_pu = state.buses[branch.from].voltage_pu;
    const grid::BranchAdmittance y = admittance_of(with_inner_voltage(branch, from_pu, inner_pu));
    const Complex real = truth.branches[index].ff * truth.voltages_pu[branch.from] +
                         truth.branches[index].ft * truth.voltages_pu[branch.to];
    const Complex given = y.ff * from_pu + y.ft * state.buses[branch.to].voltage_pu;
    ++flows;
    wrong_flows += std::abs(given - real) > 0.02 + 0.1 * std::abs(real) ? 1 : 0;
  }
};

}  // namespace meridian::testing
