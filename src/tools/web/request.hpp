#pragma once

#include <nlohmann/json.hpp>

#include "net/http_server.hpp"
#include "site/named.hpp"
#include "wire/subscription.hpp"

namespace meridian::web {

using Json = nlohmann::json;
using ExchangePtr = std::shared_ptr<net::HttpExchange>;

// Any other Error is answered with a 400.
struct HttpError : Error {
  HttpError(int http_status, std::string_view text) : Error("{}", text), status(http_status) {}
  int status;
};

// A copy of what was asked, which any thread may read. Its methods throw Error, naming the parameter.
struct Request {
  site::SitePtr site;
  Identity user;
  net::HttpFields query;
  std::string body;
  // By the gateways' clocks, as this machine's may be wrong. A relay may not have asked them.
  std::optional<Instant> asked_at;
  Duration machine_lead{};       // Of this machine's clock over theirs.
  bool may_have_waited = false;  // See net::HttpExchange.
  bool is_time_backed = true;    // Other nodes have borne its time out since its start, or never before.

  [[nodiscard]] Instant now() const { return wall_clock() - machine_lead; }
  void allow_only(std::initializer_list<std::string_view> names) const;
  [[nodiscard]] bool has(const std::string& name) const { return query.contains(name); }
  [[nodiscard]] std::string text(const std::string& name, const std::string& otherwise = "") const;
  [[nodiscard]] bool flag(const std::string& name, bool otherwise = false) const;
  [[nodiscard]] Instant time(const std::string& name) const;
  [[nodiscard]] std::vector<std::string> list(const std::string& name) const;  // Separated by commas.
  [[nodiscard]] std::vector<std::int32_t> numbers(const std::string& name, std::int32_t least,
                                                  std::int32_t most) const;
  [[nodiscard]] std::int32_t number(const std::string& name, std::int32_t otherwise, std::int32_t least,
                                    std::int32_t most) const;
  // Each takes names too, as the models of the request's span have them.
  [[nodiscard]] std::vector<std::int32_t> buses(const std::string& name = "buses") const {
    return named().buses(list(name));
  }
  [[nodiscard]] std::vector<StationId> stations() const { return named().stations(list("stations")); }
  [[nodiscard]] site::Named named() const;
  // From `buses`, `areas`, `every`, `measurements` and `corrections`.
  [[nodiscard]] wire::Filter filter() const;
};

// With the headers that keep users' text from being run or sniffed as anything else.
net::HttpFields headers_for(const std::string& content_type);
std::string to_text(const Json& json);
void respond(net::HttpExchange& exchange, const Json& json, int status = 200);
void respond_with_error(net::HttpExchange& exchange, const std::exception_ptr& error);

}  // namespace meridian::web
