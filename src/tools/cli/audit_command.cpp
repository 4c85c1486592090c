#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "changes/audit.hpp"
#include "changes/change_client.hpp"
#include "cli/archive_options.hpp"
#include "logbook/access_reader.hpp"
#include "site/folder.hpp"

namespace meridian::cli::audit_command {
namespace {

struct Options {
  std::string site;
  std::string from = "-24h", to = "now", user;
  bool json = false, offline = false, access = false;
};

std::string text_of(const nlohmann::json& json) {
  return json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

// JSON's escapes keep a user's text from moving the cursor, or passing for a line of the record.
std::string harmless(const std::string& text) {
  const std::string quoted = text_of(text);
  return quoted.substr(1, quoted.size() - 2);
}

void print_entry(const nlohmann::json& entry) {
  constexpr std::size_t lines_max = 8;
  fmt::print("{}  {}  {} {}{}\n", entry.value("time", ""), entry.value("id", "").substr(0, 12),
             entry.value("role", ""), harmless(entry["user"]),
             entry["signer"] == entry["user"] ? "" : " through " + harmless(entry["signer"]));
  const nlohmann::json& actions = entry["actions"];
  for (std::size_t i = 0; i < std::min(actions.size(), lines_max); ++i)
    fmt::print("    {}\n", harmless(actions[i]));
  if (actions.size() > lines_max) fmt::print("    and {} more\n", actions.size() - lines_max);
  for (const char* key : {"note", "void"}) {
    if (!entry.value(key, "").empty()) fmt::print("    {}: {}\n", key, harmless(entry[key]));
  }
}

int list_changes(const Options& options) {
  const site::SitePtr site =
      options.offline ? site::open_site(options.site) : changes::open_change_client(options.site).site();
  for (const site::ChangePtr& change : site->history->changes) {
    const nlohmann::json entry = changes::audit_entry(*site, *change);
    options.json ? fmt::print("{}\n", text_of(entry)) : print_entry(entry);
  }
  return 0;
}

nlohmann::json json_of(const logbook::AccessRow& row) {
  const node::Access& access = row.line.access;
  nlohmann::json json{{"time", format_time(row.line.first)},
                      {"last", format_time(row.line.last)},
                      {"count", row.line.count},
                      {"kind", to_string(access.kind)},
                      {"user", access.user.empty() ? nlohmann::json() : nlohmann::json(access.user)},
                      {"address", access.address},
                      {"what", access.what},
                      {"nodes", row.nodes}};
  if (access.data_from < access.data_until)
    json.update({{"data_from", format_time(access.data_from)}, {"data_to", format_time(access.data_until)}});
  return json;
}

int list_accesses(const Options& options) {
  const Instant now = wall_clock();
  const logbook::Span span{parse_time_option("--from", options.from, now),
                           parse_time_option("--to", options.to, now)};
  const site::SitePtr site = changes::open_current_site(options.site);
  const logbook::AccessRecord record =
      logbook::read_access(site, std::make_shared<net::Tls>(site::user_credential(*site)), span);
  for (const logbook::AccessRow& row : record.rows) {
    if (!options.user.empty() && row.line.access.user != options.user) continue;
    const std::string nodes = row.nodes.size() > 2 ? fmt::format("{} nodes", row.nodes.size())
                                                   : fmt::format("{}", fmt::join(row.nodes, ","));
    fmt::print("{}\n", options.json ? text_of(json_of(row))
                                    : fmt::format("{} at={}", describe(row.line), text_of(nodes)));
  }
  return report(archive::Completeness{{record.doubts.begin(), record.doubts.end()}});
}

const Command audit(
    "audit", "List who changed what, or who signed in and read, oldest first",
    [](CLI::App& app) -> Command::Run {
      const auto options = std::make_shared<Options>();
      app.add_option("site", options->site, "A site, or a user's bundle")->required();
      app.add_flag("--json", options->json, "One JSON object a line");
      CLI::Option* access =
          app.add_flag("--access", options->access,
                       "List sign-ins, refusals and reads of the archive in place of changes");
      app.add_flag("--offline", options->offline,
                   "Only the changes that this folder has; don't ask the cluster")
          ->excludes(access);
      app.add_option("--from", options->from, "A UTC time, or one such as -90d")
          ->capture_default_str()
          ->needs(access);
      app.add_option("--to", options->to, "The span's end")->capture_default_str()->needs(access);
      app.add_option("--user", options->user, "Only this user's")->needs(access);
      return [options] { return options->access ? list_accesses(*options) : list_changes(*options); };
    });

}  // namespace
}  // namespace meridian::cli::audit_command
