#include "client/json.hpp"

#include <fmt/compile.h>
#include <fmt/ranges.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "client/true_taps.hpp"
#include "grid/finder.hpp"

namespace meridian::client {
namespace {

using Json = nlohmann::ordered_json;
using estimation::BusStatus;

std::string dump(const Json& json) { return json.dump(-1, ' ', false, Json::error_handler_t::replace); }

const char* key_of(estimation::Subject subject) {
  switch (subject) {
    case estimation::Subject::branch:
      return "branch";
    case estimation::Subject::breaker:
      return "breaker";
    case estimation::Subject::concentrator:
      return "concentrator";
    default:
      return "channel";
  }
}

std::string name_of(const wire::NamedFinding& finding, const ModelNames& names) {
  if (finding.station != 0) return std::string(names.station(finding.station));
  if (finding.subject == estimation::Subject::branch) return names.branch(finding.name);
  if (finding.subject != estimation::Subject::zero_injection) return "";
  const auto number = grid::as_number(finding.name.substr(finding.name.find_last_not_of("0123456789") + 1));
  return std::string(number ? names.bus(*number) : "");
}

Json describe(const wire::NamedFinding& finding, const ModelNames& names) {
  Json entry;
  if (finding.station != 0) entry["station"] = finding.station;
  if (!finding.name.empty()) entry[key_of(finding.subject)] = finding.name;
  if (finding.cell != 0) entry["cell"] = finding.cell;
  entry["verdict"] = to_string(finding.verdict);
  entry["reason"] = to_string(finding.reason);
  if (const std::string name = name_of(finding, names); !name.empty()) entry["name"] = name;
  return entry;
}

Json describe(const CellOutcome& cell) {
  if (cell.version == 0) return {{"cell", cell.cell}, {"skipped", cell.skip_reason}, {"by", cell.by}};
  return {{"cell", cell.cell},
          {"version", cell.version},
          {"digest", to_hex(cell.digest)},
          {"estimator", cell.by}};
}

Json describe(const wire::AreaFrequency& area) {
  Json entry{{"area", area.area}, {"status", to_string(area.status)}};
  if (!std::isnan(area.hz)) entry.update({{"hz", area.hz}, {"hz_per_s", area.hz_per_s}});
  return entry;
}

Json describe(std::span<const wire::BusSection> sections) {
  Json list = Json::array();
  for (const wire::BusSection& section : sections) {
    Json& entry = list.emplace_back(Json{
        {"number", section.number}, {"bus", section.bus}, {"status", to_string(section.state().status)}});
    if (section.status >= BusStatus::unobservable) continue;
    entry.update({{"vm", section.whole_magnitude_pu()},
                  {"va", section.whole_angle_deg()},
                  {"sigma", section.sigma_pu}});
    if (std::isfinite(section.bound_pu)) entry["bound"] = section.bound_pu;
  }
  return list;
}

void append_taps(const Estimate& estimate, fmt::memory_buffer& text) {
  const wire::Taps& taps = estimate.taps;
  const auto stepped = true_taps(estimate);
  const auto out = fmt::appender(text);
  for (std::size_t row = 0; row < taps.settings.size(); ++row) {
    const wire::Transformer& transformer = (*taps.transformers)[row];
    fmt::format_to(out, FMT_COMPILE(R"({}{{"bus":{},"to_bus":{},"circuit":{})"), row == 0 ? "" : ",",
                   transformer.bus, transformer.to_bus, dump(transformer.circuit));
    if (const auto [ratio, shift_rad] = taps.settings[row]; !std::isnan(ratio)) {
      fmt::format_to(out, FMT_COMPILE(R"(,"ratio":{},"shift":{})"), static_cast<float>(ratio),
                     static_cast<float>(to_degrees(shift_rad)));
    }
    if (const auto found = stepped.find(transformer.branch); found != stepped.end()) {
      const auto& [steps, ratio, shift_rad] = found->second;
      fmt::format_to(out, R"(,"steps":[{}],"true_ratio":{},"true_shift":{})", fmt::join(steps, ","),
                     static_cast<float>(ratio), static_cast<float>(to_degrees(shift_rad)));
    }
    text.push_back('}');
  }
}

void append_name(std::string_view name, fmt::memory_buffer& text) {
  if (name.empty()) return;
  const auto is_plain = [](char letter) {
    return letter >= ' ' && letter <= '~' && letter != '"' && letter != '\\';
  };
  std::ranges::all_of(name, is_plain)
      ? fmt::format_to(fmt::appender(text), FMT_COMPILE(R"(,"name":"{}")"), name)
      : fmt::format_to(fmt::appender(text), FMT_COMPILE(R"(,"name":{})"), dump(name));
}

// Buses are most of the text, so they are written directly: a JSON tree of
// 11,000 objects can't be built 60 times a second.
void append_buses(const Estimate& estimate, const ModelNames& names, fmt::memory_buffer& text) {
  const auto out = fmt::appender(text);
  const wire::BusColumns& buses = estimate.buses;
  for (std::size_t row = 0; row < buses.size(); ++row) {
    fmt::format_to(out, FMT_COMPILE(R"({}{{"bus":{},"status":"{}")"), row == 0 ? "" : ",",
                   (*estimate.bus_numbers)[row], to_string(buses.status_at(row)));
    if (buses.status_at(row) != BusStatus::unobservable) {
      const auto append = [&](auto magnitude_pu, auto angle_deg) {
        fmt::format_to(out, FMT_COMPILE(R"(,"vm":{},"va":{},"sigma":{})"), magnitude_pu, angle_deg,
                       wire::widen(buses.sigma_pu[row]));
      };
      !buses.needs_rests.empty() && buses.needs_rests[row] != 0
          ? append(buses.whole_magnitude_pu(row), buses.whole_angle_deg(row))
          : append(buses.magnitude_pu[row], buses.angle_deg[row]);
    }
    if (const float bound = wire::widen(buses.bound_pu[row]); std::isfinite(bound)) {
      fmt::format_to(out, FMT_COMPILE(R"(,"bound":{})"), bound);
    }
    if (const float bound = buses.loose_bound_at(row); std::isfinite(bound)) {
      fmt::format_to(out, FMT_COMPILE(R"(,"loose_bound":{})"), bound);
    }
    append_name(names.bus((*estimate.bus_numbers)[row]), text);
    text.append(
        std::string_view((buses.status[row] & wire::BusColumns::dead_bit) != 0 ? R"(,"dead":true})" : "}"));
  }
}

}  // namespace

std::string to_json(const Estimate& estimate, const ModelNames& names) {
  Json head{{"type", "estimate"},
            {"time", format_time(estimate.time)},
            {"version", estimate.version},
            {"digest", to_hex(estimate.digest)},
            {"estimator", estimate.estimator},
            {"model", to_hex(estimate.model)}};
  if (estimate.epoch != 0) head["epoch"] = estimate.epoch;
  if (!estimate.switched.code.empty()) head["switching"] = to_hex(sha256(estimate.switched.code));
  if (estimate.mark == wire::Mark::correction) head["correction"] = true;
  if (estimate.mark == wire::Mark::late) head["late"] = true;
  if (estimate.overdue) head["overdue"] = true;
  for (const CellOutcome& cell : estimate.cells) head["cells"].push_back(describe(cell));
  for (std::size_t status = 0; status < estimate.counts.size(); ++status) {
    head["counts"][std::string(to_string(static_cast<BusStatus>(status)))] = estimate.counts[status];
  }
  Json& frequencies = head["frequencies"] = Json::array();
  for (const wire::AreaFrequency& area : estimate.frequencies) frequencies.push_back(describe(area));
  for (const wire::IslandFrequency& part : estimate.islands) {
    Json& entry = head["islands"].emplace_back(describe(part));
    if (!part.buses.empty()) entry["buses"] = part.buses;
  }
  if (!estimate.switched.sections.empty()) head["sections"] = describe(estimate.switched.sections);
  Json& measurements = head["measurements"] = Json::array();
  for (const wire::NamedFinding& finding : estimate.findings)
    measurements.push_back(describe(finding, names));

  const std::string start = dump(head);
  fmt::memory_buffer text;
  text.append(std::string_view(start).substr(0, start.size() - 1));
  text.append(std::string_view(R"(,"buses":[)"));
  append_buses(estimate, names, text);
  if (!estimate.taps.settings.empty()) text.append(std::string_view(R"(],"taps":[)"));
  append_taps(estimate, text);
  text.append(std::string_view("]}"));
  return fmt::to_string(text);
}

std::string to_json(std::span<const wire::BusSection> sections) { return dump(describe(sections)); }

std::string to_json(const Skipped& skipped) {
  Json record{{"type", "skipped"},
              {"time", format_time(skipped.time)},
              {"by", skipped.by},
              {"reason", skipped.reason}};
  if (skipped.time_unproven) record["time_unproven"] = true;
  return dump(record);
}

std::string to_json(wire::MissedCorrections missed) {
  return fmt::format(R"({{"type":"missed_corrections","count":{}}})", missed.count);
}

}  // namespace meridian::client
