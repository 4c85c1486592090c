#pragma once

// Detectors don't read single estimates, but their means over a fifteenth of a second. That is fast enough
// for an oscillation of 5 Hz, and the same at every site's rate. Ticks are counted from 1970.

#include <map>

#include "analytics/equipment.hpp"
#include "wire/switched.hpp"

namespace meridian::analytics {

constexpr SlotRate tick_rate{15};

// A file's stamps may be cut to milliseconds.
constexpr Slot tick_of(Instant time) { return tick_rate.at_or_before(time + 1ms); }

// Each is set if it held in any of a tick's estimates.
namespace bus_flag {
constexpr std::uint8_t contested = 1;
constexpr std::uint8_t disputed = 2;  // A reading there contradicts signed data.
constexpr std::uint8_t dead = 4;
constexpr std::uint8_t split = 8;  // The readings or the switching state show it in parts.
}  // namespace bus_flag
namespace branch_flag {
constexpr std::uint8_t closed = 1, open = 2, doubted = 4;
constexpr std::uint8_t state = closed | open | doubted;
constexpr std::uint8_t unread = 8;        // No current on it was used.
constexpr std::uint8_t not_signed = 16;   // No signed one was, without a flag.
constexpr std::uint8_t signed_open = 32;  // A signed current or bit shows it open.
constexpr std::uint8_t moved = 64;  // Its flow doesn't follow from the voltages of the model's two buses.
}  // namespace branch_flag

using Column = std::vector<float>;  // NaN where no estimate had a value.

struct Tick {
  Slot index = 0;
  Instant first, middle;  // Its first estimate's time, and the mean of all of theirs.
  int estimates = 0;
  float forgeable_least_pu = 0, forgeable_share = 0;  // As its Equipment had them.

  // By bus.
  Column vm_pu, angle_rad;
  std::vector<std::complex<float>> voltage_pu;  // The mean phasor. NaN unless every estimate had one.
  Column vm_least_pu;
  Column vm_ceiling_pu;  // The least that an anchored estimate's magnitude and bound came to, or infinity.
  Column bound_pu;       // The widest. It is infinite unless the bus was always anchored.
  std::vector<std::uint8_t> bus_flags;

  // The parts that have split from buses, as its last estimate has them. By increasing bus number.
  std::vector<wire::BusSection> sections;

  // By branch: the power into it, which is zero while it is open.
  Column p_from_pu, q_from_pu, p_to_pu;
  std::vector<std::uint8_t> branch_flags;

  // The power into each branch's from end in each single estimate, which shows what is too fast for the mean.
  struct Flows {
    Instant time;
    std::vector<std::complex<float>> from_pu;
  };
  std::vector<Flows> instants;

  [[nodiscard]] float p_pu(const grid::BranchEnd& end) const {
    return (end.end == grid::End::from ? p_from_pu : p_to_pu)[end.branch];
  }
  [[nodiscard]] bool is_dark(BusIndex bus) const {
    return std::isnan(vm_pu[bus]) && (bus_flags[bus] & bus_flag::dead) == 0;
  }
  // The angle of a bus that is switched off, or shorted, is noise.
  [[nodiscard]] float live_angle_rad(BusIndex bus) const { return vm_pu[bus] > 0.1F ? angle_rad[bus] : NAN; }
  [[nodiscard]] bool has(BranchIndex branch, std::uint8_t flag) const {
    return (branch_flags[branch] & flag) != 0;
  }
  [[nodiscard]] std::uint8_t state_of(BranchIndex branch) const {
    return branch_flags[branch] & branch_flag::state;
  }
  // How far unsigned readings could have pulled its flow.
  [[nodiscard]] float forgeable_pu(BranchIndex branch) const {
    if (has(branch, branch_flag::not_signed)) return INFINITY;
    return forgeable_least_pu + forgeable_share * std::hypot(p_from_pu[branch], q_from_pu[branch]);
  }
};

// Sums one tick's estimates. Cells may come in any order, and some not at all.
class TickBuilder {
 public:
  TickBuilder(EquipmentPtr equipment, Instant first);

  [[nodiscard]] Slot index() const { return tick_.index; }
  // `state` is as estimation::published_state gives it.
  void add(Instant time, CellId cell, const estimation::State& state, const wire::Switched& switched);
  Tick finish() &&;

 private:
  void add_buses(CellId cell, const estimation::State& state);
  void read_findings(CellId cell, const estimation::State& state);
  void read_switching(CellId cell, const wire::Switched& switched);
  void add_flows(CellId cell, const estimation::State& state);

  EquipmentPtr equipment_;
  Tick tick_;
  Instant last_;
  Duration offsets_{};
  std::vector<std::complex<float>> voltage_sums_;
  std::vector<std::uint16_t> voltage_counts_, flow_counts_;
  // Of the estimate in hand. A tie line's flow needs its own cell's voltage at the far end.
  std::vector<Complex> voltages_pu_;
  std::vector<std::uint8_t> branch_flags_;
  std::map<BranchIndex, std::pair<Complex, Complex>> moved_ends_pu_;  // Where the two ends are now.
};

}  // namespace meridian::analytics
