#include "web/pages.hpp"

#include <fmt/format.h>

#include "operations/status.hpp"
#include "site/history/history.hpp"

// The assembler reads the file; the build makes this object depend on it.
#define MERIDIAN_EMBED(symbol, file)                                                    \
  asm(".pushsection .rodata\n" #symbol ": .incbin \"" file "\"\n.byte 0\n.popsection"); \
  extern "C" const char symbol[]  // NOLINT(bugprone-macro-parentheses,modernize-avoid-c-arrays)

MERIDIAN_EMBED(meridian_console_html, MERIDIAN_SOURCE_DIR "/console/index.html");
MERIDIAN_EMBED(meridian_console_js, MERIDIAN_BUNDLE_DIR "/console.js");
MERIDIAN_EMBED(meridian_console_css, MERIDIAN_BUNDLE_DIR "/console.css");
MERIDIAN_EMBED(meridian_openapi, MERIDIAN_SOURCE_DIR "/docs/openapi.yaml");

namespace meridian::web {
namespace {

// As browsers spell them: in lower case, and without the usual port.
void add_origins(std::set<std::string>& origins, const site::Site& site, const site::NodeSpec& node) {
  if (node.role != Role::gateway) return;
  std::string origin = operations::http_address(site, node);
  origin.resize(origin.ends_with(":443/") ? origin.rfind(':') : origin.size() - 1);
  std::ranges::transform(origin, origin.begin(), [](unsigned char c) { return std::tolower(c); });
  origins.insert(origin);
  if (site.trial) origins.insert(fmt::format("http://localhost:{}", node.http_port));
}

}  // namespace

bool serve_page(net::HttpExchange& exchange, const site::Site& site) {
  static const std::map<std::string, std::pair<std::string, net::SharedText>> files{
      {"/", {"text/html; charset=utf-8", net::share(meridian_console_html)}},
      {"/console.js", {"text/javascript; charset=utf-8", net::share(meridian_console_js)}},
      {"/console.css", {"text/css; charset=utf-8", net::share(meridian_console_css)}},
      {"/openapi.yaml", {"text/plain; charset=utf-8", net::share(meridian_openapi)}}};
  const auto file = files.find(exchange.path);
  if (exchange.method != "GET" || file == files.end()) return false;
  net::HttpFields headers = headers_for(file->second.first);
  // The page will have to reach gateways that don't exist yet.
  headers.find("Content-Security-Policy")->second += fmt::format(
      "; script-src 'self'; style-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; "
      "connect-src 'self' {}",
      site.trial ? "http://127.0.0.1:* http://localhost:*" : "https:");
  exchange.respond(200, headers, file->second.second);
  return true;
}

Origins::Origins(const site::Site& site) {
  for (const site::NodeSpec& node : site.nodes) add_origins(present_, site, node);
  for (const site::NodeSpec& node : site.history->origin->nodes) add_origins(ever_, site, node);
  for (const site::ChangePtr& change : site.history->changes) {
    for (const site::Action& action : change->actions) {
      if (const auto* put = std::get_if<site::PutNode>(&action)) add_origins(ever_, site, put->node);
    }
  }
}

void Origins::allow(net::HttpExchange& exchange, const std::string& origin) const {
  if (!ever_.contains(origin)) return;  // Each present one is among them.
  exchange.common_reply_headers = {{"Access-Control-Allow-Origin", origin},
                                   {"Access-Control-Allow-Credentials", "true"},
                                   {"Access-Control-Allow-Headers", "Authorization, Content-Type"},
                                   {"Access-Control-Max-Age", "600"}};
}

}  // namespace meridian::web
