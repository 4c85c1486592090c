#pragma once

#include <random>
#include <set>

#include "estimation/fixtures.hpp"
#include "grid/synthetic/substations.hpp"
#include "grid/topology.hpp"

namespace meridian::testing {

using simulation::Switches;

inline grid::ModelPtr model_with_substations(int buses, std::uint64_t seed, double signed_share = 0.3) {
  grid::Network network = grid::generate_network(buses, seed);
  grid::add_substations(network);
  return trial_model(std::move(network), seed, {.signed_share = signed_share});
}

inline grid::ArrangementPtr arranged(const grid::Model& model, const Switches& toggled,
                                     bool is_signed = false) {
  std::vector<grid::Position> positions;
  for (const grid::SwitchIndex index : toggled) {
    const bool was_closed = model.network.equipment->switches[index].closed;
    positions.push_back({grid::Device::switch_, index, was_closed ? 0.0 : 1.0, {}, is_signed});
  }
  return grid::arrange(model, grid::SwitchingState(positions));
}

// A simulated grid with these switches moved. Throws Error if its power flow has no solution.
class SwitchedGrid {
 public:
  SwitchedGrid(simulation::World world, const Switches& toggled) : world_(std::move(world)) {
    world_.add({.event = {.what = simulation::What::bus_split},
                .dice = simulation::Dice(1),
                .from = trial_start,
                .until = trial_start + 1'000'000,
                .switches = toggled});
  }

  [[nodiscard]] estimation::Readings read(grid::ArrangementPtr arrangement, Slot slot = trial_start) const {
    estimation::Readings readings = take_snapshot(world_, slot).readings;
    readings.arrangement = std::move(arrangement);
    return readings;
  }

  // Each bus and section of a state, with its number and its true voltage.
  void for_each_bus(const estimation::State& state, const auto& visit, Slot slot = trial_start) const {
    const simulation::Moment moment = world_.at(slot);
    for (grid::BusIndex bus = 0; bus < std::ssize(state.buses); ++bus)
      visit(world_.model().network.buses[bus].number, state.buses[bus], moment.voltage_pu(bus));
    for (const estimation::SectionState& section : state.sections)
      visit(section.number, section.state, moment.voltage_at_node(world_.model().network, section.number));
  }

 private:
  simulation::World world_;
};

// Random switchings of every kind.
class Switcher {
 public:
  Switcher(const grid::Network& network, std::uint64_t seed)
      : network_(network), by_bus_(simulation::switches_by_bus(network)), random_(seed) {}

  Switches split_of(grid::BusIndex bus) {
    return draw_split(network_, bus, by_bus_[bus], simulation::Dice(random_()));
  }

  void add_splits(int count, std::set<grid::SwitchIndex>& toggled) {
    while (count > 0) {
      const Switches cut = split_of(any_of(by_bus_));
      toggled.insert(cut.begin(), cut.end());
      count -= cut.empty() ? 0 : 1;
    }
  }
  // Each moves a third of the switches of a bus that has two bars.
  void add_muddles(int count, std::set<grid::SwitchIndex>& toggled) {
    while (count > 0) {
      const grid::BusIndex bus = any_of(by_bus_);
      if (split_of(bus).empty()) continue;
      std::ranges::sample(by_bus_[bus], std::inserter(toggled, toggled.end()), std::ssize(by_bus_[bus]) / 3,
                          random_);
      --count;
    }
  }
  void add_switches(int count, std::set<grid::SwitchIndex>& toggled) {
    while (count-- > 0) toggled.insert(any_of(network_.equipment->switches));
  }

 private:
  std::int32_t any_of(const auto& list) { return static_cast<std::int32_t>(random_() % list.size()); }

  const grid::Network& network_;
  std::vector<Switches> by_bus_;
  std::mt19937_64 random_;
};

}  // namespace meridian::testing
