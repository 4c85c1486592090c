#include <fmt/ranges.h>

#include "cli/change_options.hpp"
#include "operations/access/access.hpp"
#include "operations/access/authority.hpp"
#include "operations/access/bundles.hpp"
#include "operations/access/lost_secrets.hpp"
#include "operations/access/station_keys.hpp"
#include "site/named.hpp"

namespace meridian::cli::access_commands {
namespace {

struct Options : ChangeOptions {
  std::string name;
  std::string role;
  bool token = false;
  std::vector<std::string> holders;
  std::vector<std::string> stations;
  std::string from;
  bool force = false;
  double wait_s = 40;

  [[nodiscard]] std::vector<StationId> ids(const site::Site& site) const {
    return site::named_now(site).stations(stations);
  }
  void add_wait(CLI::App& app) {
    app.add_option("--wait", wait_s, "Seconds to wait for stations to take up their new files (40)")
        ->check(CLI::Range(1.0, 86'400.0));
  }
};

std::string expiry_date(const site::Token& token) {
  return token.expires == Instant::max() ? fmt::format("{} days after the upgrade", site::token_life.count())
                                         : format_time(token.expires).substr(0, 10);
}

std::string role_name(const site::History& history, const site::Token& token) {
  return history.reporting_tokens.contains(token.digest) ? "scada" : std::string(to_string(token.role));
}

void add_user(const Options& options) {
  changes::ChangeClient change_client = changes::open_change_client(options.folder);
  std::string wanted = options.role;
  if (const auto history = change_client.site()->history; wanted.empty()) {
    const bool replaces = options.token && history->tokens.contains(options.name);
    wanted = replaces ? role_name(*history, history->tokens.at(options.name)) : "viewer";
  }
  const bool reports = wanted == "scada";
  const Role role = reports ? Role::viewer : *parse_role(wanted);
  if (options.token || reports) {
    operations::grant_token(change_client, options.name, role, options.note, print_line, reports);
    fmt::print(stderr, "This is the only time that the token is shown. It expires: {}.\n",
               expiry_date(change_client.site()->history->tokens.at(options.name)));
  } else {
    fmt::print("Hand {} to {}.\n",
               operations::add_user(change_client, options.name, role, options.note).string(), options.name);
  }
}

void list_credentials(const Options& options, bool users_only) {
  const site::SitePtr site = changes::open_current_site(options.folder);
  constexpr std::string_view row = "{:<24} {:<14} {:<33} {}\n";
  fmt::print(row, "HOLDER", "ROLE", "SERIAL", "EXPIRES");
  for (const auto& [identity, expires] : operations::live_certificates(*site)) {
    if (users_only && !is_user(identity.role)) continue;
    fmt::print(row, operations::holder_name(identity), to_string(identity.role), identity.serial,
               format_time(expires).substr(0, 10));
  }
  for (const auto& [name, grant] : site->history->tokens)
    fmt::print(row, name, role_name(*site->history, grant), "(token)", expiry_date(grant));
}

void add_revoking(Verbs& verbs, const std::shared_ptr<Options>& options, const char* verb,
                  const char* holders, decltype(&operations::revoke) revoke) {
  CLI::App& revoking =
      verbs.add(verb, "Revoke every certificate and token of these holders, at once", [options, revoke] {
        changes::ChangeClient change_client = changes::open_change_client(options->folder);
        revoke(change_client, options->holders, options->note);
        print_line("Revoked, at every node that answers.");
      });
  options->add_site_and_note(revoking);
  revoking.add_option("HOLDERS", options->holders, holders)->required();
}

const Command user("user", "Add, list and remove users", [](CLI::App& app) {
  const auto options = std::make_shared<Options>();
  Verbs verbs(app);
  CLI::App& adding = verbs.add("add", "Issue a credential", [options] { add_user(*options); });
  options->add_site_and_note(adding);
  adding.add_option("NAME", options->name, "As the audit record will show it")->required();
  adding
      .add_option("--role", options->role,
                  "A viewer reads, an operator also switches, an administrator does all. A scada token "
                  "reads, and reports switches.")
      ->transform(CLI::IsMember({"viewer", "operator", "administrator", "scada"}, CLI::ignore_case));
  adding.add_flag("--token", options->token,
                  "Print a token for the gateways' HTTP ports, in place of a certificate");
  options->add_site(
      verbs.add("list", "Users and tokens in force", [options] { list_credentials(*options, true); }));
  CLI::App& renewing = verbs.add("renew", "Make tokens last for 90 days from now", [options] {
    changes::ChangeClient change_client = changes::open_change_client(options->folder);
    operations::renew_tokens(change_client, options->holders, options->note);
    for (const std::string& name : options->holders)
      fmt::print("Saved. The token of {} expires: {}.\n", name,
                 expiry_date(change_client.site()->history->tokens.at(name)));
  });
  options->add_site_and_note(renewing);
  renewing.add_option("NAMES", options->holders, "The tokens' names")->required();
  add_revoking(verbs, options, "remove", "Users' names", operations::remove_users);
  return verbs.chosen();
});

const Command readmit("readmit", "Let users, stations and concentrators back in after a restore",
                      [](CLI::App& app) -> Command::Run {
                        const auto options = std::make_shared<Options>();
                        options->add_site_and_note(app);
                        return [options] {
                          changes::ChangeClient change_client = changes::open_change_client(options->folder);
                          const std::set<std::string> users =
                              operations::readmit(change_client, options->note);
                          fmt::print("Saved. Estimates are made again.\n");
                          if (!users.empty())
                            fmt::print("These have the access that they had at the backup: {}.\n",
                                       fmt::join(users, ", "));
                          return 0;
                        };
                      });

const Command credential("credential", "List, renew and revoke certificates", [](CLI::App& app) {
  const auto options = std::make_shared<Options>();
  Verbs verbs(app);
  options->add_site(verbs.add("list", "Certificates and tokens in force",
                              [options] { list_credentials(*options, false); }));
  CLI::App& renewing = verbs.add("renew", "Issue new certificates, leaving the old ones in force", [options] {
    operations::with_a_way_in(options->folder, [&](changes::ChangeClient& change_client) {
      fmt::print(
          "Issued {}. Once their holders have the new files, `meridian credential retire` ends the old "
          "ones.\n",
          operations::renew_certificates(change_client, options->holders, options->note));
    });
  });
  options->add_site_and_note(renewing);
  renewing
      .add_option("HOLDERS", options->holders,
                  "Names such as store-2, station-17 or admin; or nodes, stations or users")
      ->required();
  CLI::App& retiring =
      verbs.add("retire", "Revoke renewed certificates, once they are out of use", [options] {
        changes::ChangeClient change_client = changes::open_change_client(options->folder);
        fmt::print("Retired {}.\n",
                   operations::retire_certificates(
                       change_client, options->holders,
                       options->force ? std::nullopt : std::optional{from_seconds(options->wait_s)},
                       options->note, print_line));
      });
  options->add_site_and_note(retiring);
  retiring.add_option("HOLDERS", options->holders, "As for renew; all of them if none is named");
  options->add_wait(retiring);
  retiring.add_flag("--force", options->force,
                    "Even a station's that is in use, or one whose station or node is silent");
  add_revoking(verbs, options, "revoke", "Names such as store-2, station-17 or admin, or serial numbers",
               operations::revoke);
  return verbs.chosen();
});

const Command authority("authority", "Replace the key that issues certificates", [](CLI::App& app) {
  const auto options = std::make_shared<Options>();
  Verbs verbs(app);
  options->add_site_and_note(
      verbs.add("renew", "Make a new authority, to be trusted beside the old one", [options] {
        changes::ChangeClient change_client = changes::open_change_client(options->folder);
        operations::renew_authority(change_client, options->note);
        print_line(
            "Made. Copy every bundle out, users' and agents' too, then `meridian credential renew` nodes, "
            "stations and users.");
      }));
  options->add_site_and_note(
      verbs.add("retire", "Trust only the newest, once it has issued every certificate in force", [options] {
        operations::with_a_way_in(options->folder, [&](changes::ChangeClient& change_client) {
          operations::retire_authorities(change_client, options->note);
        });
        print_line("Retired. Copy every bundle out: each node then closes any link that an old one let in.");
      }));
  return verbs.chosen();
});

const Command key("key", "Rotate the keys that stations sign with", [](CLI::App& app) {
  const auto options = std::make_shared<Options>();
  Verbs verbs(app);
  CLI::App& rotating = verbs.add("rotate", "Make new keys, leaving the old ones valid", [options] {
    changes::ChangeClient change_client = changes::open_change_client(options->folder);
    fmt::print(
        "Made {} keys. Once the stations have the new files, `meridian key retire` ends the old ones.\n",
        operations::rotate_keys(change_client, options->ids(*change_client.site()), options->note));
  });
  CLI::App& retiring =
      verbs.add("retire", "End every key but the newest, once the stations use that", [options] {
        changes::ChangeClient change_client = changes::open_change_client(options->folder);
        const auto from =
            options->from == "now" ? operations::cluster_time(change_client) : optional_time(options->from);
        fmt::print("Ended {} keys.\n",
                   operations::retire_keys(change_client, options->ids(*change_client.site()), from,
                                           from_seconds(options->wait_s), options->note));
      });
  options->add_site_and_note(
      verbs.add("renew-secret", "Make a new secret for later MAC keys to derive from", [options] {
        changes::ChangeClient change_client = changes::open_change_client(options->folder);
        operations::renew_mac_secret(change_client, options->note);
        print_line(
            "Made. Once the machines have their new bundles, run `meridian key rotate` and `key retire`.");
      }));
  for (CLI::App* verb : {&rotating, &retiring}) {
    options->add_site_and_note(*verb);
    verb->add_option("STATIONS", options->stations, "Their ids or names; every signed one if none is named")
        ->delimiter(',');
  }
  options->add_wait(retiring);
  retiring.add_option(
      "--from", options->from,
      "For a stolen key: it proves nothing from this time, or from now, whoever still uses it");
  return verbs.chosen();
});

const Command bundle(
    "bundle", "Bring the site's bundles up to date, or make one for some stations",
    [](CLI::App& app) -> Command::Run {
      const auto options = std::make_shared<Options>();
      app.add_option("SITE", options->folder, "The folder that init made")->required();
      app.add_option("--stations", options->stations, "Those whose agents share a machine")->delimiter(',');
      return [options] {
        const site::SitePtr site = changes::open_current_site(options->folder);
        changes::finish_interrupted(*site);
        if (const site::Fault fault = operations::fault_in_secrets(*site)) throw Error("{}", *fault);
        operations::refresh_bundles(*site);
        print_line(options->stations.empty() ? site->folder / "bundles"
                                             : operations::bundle_stations(*site, options->ids(*site)));
        return 0;
      };
    });

}  // namespace
}  // namespace meridian::cli::access_commands
