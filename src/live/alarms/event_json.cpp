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
  const Event::Caveats& caveats = event.caveats;
  for (const auto& [name, time] : {std::pair("ended", event.ended),
                                   {"time_earliest", caveats.began_earliest},
                                   {"ended_earliest", caveats.ended_earliest},
                                   {"rejoined", caveats.rejoined}}) {
    if (time) record[name] = format_time(*time);
  }
  if (caveats.is_provisional) record["provisional"] = true;
  if (caveats.is_withdrawn) record["withdrawn"] = true;
  if (event.bus) record["bus"] = *event.bus;
  if (!event.branch.empty()) record["branch"] = event.branch;
  if (!event.names.bus.empty()) record["bus_name"] = event.names.bus;
  if (!event.names.branch.empty()) record["branch_name"] = event.names.branch;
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
              {"blind_spots", json::array()},
              {"complete", found.doubts.empty()},
              {"doubts", found.doubts}};
  for (const Event& event : found.events) answer["events"].push_back(describe(event, site));
  for (const logbook::Span& gap : found.unwatched)
    answer["unwatched"].push_back({{"from", format_time(gap.from)}, {"to", format_time(gap.until)}});
  for (const auto& [span, spot] : found.blind_spots) {
    json record{
        {"from", format_time(span.from)}, {"buses", spot.buses}, {"text", describe(spot, span.from, site)}};
    if (span.until != Instant::max()) record["to"] = format_time(span.until);
    for (const analytics::Kind kind : spot.kinds) record["kinds"].push_back(to_string(kind));
    answer["blind_spots"].push_back(std::move(record));
  }
  return answer;
}

std::string describe(const analytics::BlindSpot& spot, Instant from, const site::Site& site) {
  // An older model may have to be built, and a span can have thousands of these.
  const site::ModelVersion& at_hand = site.models.from(site.slot_at(from)).front();
  return at_hand.from_slot <= site.slot_at(from) ? describe(spot, at_hand.model->network)
                                                 : describe(spot, grid::Network{});
}

std::string to_line(const Event& event, const site::Site& site, bool as_json) {
  const json record = describe(event, site);
  if (as_json) return dumped(record);
  const std::string quoted = dumped(event.text);
  std::string line = fmt::format("{}  {:<7} {:<12} {}", format_time(event.began), to_string(event.severity),
                                 to_string(event.evidence), quoted.substr(1, quoted.size() - 2));
  if (event.input != analytics::Input::good && !event.buses.empty())
    line += fmt::format(" Its input is {}.", to_string(event.input));
  const Event::Caveats& caveats = event.caveats;
  if (caveats.began_earliest)
    line += *caveats.began_earliest == Instant{}
                ? " It may have begun at any earlier time."
                : fmt::format(" It may have begun up to {:.1f} s sooner.",
                              to_seconds(event.began - *caveats.began_earliest));
  if (caveats.rejoined && !event.ended) line += " It seems to have rejoined.";
  if (event.ended && caveats.ended_earliest) {
    line += fmt::format(" Ended unseen, after {:.1f} to {:.1f} s.",
                        to_seconds(*caveats.ended_earliest - event.began),
                        to_seconds(*event.ended - event.began));
  } else if (event.ended && !caveats.is_withdrawn) {
    line += fmt::format(" Ended after {:.1f} s.", to_seconds(*event.ended - event.began));
  }
  if (caveats.is_provisional && !caveats.is_withdrawn) line += " Provisional.";
  if (record.contains("acknowledged")) line += " Acknowledged.";
  return fmt::format("{}  [{}]", line, event.id);
}

}  // namespace meridian::alarms
