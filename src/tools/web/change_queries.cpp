#include <ranges>

#include "alarms/event_json.hpp"
#include "changes/audit.hpp"
#include "changes/change_client.hpp"
#include "site/history/orders.hpp"
#include "tables/text.hpp"
#include "web/queries.hpp"
#include "web/signals.hpp"

namespace meridian::web {
namespace {

// Null gives the say back to the model.
template <class T>
std::optional<T> value_or_null(const Json& value) {
  return value.is_null() ? std::nullopt : std::optional(value.get<T>());
}

// Copying a deeply nested value would overflow the stack, and no change has any nesting.
Json parse_flat(const std::string& text) {
  return Json::parse(text, [](int depth, Json::parse_event_t, Json&) {
    if (depth > 1) throw Error("the body must be an object of plain values");
    return true;
  });
}

// A misspelt `time` or `on` would otherwise make the change now, or its opposite.
void allow_only(const Json& body, std::initializer_list<std::string_view> names) {
  for (const auto& [name, value] : body.items()) {
    if (name != "action" && name != "note" && std::ranges::find(names, name) == names.end())
      throw Error("this action takes no {}", tables::excerpt(name));
  }
}

site::Action action_of(const Json& body, const site::Site& site, Instant now) {
  const site::Named named{site, site.slot_at(now)};
  const auto bus = [&](const char* key) {
    return body.at(key).is_string() ? named.bus(body.at(key)) : bus_number(body, key);
  };
  const auto branch = [&] {
    if (body.contains("id") && (body.contains("bus") || body.contains("to_bus")))
      throw Error("give either an id, or bus and to_bus");
    if (body.contains("id")) return named.branch(body.at("id").get<std::string>());
    return site::BranchName{bus("bus"), bus("to_bus"), body.value("circuit", "")};
  };
  const auto from_slot = [&] {
    if (!body.contains("time")) return site::default_effective_slot(site, now);
    const auto time = parse_time(body.at("time").get<std::string>());
    if (!time) throw Error("time takes a time like 2027-01-05T12:00:00Z");
    return site::slot_with_notice(site, *time, now);
  };
  const std::string action = body.at("action");
  if (action == "acknowledge") {
    allow_only(body, {body.contains("event") ? "event" : "incident"});
    if (body.contains("event")) return alarms::acknowledgement_of(body.at("event"));
    return site::AcknowledgeIncident{body.at("incident")};
  }
  if (action == "switch" && body.contains("id")) {
    allow_only(body, {"id", "time", "closed"});
    return site::order_for(site, from_slot(), body.at("id"), value_or_null<bool>(body.at("closed")));
  }
  if (action == "switch") {
    allow_only(body, {"bus", "to_bus", "circuit", "time", "closed"});
    return as_order(site, site::SetSwitch{from_slot(), branch(), value_or_null<bool>(body.at("closed"))});
  }
  if (action == "tap") {
    allow_only(body, {"id", "bus", "to_bus", "circuit", "time", "tap", "shift_degrees"});
    const auto shift_deg = value_or_null<double>(body.value("shift_degrees", Json()));
    return as_order(site, site::SetTap{from_slot(), branch(), value_or_null<double>(body.at("tap")),
                                       shift_deg ? std::optional(to_radians(*shift_deg)) : std::nullopt});
  }
  if (action == "add_angle") {
    allow_only(body, {"name", "bus", "to_bus"});
    return adding_angle(site, site.slot_at(now), body.at("name"), bus("bus"), bus("to_bus"));
  }
  if (action == "remove_signal") {
    allow_only(body, {"name"});
    return removing_signal(site, body.at("name"));
  }
  if (action != "drain" && action != "ban")
    throw Error("action takes acknowledge, switch, tap, add_angle, remove_signal, drain or ban");
  allow_only(body, {"concentrator", "on"});
  if (action == "drain") return site::SetDraining{body.at("concentrator"), body.value("on", true)};
  return site::SetBanned{body.at("concentrator"), body.value("on", true)};
}

}  // namespace

// A plain conversion would take 7.5 or 2^32 + 7 for bus 7.
std::int32_t bus_number(const Json& body, const char* name) {
  const Json& value = body.at(name);
  if (!value.is_number_unsigned() || value.get<std::uint64_t>() > std::numeric_limits<std::int32_t>::max()) {
    throw Error("{} takes a bus number", name);
  }
  return value;
}

void get_changes(const Request& request, Answer& answer) {
  request.allow_only({"last"});
  const site::History& history = *request.site->history;
  Json list = Json::array();
  for (const auto& change :
       history.changes | std::views::reverse | std::views::take(request.number("last", 100, 1, 10'000))) {
    list.push_back(changes::audit_entry(*request.site, *change));
  }
  answer.write(list);
}

void post_change(const Request& request, Answer& answer) {
  if (request.user.role == Role::viewer) throw HttpError(403, "a viewer can't change anything");
  request.allow_only({});
  const Json body = parse_flat(request.body);
  action_of(body, *request.site, request.now());  // A wrong request is told so even if no node answers.
  changes::ChangeClient& change_client = answer.change_client();
  const changes::Outcome outcome = change_client.submit(
      {{action_of(body, *change_client.site(), request.now())}, body.value("note", ""), request.user});
  if (outcome.result == changes::Result::refused || outcome.result == changes::Result::overtaken)
    throw HttpError(409, outcome.reason);
  if (outcome.result == changes::Result::unavailable) throw HttpError(503, outcome.reason);
  if (outcome.result == changes::Result::unconfirmed) throw HttpError(504, outcome.reason);
  answer.write({{"id", to_hex(outcome.id)}});
}

}  // namespace meridian::web
