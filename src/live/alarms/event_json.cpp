#include "alarms/event_json.hpp"

#include "site/history/history.hpp"

namespace meridian::alarms {
namespace {

using nlohmann::json;

double to_places(double value, int places) {
  return std::round(value * std::pow(10, places)) / std::pow(10, places);
}

std::string dumped(const json& value) { return value.dump(-1, ' ', false, json::error_handler_t::replace); }

}  // namespace

site::ChangePtr acknowledgement_in(const site::Site& site, const Event& event) {
  const auto& acknowledged = site.history->acknowledged_incidents;
  auto change = acknowledged.find(acknowledgement_of(event.id).incident);
  for (const std::string& id : event.other_ids) {
    if (change == acknowledged.end()) change = acknowledged.find(acknowledgement_of(id).incident);
  }
  return change != acknowledged.end() ? change->second : nullptr;
}

json describe(const Event& event, const site::Site& site) {
  json record{{"type", "event"},
              {"id", event.id},
              {"kind", to_string(event.kind)},
              {"time", format_time(event.began)},
              {"raised", format_time(event.raised)},
              {"updated", format_time(event.updated)},
              {"severity", to_string(event.severity)},
              {"status", to_string(event.evidence)},
              {"input", to_string(event.input)},
              {"buses", event.buses},
              {"text", event.text}};
  if (event.ended) record["ended"] = format_time(*event.ended);
  if (event.bus) record["bus"] = *event.bus;
  if (!event.branch.empty()) record["branch"] = event.branch;
  if (!event.limit.empty()) record["limit"] = event.limit;
  for (const auto& [name, value, places] : {std::tuple("mw", event.mw, 1),
                                            {"mw_error", event.addenda.mw_error, 1},
                                            {"hz", event.hz, 4},
                                            {"damping", event.damping, 4},
                                            {"value", event.value, 4}}) {
    if (!std::isnan(value)) record[name] = to_places(value, places);
  }
  for (const analytics::Source& source : event.sources)
    record["sources"].push_back(
        {{"bus", source.bus}, {"share", to_places(source.share, 3)}, {"or_nearby", source.has_rivals}});
  for (const analytics::Swing& swing : event.shape)
    record["shape"].push_back({{"bus", swing.bus},
                               {"degrees", to_places(swing.amplitude_deg, 4)},
                               {"phase", to_places(swing.phase_deg, 0)}});
  if (const site::ChangePtr change = acknowledgement_in(site, event)) {
    const site::Authorship& by = change->by;
    record["acknowledged"] = {{"by", by.user}, {"time", format_time(by.issued)}, {"note", by.note}};
  }
  return record;
}

json describe(const Found& found, const site::Site& site) {
  json answer{{"events", json::array()},
              {"unwatched", json::array()},
              {"complete", found.doubts.empty()},
              {"doubts", found.doubts}};
  for (const Event& event : found.events) answer["events"].push_back(describe(event, site));
  for (const logbook::Span& gap : found.unwatched)
    answer["unwatched"].push_back({{"from", format_time(gap.from)}, {"to", format_time(gap.until)}});
  return answer;
}

std::string to_line(const Event& event, const site::Site& site, bool as_json) {
  const json record = describe(event, site);
  if (as_json) return dumped(record);
  const std::string quoted = dumped(event.text);
  std::string line = fmt::format("{}  {:<7} {:<12} {}", format_time(event.began), to_string(event.severity),
                                 to_string(event.evidence), quoted.substr(1, quoted.size() - 2));
  if (event.input != analytics::Input::good && !event.buses.empty())
    line += fmt::format(" Its input is {}.", to_string(event.input));
  if (event.ended) line += fmt::format(" Ended after {:.1f} s.", to_seconds(*event.ended - event.began));
  if (record.contains("acknowledged")) line += " Acknowledged.";
  return fmt::format("{}  [{}]", line, event.id);
}

}  // namespace meridian::alarms
