#pragma once

#include "cases/snapshot.hpp"
#include "scan/analogs.hpp"

namespace meridian::scan {

// Why a scan state has left something out.
enum class Cause : std::uint8_t {
  residual,
  partner_excluded,  // The other of its MW and Mvar.
  no_partner,
  not_good,
  stale,
  before_disturbance,
  branch_open,
  bus_rearranged,
  implausible,
  no_base_voltage,
  no_angle,  // Nothing ties its bus to a phasor.
  untested,  // It was used, and no other reading could show it to be wrong.
};

std::string_view to_string(Cause cause);

struct AnalogFinding {
  Analog analog;
  Cause cause{};
};

// One estimate, joined with the fresh analogs.
struct ScanState {
  // A telemetered bus is `unchecked` here, since BusStatus is the estimate's.
  cases::Snapshot snapshot;
  std::vector<bool> is_telemetered;  // By bus.
  Instant from, to;                  // The first and last times of what it used.
  std::int64_t analogs_used = 0;
  std::vector<AnalogFinding> findings;
  // The analogs contradict these, so the scan state does without them.
  std::vector<grid::ChannelIndex> excluded_channels;
  std::vector<grid::BusIndex> excluded_zero_injections;
  // In order. The readings show these open, so the snapshot has them so, though nothing has reported it.
  std::vector<grid::BranchIndex> opened_branches;
  int steps = 0;

  [[nodiscard]] std::string_view status_of(grid::BusIndex bus) const {
    return is_telemetered[bus] ? "telemetered" : to_string(snapshot.buses[bus].status);
  }
};

ScanState without_analogs(cases::Snapshot estimate);

// Writes FOLDER/scan.csv and FOLDER/scan_measurements.csv.
void write_tables(const std::filesystem::path& folder, const ScanState& state);

// A few sentences: its span, its buses, and what it left out.
std::string describe(const ScanState& state);

}  // namespace meridian::scan
