#pragma once

// The true voltages at any slot, without a power flow for each.
//
// Between two events the network is fixed. Its voltages are one solved flow, plus moving amounts of the
// differences to a few nearby solved flows, all turned by the island's off-nominal frequency. Each of those
// obeys Kirchhoff's laws, which are linear, so the mixture keeps every zero injection exact.
//
// On an ordinary grid some taps and shunts also take a step every two seconds. One linear solve then carries
// the flow and each difference over to the new network, which keeps Kirchhoff's laws exact there too.

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <span>

#include "simulation/world/flow_cache.hpp"
#include "simulation/world/operation.hpp"
#include "simulation/world/plot.hpp"

namespace meridian::simulation {

// How long the machines go on swinging after a switching or a fault.
constexpr Duration ringing_span = 30s;

// Makes a grid event's lasting change to a network.
void apply(const Plot& plot, grid::Network& network);

// How the simulated grid differs from its model. By default it doesn't.
struct GridOptions {
  // Taps step and shunts switch. Without a second case they also start elsewhere, under other loads.
  bool ordinary = false;
  std::optional<grid::Network> second_case;  // From match_case().
};

// The network between two events or steps, solved.
struct Flow {
  static constexpr std::size_t mode_count = 4;  // Three patterns of load, and one transfer between areas.
  using Modes = std::array<Complex, mode_count>;

  // A voltage or current: its solved value, and how each mode moves it.
  struct Signal {
    Complex solved_pu;
    Modes modes_pu{};
    std::int32_t group = 0;
    float variance = 0;  // Of a channel's noise: this, plus so much of the square of its value.
    float relative_variance = 0;
  };

  grid::Network network;  // Sections that have split off follow the model's buses.
  Switches toggled;
  Wiring wiring;
  std::vector<Complex> voltages_pu;              // As solved.
  std::array<double, mode_count> load_shares{};  // By how much an amount of 1 of each mode changes loads.
  std::vector<Signal> buses;
  // These two follow from the buses, but a station reads them from one stretch of memory.
  std::vector<Signal> channels;
  std::vector<bool> breakers_closed;  // What honest bits say.

  // Buses that turn together: an island of the model, or a part that an event has split from one.
  struct Group {
    std::int32_t island = 0;
    double slip_hz = 0;
    Slot since = 0;
  };
  std::vector<Group> groups;
};

// The grid at one slot.
struct Moment {
  struct Spin {
    Complex rotation;
    double hz = 0;
    double hz_per_s = 0;
  };

  Slot slot = 0;
  FlowPtr flow;
  std::array<double, Flow::mode_count> amounts{};
  std::vector<Spin> spins;  // By group.

  [[nodiscard]] const Spin& spin_at(grid::ChannelIndex channel) const {
    return spins[flow->channels[channel].group];
  }
  [[nodiscard]] Complex voltage_pu(grid::BusIndex bus) const { return value_of(flow->buses[bus]); }
  [[nodiscard]] std::vector<Complex> voltages_pu() const;  // Of Flow::network; 0 where the bus is dead.
  [[nodiscard]] Complex voltage_at_node(const grid::Network& modelled, std::int32_t number) const;

  [[nodiscard]] Complex value_of(const Flow::Signal& signal) const {
    Complex value = signal.solved_pu;
    for (std::size_t mode = 0; mode < Flow::mode_count; ++mode)
      value += amounts[mode] * signal.modes_pu[mode];
    return value * spins[signal.group].rotation;
  }
};

// Cheap to copy: solved flows are shared.
class GridTruth {
 public:
  // Throws Error if the power flow has no solution.
  GridTruth(grid::ModelPtr model, const GridOptions& options, SlotRate rate, Dice dice);

  // Leaves all earlier slots as they were. Throws Error if the power flow has no solution.
  void add(const std::shared_ptr<const Plot>& plot);

  [[nodiscard]] const Flow& undisturbed() const { return *flows_.begin()->second; }
  // The first call after each step of the taps takes about 2 ms for 1,000 buses, here or in at().
  [[nodiscard]] FlowPtr flow_at(Slot slot) const;
  [[nodiscard]] Moment at(Slot slot) const;

 private:
  [[nodiscard]] FlowPtr solve(Slot slot) const;
  [[nodiscard]] FlowPtr stepped(const Flow& origin, Slot slot) const;
  [[nodiscard]] Moment::Spin spin_of(const Flow::Group& group, Slot slot) const;

  grid::ModelPtr model_;
  SlotRate rate_;
  Dice dice_;
  std::shared_ptr<const grid::Network> network_;  // Before any event or step.
  std::shared_ptr<const Controls> controls_;      // Null on a still grid.
  std::shared_ptr<FlowCache> stepped_flows_ = std::make_shared<FlowCache>();
  std::vector<std::shared_ptr<const Plot>> plots_;
  std::map<Slot, FlowPtr> flows_;  // From each slot on, before any step.
};

}  // namespace meridian::simulation
