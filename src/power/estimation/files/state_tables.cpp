#include "estimation/files/state_tables.hpp"

#include <cmath>

#include "base/error.hpp"
#include "estimation/finding_names.hpp"

namespace meridian::estimation {
namespace {

namespace fs = std::filesystem;
using tables::Fixed;

constexpr std::array table_names{"states.csv", "measurements.csv"};

fs::path draft_of(const fs::path& folder, const char* name) { return (folder / name).concat(".unfinished"); }

fs::path made(const fs::path& folder) {
  std::error_code error;
  fs::create_directories(folder, error);
  if (error) throw Error("{}: {}", folder.string(), error.message());
  return folder;
}

std::vector<std::string_view> measurement_columns(bool with_cells) {
  std::vector<std::string_view> columns{"time", "station", "channel", "verdict", "reason"};
  if (with_cells) columns.emplace_back("cell");
  return columns;
}

// Rounding must never tighten a claim.
Fixed rounded_up(double value) { return {std::ceil(value * 1e9) / 1e9, 9}; }

}  // namespace

StateTables::StateTables(const fs::path& folder, bool with_cells)
    : folder_(made(folder)),
      with_cells_(with_cells),
      states_(draft_of(folder, table_names[0]),
              {"time", "bus", "status", "vm", "va", "sigma", "bound", "loose_bound", "name"}),
      measurements_(draft_of(folder, table_names[1]), measurement_columns(with_cells)) {}

StateTables::~StateTables() {
  std::error_code ignored;
  for (const char* name : table_names) fs::remove(draft_of(folder_, name), ignored);
}

void StateTables::write(const grid::Model& model, Instant time, const State& state,
                        std::span<const CellId> cells) {
  for (std::size_t index = 0; index < state.buses.size(); ++index) {
    const BusState& bus = state.buses[index];
    states_.row(time, model.network.buses[index].number, to_string(bus.status),
                Fixed{std::sqrt(std::norm(bus.voltage_pu)), 9},
                Fixed{to_degrees(std::arg(bus.voltage_pu)), 7}, rounded_up(bus.sigma_pu),
                rounded_up(bus.bound_pu), rounded_up(bus.loose_bound_pu), model.network.buses[index].name);
  }
  for (std::size_t index = 0; index < state.findings.size(); ++index) {
    const Finding& finding = state.findings[index];
    const std::string cell = index < cells.size() && cells[index] != 0 ? std::to_string(cells[index]) : "";
    const FindingName name = name_of(model, finding);
    const auto write_row = [&](const auto& station, std::string_view channel) {
      const auto write_with = [&](const auto&... last) {
        measurements_.row(time, station, channel, to_string(finding.verdict), to_string(finding.reason),
                          last...);
      };
      with_cells_ ? write_with(cell) : write_with();
    };
    if (name.station < 0) {
      write_row(std::string_view{}, name.channel);
      continue;
    }
    const grid::Station& station = model.stations[name.station];
    if (finding.subject != Subject::station) {
      write_row(station.id, name.channel);
      continue;
    }
    for (const auto& channel :
         std::span(model.channels).subspan(station.first_channel, station.channel_count)) {
      write_row(station.id, channel.name);
    }
  }
}

void StateTables::finish() {
  states_.finish();
  measurements_.finish();
  for (const char* name : table_names) {
    std::error_code error;
    fs::rename(draft_of(folder_, name), folder_ / name, error);
    if (error) throw Error("{}: {}", (folder_ / name).string(), error.message());
  }
}

}  // namespace meridian::estimation
