#include "analytics/event_table.hpp"

#include <fmt/ranges.h>

#include "tables/csv_writer.hpp"

namespace meridian::analytics {

std::string event_table(std::vector<Event> events) {
  using tables::Fixed;
  std::ranges::sort(events, {}, [](const Event& event) { return std::tie(event.began, event.id); });
  std::string text;
  tables::CsvWriter table(tables::CsvWriter::append_to(text),
                          {"time",     "raised",     "kind",     "bus",           "branch",
                           "mw",       "hz",         "damping",  "status",        "ended",
                           "severity", "limit",      "value",    "input",         "buses",
                           "id",       "text",       "mw_error", "time_earliest", "ended_earliest",
                           "bus_name", "branch_name"});
  const auto text_of = [](std::optional<Instant> time) { return time ? format_time(*time) : ""; };
  for (const Event& event : events) {
    std::vector<BusNumber> buses = event.kind == Kind::oscillation ? std::vector<BusNumber>{} : event.buses;
    for (const Source& source : event.sources) buses.push_back(source.bus);
    table.row(event.began, event.raised, to_string(event.kind), event.bus ? std::to_string(*event.bus) : "",
              event.branch, Fixed{event.mw, 1}, Fixed{event.hz, 4}, Fixed{event.damping, 4},
              to_string(event.evidence), text_of(event.ended), to_string(event.severity), event.limit,
              Fixed{event.value, 4}, to_string(event.input), fmt::format("{}", fmt::join(buses, " ")),
              event.id, event.text, Fixed{event.addenda.mw_error, 1}, text_of(event.caveats.began_earliest),
              text_of(event.caveats.ended_earliest), event.names.bus, event.names.branch);
  }
  table.finish();
  return text;
}

std::string blind_spot_table(std::span<const BlindSpot> spots) {
  std::string text;
  tables::CsvWriter table(tables::CsvWriter::append_to(text), {"kind", "buses"});
  for (const BlindSpot& spot : spots) {
    for (const Kind kind : spot.kinds)
      table.row(to_string(kind), fmt::format("{}", fmt::join(spot.buses, " ")));
  }
  table.finish();
  return text;
}

}  // namespace meridian::analytics
