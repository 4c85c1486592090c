#include <nlohmann/json.hpp>

#include "grid/captions.hpp"
#include "scans/scan_reader.hpp"
#include "tables/text.hpp"

namespace meridian::scans {
namespace {

using ScanJson = nlohmann::ordered_json;

constexpr const char* no_estimate = "the stores that answer have no estimate of the second up to this time";

double rounded(double value, double scale) { return std::round(value * scale) / scale; }
double rounded_up(double value) { return std::ceil(value * 1e9) / 1e9; }

ScanJson bus_json(const scan::ScanState& state, grid::BusIndex index) {
  const grid::Bus& bus = state.snapshot.model.network.buses[index];
  const estimation::BusState& value = state.snapshot.buses[index];
  ScanJson json{{"bus", bus.number}, {"status", state.status_of(index)}};
  if (!bus.name.empty()) json["name"] = bus.name;
  if (value.dead) json["dead"] = true;
  if (!state.snapshot.has_value(index)) return json;
  json["vm"] = rounded(std::abs(value.voltage_pu), 1e9);
  json["va"] = rounded(to_degrees(std::arg(value.voltage_pu)), 1e7);
  json["sigma"] = rounded_up(value.sigma_pu);
  if (!std::isnan(value.bound_pu)) json["bound"] = rounded_up(value.bound_pu);
  return json;
}

ScanJson exclusions_json(const scan::ScanState& state) {
  const grid::Model& model = *state.snapshot.whole;
  const grid::Network& network = model.network;
  ScanJson list = ScanJson::array();
  const auto add = [&](ScanJson json, scan::Cause cause) {
    json["verdict"] = "excluded";
    json["reason"] = to_string(cause);
    list.push_back(std::move(json));
  };
  for (const auto& [analog, cause] : state.findings) {
    if (cause == scan::Cause::untested) continue;
    ScanJson json{{"time", format_time(analog.time)},
                  {"quantity", to_string(analog.quantity)},
                  {"bus", network.buses[analog.bus].number}};
    if (analog.branch >= 0) json["branch"] = grid::key_of(network, analog.branch);
    if (!std::isnan(analog.value)) json["value"] = rounded(analog.value, 1e4);
    add(std::move(json), cause);
  }
  for (const grid::ChannelIndex index : state.excluded_channels) {
    const grid::Channel& channel = model.channels[index];
    add({{"station", model.stations[channel.station].id}, {"channel", channel.name}}, scan::Cause::residual);
  }
  for (const grid::BusIndex bus : state.excluded_zero_injections)
    add({{"channel", fmt::format("ZI{}", network.buses[bus].number)}}, scan::Cause::residual);
  return list;
}

}  // namespace

std::string to_json(const Scan& scan, const std::function<bool(std::int32_t)>& wants_bus) {
  if (!scan.state)
    return ScanJson{
        {"type", "skipped"}, {"time", format_time(scan.time)}, {"by", "archive"}, {"reason", no_estimate}}
        .dump();
  const scan::ScanState& state = *scan.state;
  ScanJson counts, buses = ScanJson::array();
  for (const char* status : {"anchored", "checked", "unchecked", "telemetered", "contested", "unobservable"})
    counts[status] = 0;
  for (grid::BusIndex index = 0; index < std::ssize(state.snapshot.buses); ++index) {
    ++counts[std::string(state.status_of(index))].get_ref<ScanJson::number_integer_t&>();
    if (wants_bus(state.snapshot.model.network.buses[index].number)) buses.push_back(bus_json(state, index));
  }
  ScanJson json{{"type", "scan"},
                {"time", format_time(scan.time)},
                {"estimate", format_time(state.snapshot.time)},
                {"from", format_time(state.from)},
                {"to", format_time(state.to)},
                {"model", to_hex(state.snapshot.whole->hash)},
                {"counts", std::move(counts)},
                {"analogs_used", state.analogs_used},
                {"analogs_unchecked",
                 std::ranges::count(state.findings, scan::Cause::untested, &scan::AnalogFinding::cause)}};
  if (!scan.completeness.complete()) json["doubts"] = scan.completeness.doubts;
  json["buses"] = std::move(buses);
  json["measurements"] = exclusions_json(state);
  return json.dump(-1, ' ', false, ScanJson::error_handler_t::replace);
}

std::string to_text(const Scan& scan, const std::function<bool(std::int32_t)>& wants_bus) {
  if (!scan.state) return fmt::format("{} skipped: {}", format_time(scan.time), no_estimate);
  const cases::Snapshot& snapshot = scan.state->snapshot;
  std::string text = fmt::format("{}  {}", format_time(scan.time), describe(*scan.state));
  text.pop_back();
  std::ranges::replace(text, '\n', ' ');
  for (const std::string& doubt : scan.completeness.doubts)
    text += fmt::format(" It may be incomplete: {}.", doubt);
  const grid::Captions captions(snapshot.whole->network);
  for (grid::BusIndex index = 0; index < std::ssize(snapshot.buses); ++index) {
    const std::int32_t number = snapshot.model.network.buses[index].number;
    if (!wants_bus(number)) continue;
    text += fmt::format("\n  bus {:<32} {:<12}", tables::printable(captions.bus(number)),
                        scan.state->status_of(index));
    if (const estimation::BusState& bus = snapshot.buses[index]; snapshot.has_value(index))
      text += fmt::format(" {:.4f} pu {:8.2f}°  sigma {:.4f}", std::abs(bus.voltage_pu),
                          to_degrees(std::arg(bus.voltage_pu)), bus.sigma_pu);
  }
  return text;
}

}  // namespace meridian::scans
