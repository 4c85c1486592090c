#pragma once

#include <random>

#include "estimation/state.hpp"
#include "grid/model.hpp"

namespace meridian::testing {

// The case's voltages with noise, and every kind of status and claim. It needs no solver.
inline estimation::State made_up_state(const grid::Model& model, std::uint64_t seed) {
  using estimation::BusStatus;
  std::mt19937_64 random(seed);
  const auto between = [&](double low, double high) {
    return std::uniform_real_distribution(low, high)(random);
  };
  const Complex turn = std::polar(1.0, between(-3.2, 3.2));
  estimation::State state;
  for (const grid::Bus& bus : model.network.buses) {
    estimation::BusState& made = state.buses.emplace_back();
    made.status = static_cast<BusStatus>(random() % 5);
    made.dead = made.status == BusStatus::unobservable && random() % 2 == 0;
    if (made.status == BusStatus::unobservable) continue;
    made.voltage_pu = bus.voltage_pu * turn + Complex{between(-1e-5, 1e-5), between(-1e-5, 1e-5)};
    made.sigma_pu = std::exp(between(-12, -3));
    if (random() % 4 != 0)
      (random() % 2 == 0 ? made.bound_pu : made.loose_bound_pu) = std::exp(between(-9, 0));
    if (random() % 20 == 0) {
      state.findings.push_back(
          {estimation::Subject::zero_injection, static_cast<std::int32_t>(state.buses.size() - 1),
           static_cast<estimation::Verdict>(random() % 2), estimation::Reason::residual});
    }
  }
  return state;
}

// Gives a state inner voltages, as if most taps had stepped. Every tenth has none.
inline void move_taps(const grid::Model& model, estimation::State& state) {
  for (const grid::TapChanger& changer : model.tap_changers) {
    const grid::BusIndex bus = model.network.branches[changer.branch].from;
    const int number = model.network.buses[bus].number;
    const Complex move = std::polar(1 + 0.0125 * (number % 9 - 4), 0.001 * (number % 3 - 1));
    state.inner_voltages_pu.push_back(number % 10 == 0 ? no_value : state.buses[bus].voltage_pu / move);
  }
}

// A moment later: all has turned and has new noise, and this share of the buses and findings is another.
inline estimation::State drifted(const grid::Model& model, estimation::State state, unsigned percent,
                                 std::uint64_t seed) {
  std::mt19937_64 random(seed);
  const estimation::State other = made_up_state(model, seed);
  for (std::size_t row = 0; row < state.buses.size(); ++row) {
    state.buses[row].voltage_pu *= std::polar(1 + 1e-6 * static_cast<double>(random() % 9), 0.01);
    if (random() % 100 < percent) state.buses[row] = other.buses[row];
  }
  std::erase_if(state.findings, [&](const auto&) { return random() % 100 < percent; });
  for (const estimation::Finding& finding : other.findings) {
    if (random() % 100 < percent) state.findings.push_back(finding);
  }
  state.inner_voltages_pu.clear();
  move_taps(model, state);
  return state;
}

}  // namespace meridian::testing
