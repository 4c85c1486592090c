#pragma once

// The true voltages at any slot, without a power flow for each.
//
// Between two events the network is fixed. Its voltages are one solved flow, plus moving amounts of the
// differences to a few nearby solved flows, all turned by the island's off-nominal frequency. Each of those
// obeys Kirchhoff's laws, which are linear, so the mixture keeps every zero injection exact.

#include <array>
#include <map>
#include <memory>
#include <span>

#include "simulation/world/plot.hpp"

namespace meridian::simulation {

// How long the machines go on swinging after a switching or a fault.
constexpr Duration ringing_span = 30s;

// Makes a grid event's lasting change to a network.
void apply(const Plot& plot, grid::Network& network);

// The network between two events, solved.
struct Flow {
  static constexpr std::size_t mode_count = 4;  // Three patterns of load, and one transfer between areas.
  using Modes = std::array<Complex, mode_count>;

  grid::Network network;
  std::vector<grid::BranchAdmittance> admittances;  // By branch.
  std::vector<bool> shown_closed;                   // By branch: what an honest breaker bit says.
  std::vector<Complex> voltages_pu;
  std::vector<Modes> modes_pu;  // By bus.

  // Buses that turn together: an island of the model, or a part that an event has split from one.
  struct Group {
    std::int32_t island = 0;
    double slip_hz = 0;
    Slot since = 0;
  };
  std::vector<Group> groups;
  std::vector<std::int32_t> group_of;  // By bus.
};

// The grid at one slot. Valid as long as the GridTruth that made it.
struct Moment {
  struct Spin {
    Complex rotation;
    double hz = 0;
    double hz_per_s = 0;
  };

  Slot slot = 0;
  const Flow* flow = nullptr;
  std::array<double, Flow::mode_count> amounts{};
  std::vector<Spin> spins;  // By group.

  [[nodiscard]] const Spin& spin_at(grid::BusIndex bus) const { return spins[flow->group_of[bus]]; }
  [[nodiscard]] Complex voltage_pu(grid::BusIndex bus) const;
  [[nodiscard]] std::vector<Complex> voltages_pu() const;  // 0 where the bus is dead.
  [[nodiscard]] Complex reading_pu(const grid::Channel& channel) const;
};

// Cheap to copy: solved flows are shared.
class GridTruth {
 public:
  // Throws Error if the power flow has no solution.
  GridTruth(const grid::Network& network, SlotRate rate, Dice dice);

  // Leaves all earlier slots as they were. Throws Error if the power flow has no solution.
  void add(const std::shared_ptr<const Plot>& plot);

  [[nodiscard]] const Flow& undisturbed() const { return *flows_.begin()->second; }
  [[nodiscard]] Moment at(Slot slot) const;

 private:
  [[nodiscard]] std::shared_ptr<const Flow> solve(grid::Network network, Slot slot) const;
  [[nodiscard]] Moment::Spin spin_of(const Flow::Group& group, Slot slot) const;

  SlotRate rate_;
  Dice dice_;
  std::vector<std::shared_ptr<const Plot>> plots_;
  std::map<Slot, std::shared_ptr<const Flow>> flows_;  // From each slot on.
};

}  // namespace meridian::simulation
