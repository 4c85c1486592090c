#include "web/request.hpp"

#include <algorithm>
#include <cmath>
#include <sstream>

#include "tables/text.hpp"

namespace meridian::web {

void Request::allow_only(std::initializer_list<std::string_view> names) const {
  for (const auto& [name, value] : query) {
    if (std::ranges::find(names, name) == names.end())
      throw Error("unknown parameter {}", tables::excerpt(name));
    if (query.count(name) > 1) throw Error("{} is given twice", name);
    if (value.empty()) throw Error("{} is given with no value", name);
  }
}

std::string Request::text(const std::string& name, const std::string& otherwise) const {
  const auto found = query.find(name);
  return found != query.end() ? found->second : otherwise;
}

bool Request::flag(const std::string& name, bool otherwise) const {
  const std::string value = text(name, otherwise ? "true" : "false");
  if (value != "true" && value != "false") throw Error("{} takes true or false", name);
  return value == "true";
}

Instant Request::time(const std::string& name) const {
  if (const auto parsed = parse_time(text(name))) return *parsed;
  throw Error("{} takes a time like 2027-01-05T12:00:00Z", name);
}

std::vector<std::string> Request::list(const std::string& name) const {
  std::vector<std::string> items;
  std::istringstream stream(text(name));
  for (std::string item; std::getline(stream, item, ',');) items.push_back(item);
  return items;
}

std::vector<std::int32_t> Request::numbers(const std::string& name, std::int32_t least,
                                           std::int32_t most) const {
  std::vector<std::int32_t> values;
  for (const std::string& item : list(name)) {
    const double value = tables::parse_number(item).value_or(no_value);
    if (!(value >= least && value <= most) || value != std::floor(value)) {
      throw Error("{} takes whole numbers from {} to {}, not {}", name, least, most, tables::excerpt(item));
    }
    values.push_back(static_cast<std::int32_t>(value));
  }
  return values;
}

std::int32_t Request::number(const std::string& name, std::int32_t otherwise, std::int32_t least,
                             std::int32_t most) const {
  const auto values = numbers(name, least, most);
  if (values.size() > 1) throw Error("{} takes one number", name);
  return values.empty() ? otherwise : values.front();
}

site::Named Request::named() const {
  const Instant from = has("from") ? time("from") : has("time") ? time("time") : now();
  const Instant to = has("to") ? std::max(from, time("to")) : from;
  return {*site, site->slot_at(from), site->slot_at(to)};
}

wire::Filter Request::filter() const {
  constexpr auto most = std::numeric_limits<std::int32_t>::max();
  const std::string choice = text("buses", has("areas") ? "none" : "all");
  return {.all_buses = choice == "all",
          .buses = choice == "all" || choice == "none" ? std::vector<std::int32_t>{} : buses(),
          .areas = numbers("areas", 0, most),
          .every = static_cast<std::uint32_t>(number("every", 1, 1, most)),
          .findings = flag("measurements", true),
          .corrections = flag("corrections")};
}

net::HttpFields headers_for(const std::string& content_type) {
  return {{"Content-Type", content_type},
          {"Cache-Control", "no-store"},
          {"X-Content-Type-Options", "nosniff"},
          {"Content-Security-Policy", "default-src 'none'; frame-ancestors 'none'"}};
}

std::string to_text(const Json& json) { return json.dump(-1, ' ', false, Json::error_handler_t::replace); }

void respond(net::HttpExchange& exchange, const Json& json, int status) {
  exchange.respond(status, headers_for("application/json"), to_text(json) + "\n");
}

void respond_with_error(net::HttpExchange& exchange, const std::exception_ptr& error) {
  try {
    std::rethrow_exception(error);
  } catch (const HttpError& failure) {
    respond(exchange, {{"error", failure.what()}}, failure.status);
  } catch (const Error& failure) {
    respond(exchange, {{"error", failure.what()}}, 400);
  } catch (const Json::exception& failure) {
    respond(exchange, {{"error", failure.what()}}, 400);
  } catch (const std::exception& failure) {
    respond(exchange, {{"error", failure.what()}}, 500);
  }
}

}  // namespace meridian::web
