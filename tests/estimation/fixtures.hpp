#pragma once

#include <gtest/gtest.h>

#include "estimation/state_estimator.hpp"
#include "estimation/trial.hpp"
#include "grid/power_flow.hpp"

namespace meridian::testing {

inline const grid::ModelPtr& trial_grid() {
  static const grid::ModelPtr model = trial_model(grid::generate_network(1500, 7), 7);
  return model;
}

inline grid::ModelPtr with_default_sigmas(grid::Model model) {
  for (grid::Channel& channel : model.channels) channel.sigma_rel = grid::Channel{}.sigma_rel;
  return grid::seal(std::move(model));
}

inline grid::ModelPtr without_limits(grid::Model model) {
  for (grid::BusIndex bus = 0; bus < std::ssize(model.network.buses); ++bus) {
    if (!model.network.buses[bus].zero_injection) model.limits.push_back(grid::InjectionLimit::none(bus));
  }
  return grid::seal(std::move(model));
}

inline grid::ModelPtr with_fixed_controls(grid::Model model) {
  for (grid::Branch& branch : model.network.branches) {
    branch.tap_range = {branch.tap, branch.tap};
    branch.shift_range_rad = {branch.shift_rad, branch.shift_rad};
  }
  for (grid::Bus& bus : model.network.buses) bus.shunt_range_pu = {bus.shunt_pu.imag(), bus.shunt_pu.imag()};
  return grid::seal(std::move(model));
}

inline simulation::World world_of(const grid::ModelPtr& model, std::string_view scenario,
                                  std::uint64_t seed = 1) {
  return {model, simulation::parse_scenario(scenario, "test"), {.seed = seed, .start = trial_start}};
}

inline bool has_finding(const estimation::State& state, estimation::Subject subject, std::int32_t index,
                        estimation::Verdict verdict) {
  return std::ranges::any_of(state.findings, [&](const estimation::Finding& finding) {
    return finding.subject == subject && finding.index == index && finding.verdict == verdict;
  });
}

template <class T>
bool same_bits(const T& a, const T& b) {
  using Bytes = std::array<char, sizeof(T)>;
  return std::bit_cast<Bytes>(a) == std::bit_cast<Bytes>(b);
}

inline void expect_same_buses(const estimation::State& a, const estimation::State& b) {
  for (std::size_t bus = 0; bus < a.buses.size(); ++bus) {
    const estimation::BusState& x = a.buses[bus];
    const estimation::BusState& y = b.buses[bus];
    ASSERT_TRUE(x.status == y.status && x.dead == y.dead && same_bits(x.voltage_pu, y.voltage_pu) &&
                same_bits(x.sigma_pu, y.sigma_pu) && same_bits(x.bound_pu, y.bound_pu) &&
                same_bits(x.loose_bound_pu, y.loose_bound_pu))
        << "bus " << bus << ": " << to_string(x.status) << " " << x.voltage_pu << " " << x.bound_pu
        << " against " << to_string(y.status) << " " << y.voltage_pu << " " << y.bound_pu;
  }
}

// A recomputation has no history, so it leaves out what recent moves add to a claim.
inline void expect_same_but_for_moves(estimation::State published, const estimation::State& again) {
  for (std::size_t index = 0; index < published.buses.size(); ++index) {
    estimation::BusState& bus = published.buses[index];
    if (!estimation::may_cover_a_move(bus.status) || !(bus.sigma_pu > again.buses[index].sigma_pu)) continue;
    bus.sigma_pu = again.buses[index].sigma_pu;
    bus.loose_bound_pu = std::min(bus.loose_bound_pu, again.buses[index].loose_bound_pu);
  }
  expect_same_buses(published, again);
}

// A small network of plain lines, with exact readings from voltages that the test chooses.
class Sketch {
 public:
  explicit Sketch(std::vector<Complex> truth_pu) : voltages_pu(std::move(truth_pu)) {
    for (std::size_t bus = 0; bus < voltages_pu.size(); ++bus) {
      draft.network.buses.push_back({.number = static_cast<std::int32_t>(bus) + 1, .load_pu = 0.1});
    }
    draft.network.generators.push_back({.bus = 0});
    // The voltages come from no power flow. A machine that might have been started excuses any injection.
    for (grid::BusIndex bus = 1; bus < std::ssize(voltages_pu); ++bus)
      draft.network.generators.push_back({.bus = bus, .in_service = false});
  }

  grid::BranchIndex line(grid::BusIndex from, grid::BusIndex to) {
    draft.network.branches.push_back({.from = from, .to = to, .impedance_pu = {0.005, 0.05}});
    return static_cast<grid::BranchIndex>(draft.network.branches.size()) - 1;
  }
  void make_fixed_transformer(grid::BranchIndex branch) {
    draft.network.branches[branch].transformer = true;
    draft.network.branches[branch].tap_range = {1, 1};
  }
  // What follows is this station's.
  void station(grid::Signing signing = grid::Signing::none) {
    draft.stations.push_back({.id = static_cast<StationId>(draft.stations.size() + 1), .signing = signing});
  }
  void voltage(grid::BusIndex bus) { add({.kind = grid::ChannelKind::voltage, .bus = bus}); }
  void current(grid::BusIndex bus, grid::BranchIndex branch) {
    add({.kind = grid::ChannelKind::current, .bus = bus, .branch = branch, .end = end_at(bus, branch)});
  }
  void breaker(grid::BusIndex bus, grid::BranchIndex branch) {
    draft.breakers.push_back(
        {last_station(), "B" + std::to_string(draft.breakers.size()), branch, end_at(bus, branch)});
  }

  // Breakers read closed, and the current is zero on `open`.
  [[nodiscard]] estimation::Readings read(const grid::Model& model, Duration at = {},
                                          grid::BranchIndex open = -1) const {
    estimation::Readings readings(model, Instant{at});
    for (estimation::StationReading& station : readings.stations) station.unusable.reset();
    std::ranges::fill(readings.breakers, estimation::BreakerReading::closed);
    for (std::size_t index = 0; index < model.channels.size(); ++index) {
      const grid::Channel& channel = model.channels[index];
      readings.values_pu[index] =
          channel.branch < 0 ? voltages_pu[channel.bus]
          : channel.branch == open
              ? 0
              : current_into(model.network.branches[channel.branch], channel.end, voltages_pu);
    }
    return readings;
  }

  std::vector<Complex> voltages_pu;
  grid::Model draft;

 private:
  [[nodiscard]] grid::StationIndex last_station() const {
    return static_cast<grid::StationIndex>(draft.stations.size()) - 1;
  }
  [[nodiscard]] grid::End end_at(grid::BusIndex bus, grid::BranchIndex branch) const {
    return draft.network.branches[branch].from == bus ? grid::End::from : grid::End::to;
  }
  void add(grid::Channel channel) {
    channel.station = last_station();
    channel.sigma_rel = grid::calibrated_sigma_rel;
    channel.name = "C" + std::to_string(draft.channels.size());
    draft.channels.push_back(std::move(channel));
  }
};

}  // namespace meridian::testing
