#include "scan/scan_state.hpp"

#include <array>
#include <map>

#include "base/disk.hpp"
#include "grid/captions.hpp"
#include "tables/csv_writer.hpp"

namespace meridian::scan {
namespace {

std::string scan_table(const ScanState& state) {
  using tables::Fixed;
  const auto rounded_up = [](double value) { return Fixed{std::ceil(value * 1e9) / 1e9, 9}; };
  std::string text;
  tables::CsvWriter table(tables::CsvWriter::append_to(text),
                          {"time", "bus", "status", "vm", "va", "sigma", "bound", "loose_bound", "name"});
  for (grid::BusIndex index = 0; const grid::Bus& bus : state.snapshot.model.network.buses) {
    const estimation::BusState& value = state.snapshot.buses[index];
    table.row(state.snapshot.time, bus.number, state.status_of(index++),
              Fixed{std::sqrt(std::norm(value.voltage_pu)), 9},
              Fixed{to_degrees(std::arg(value.voltage_pu)), 7}, rounded_up(value.sigma_pu),
              rounded_up(value.bound_pu), rounded_up(value.loose_bound_pu), bus.name);
  }
  table.finish();
  return text;
}

std::string finding_table(const ScanState& state) {
  const grid::Model& model = *state.snapshot.whole;
  const grid::Network& network = model.network;
  std::string text;
  tables::CsvWriter table(tables::CsvWriter::append_to(text),
                          {"time", "quantity", "bus", "branch", "to_bus", "circuit", "value", "verdict",
                           "reason", "station", "channel"});
  for (const auto& [analog, cause] : state.findings) {
    std::string row, to_bus, circuit;
    if (analog.branch >= 0) {
      const grid::Branch& branch = network.branches[analog.branch];
      const auto loops =
          std::ranges::upper_bound(network.loops_before, analog.branch) - network.loops_before.begin();
      row = std::to_string(analog.branch + 1 + loops);
      to_bus = std::to_string(network.buses[analog.end == grid::End::from ? branch.to : branch.from].number);
      circuit = branch.circuit;
    }
    table.row(analog.time, to_string(analog.quantity), network.buses[analog.bus].number, row, to_bus, circuit,
              analog.value, cause == Cause::untested ? "flagged" : "excluded", to_string(cause), "", "");
  }
  const auto add_phasor = [&](std::int32_t bus, const std::string& station, const std::string& channel) {
    table.row(state.snapshot.time, "", bus, "", "", "", "", "excluded", to_string(Cause::residual), station,
              channel);
  };
  for (const grid::ChannelIndex index : state.excluded_channels) {
    const grid::Channel& channel = model.channels[index];
    add_phasor(network.buses[channel.bus].number, std::to_string(model.stations[channel.station].id),
               channel.name);
  }
  for (const grid::BusIndex bus : state.excluded_zero_injections)
    add_phasor(network.buses[bus].number, "", fmt::format("ZI{}", network.buses[bus].number));
  table.finish();
  return text;
}

}  // namespace

std::string_view to_string(Cause cause) {
  constexpr std::array<std::string_view, 12> words{"residual",
                                                   "partner excluded",
                                                   "no partner",
                                                   "not good",
                                                   "stale",
                                                   "before a disturbance",
                                                   "branch open",
                                                   "bus rearranged",
                                                   "implausible value",
                                                   "no base voltage",
                                                   "bus unobservable",
                                                   "nothing checks it"};
  return words.at(static_cast<std::size_t>(cause));
}

ScanState without_analogs(cases::Snapshot estimate) {
  ScanState state{
      .is_telemetered = std::vector<bool>(estimate.buses.size()), .from = estimate.time, .to = estimate.time};
  state.snapshot = std::move(estimate);
  return state;
}

void write_tables(const std::filesystem::path& folder, const ScanState& state) {
  write_file(folder / "scan.csv", scan_table(state));
  write_file(folder / "scan_measurements.csv", finding_table(state));
}

std::string describe(const ScanState& state) {
  const auto listed = [](const std::map<std::string_view, int>& counts, std::string_view between) {
    std::string text;
    for (const auto& [words, count] : counts)
      text += fmt::format("{}{}{}{}", text.empty() ? "" : ", ", count, between, words);
    return text;
  };
  std::map<std::string_view, int> statuses, causes;
  for (grid::BusIndex bus = 0; bus < std::ssize(state.is_telemetered); ++bus)
    ++statuses[state.status_of(bus)];
  for (const AnalogFinding& finding : state.findings) ++causes[to_string(finding.cause)];
  const int untested = causes[to_string(Cause::untested)];
  causes.erase(to_string(Cause::untested));
  std::string said = fmt::format(
      "The scan state spans {} to {}.\nIts buses: {}.\nIt uses {} analogs, of which nothing checks {}.{}\n",
      format_time(state.from), format_time(state.to), listed(statuses, " "), state.analogs_used, untested,
      causes.empty() ? "" : fmt::format(" It leaves out {}.", listed(causes, " for the reason ")));
  const grid::Captions captions(state.snapshot.model.network);
  for (const grid::BranchIndex branch : state.opened_branches)
    said += fmt::format("It takes {} to be open, as the analogs show, though nothing has reported that.\n",
                        captions.branch(branch));
  return said;
}

}  // namespace meridian::scan
