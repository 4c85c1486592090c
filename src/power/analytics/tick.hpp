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
constexpr std::uint8_t slowly_read = 128;  // A station that reads it was not due.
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

  // The parts that have split from buses, as its last estimate has them. By increasing bus number. One
  // that awaits a slow station keeps its magnitude, and has no angle.
  std::vector<wire::BusSection> sections;
  // These two are of that estimate too, and hold only while the tick is the newest.
  std::vector<wire::MovedEnd> moved_ends;
  std::map<BusIndex, std::complex<float>> split_voltages_pu;

  // By branch: the power into it, which is zero while it is open.
  Column p_from_pu, q_from_pu, p_to_pu;
  std::vector<std::uint8_t> branch_flags;
  // The currents of doubted ones that came and that no test named, once for each such estimate. It holds only
  // in the newest tick.
  std::vector<grid::ChannelIndex> doubted_though_heard;

  // The power into each branch's from end in each single estimate, which shows what is too fast for the mean.
  struct Flows {
    Instant time;
    std::vector<std::complex<float>> from_pu;
  };
  std::vector<Flows> instants;

  // Between a slow station's frames, estimates say nothing of what only it shows. These give how long after
  // `middle` each row's value is, or NaN if the whole tick awaited such a frame. Empty if none was awaited.
  Column bus_lags_s, branch_lags_s;
  // By bus: a rough frequency, which counts the whole turns from tick to tick. It is from the first two
  // estimates, or on a site that is too slow for angles, from the stations. Otherwise it is empty.
  Column measured_hz;

  [[nodiscard]] float bus_lag_s(BusIndex bus) const { return bus_lags_s.empty() ? 0 : bus_lags_s[bus]; }
  [[nodiscard]] float branch_lag_s(BranchIndex branch) const {
    return branch_lags_s.empty() ? 0 : branch_lags_s[branch];
  }
  [[nodiscard]] bool awaits_bus(BusIndex bus) const { return std::isnan(bus_lag_s(bus)); }
  [[nodiscard]] bool awaits_branch(BranchIndex branch) const { return std::isnan(branch_lag_s(branch)); }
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
  // `previous` may be null, and must otherwise stay as it is until this has finished.
  TickBuilder(EquipmentPtr equipment, Instant first, const Tick* previous);

  [[nodiscard]] Slot index() const { return tick_.index; }
  // `state` is as estimation::published_state gives it.
  void add(Instant time, CellId cell, const estimation::State& state, const wire::Switched& switched);
  Tick finish() &&;

 private:
  void add_buses(CellId cell, const estimation::State& state);
  void read_findings(CellId cell, const estimation::State& state);
  [[nodiscard]] wire::BusSection or_as_last_shown(const wire::BusSection& section) const;
  void read_switching(CellId cell, const wire::Switched& switched);
  [[nodiscard]] bool alone_shows_a_plant(const Equipment::Line& line) const;
  void add_flows(CellId cell, const estimation::State& state);

  // The estimates that a row was left out of, as it awaited a slow station.
  struct Absences {
    int count = 0;
    float offsets_s = 0;  // Their sum, from the tick's first.
  };
  void note_absent(std::vector<Absences>& rows, std::size_t size, std::size_t row) const;
  [[nodiscard]] Column lags_of(const std::vector<Absences>& rows) const;

  EquipmentPtr equipment_;
  const Tick* previous_;
  bool lacks_slow_station_ = false;  // The estimate in hand does.
  std::vector<Absences> bus_absences_, branch_absences_;
  std::vector<wire::BusSection> earlier_sections_;  // Of the estimate before the one in hand.
  Tick tick_;
  Instant last_;
  Duration offsets_{};
  std::vector<std::complex<float>> voltage_sums_;
  std::vector<std::uint16_t> voltage_counts_, flow_counts_;
  // Of the estimate in hand. A tie line's flow needs its own cell's voltage at the far end.
  std::vector<Complex> voltages_pu_;
  std::vector<estimation::BusStatus> statuses_;
  std::vector<std::uint8_t> branch_flags_;
  std::vector<bool> lacks_witness_;  // By branch: a station with its current or its breaker's bit is not due.
  std::map<BranchIndex, std::pair<Complex, Complex>> moved_ends_pu_;  // Where the two ends are now.
};

}  // namespace meridian::analytics
