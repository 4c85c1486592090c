#include "operations/access/access.hpp"

#include <algorithm>
#include <thread>

#include "node/status_links.hpp"
#include "operations/access/authority.hpp"
#include "operations/access/bundles.hpp"
#include "operations/access/lost_secrets.hpp"
#include "operations/access/station_keys.hpp"
#include "site/folder.hpp"
#include "site/history/change_file.hpp"
#include "site/secrets.hpp"
#include "station/sender.hpp"

namespace meridian::operations {
namespace {

using Facts = trust::CertificateFacts;

constexpr Duration time_to_relink = 1s;
constexpr Duration time_to_move = 2s;
constexpr Duration patience = 60s;

bool is_meant(const Identity& identity, const std::string& holder) {
  return holder == holder_name(identity) || holder == identity.serial ||
         (holder == "nodes" && is_node(identity.role)) || (holder == "users" && is_user(identity.role)) ||
         (holder == "stations" && identity.role == Role::station);
}

std::vector<Facts> certificates_of(const site::Site& site, const std::vector<std::string>& holders) {
  std::vector<Facts> live = live_certificates(site);
  for (const std::string& holder : holders) {
    if (std::ranges::any_of(live, [&](const Facts& facts) { return is_meant(facts.identity, holder); }))
      continue;
    throw Error("{} has no credential in force", holder);
  }
  std::erase_if(live, [&](const Facts& facts) {
    return !holders.empty() && std::ranges::none_of(holders, [&](const auto& holder) {
      return is_meant(facts.identity, holder);
    });
  });
  return live;
}

void require_free_user_name(const site::Site& site, const std::string& name, Role role) {
  if (const auto fault = site::fault_in_name("user name", name)) throw Error("{}", *fault);
  if (!is_user(role)) throw Error("a user's role is viewer, operator or administrator");
  const auto is_role_prefix = [&](Role other) {
    return name.starts_with(std::string(to_string(other)) + "-");
  };
  if (name == "nodes" || name == "stations" || name == "users" || name == "authority" ||
      name.ends_with(".pem") || site.find_node(name) != nullptr ||
      std::ranges::any_of(
          std::array{Role::concentrator, Role::store, Role::estimator, Role::gateway, Role::station},
          is_role_prefix)) {
    throw Error("a user can't be named {}", name);
  }
}

// As after a `user add` that was interrupted.
bool lacks_only_a_bundle(const site::Site& site, const std::string& name, Role role) {
  const std::filesystem::path file = site.credential_of(name).holder_file;
  if (!std::filesystem::exists(file) || !std::filesystem::exists(site.folder / site::authority_key_name) ||
      has_user_bundle(site, name))
    return false;
  const Identity held = load_holder(file).facts().identity;
  return held.role == role && !site::is_revoked(site, held.serial) &&
         std::ranges::any_of(site.history->certificates, [&](const site::NoteCertificate& noted) {
           return noted.holder.serial == held.serial;
         });
}

// A station with one path misses the estimates while its concentrator makes its links again, unless it is
// sent elsewhere first. But a plain device can lose frames by that move, as this may be its only reader.
bool must_drain_to_relink(const site::Site& site, const site::NodeSpec& node) {
  if (node.role != Role::concentrator || node.draining) return false;
  bool has_lone_path = false;
  for (const grid::Station* station : site.models.stations_from(site.slot_at(wall_clock()))) {
    if (std::ranges::count(station->concentrators, node.name) == 0) continue;
    if (!station->address.empty()) return false;
    has_lone_path |= station->paths == 1 && station->concentrators.size() > 1;
  }
  return has_lone_path;
}

void retire_node_certificate(changes::ChangeClient& change_client, const Identity& old,
                             const std::string& note) {
  const site::NodeSpec node = node_named(*change_client.site(), old.name);
  const nlohmann::json before = ask(change_client, node);
  if (before.value("serial", "") == old.serial) {
    throw Error("{} still shows its old certificate: copy its machine's bundle over first", node.name);
  }
  const bool at_work = before.value("ready", false) && !node.banned;
  if (at_work) wait_until_no([&] { return objection_to_sparing(change_client, node, true); }, patience);
  const bool drains = at_work && must_drain_to_relink(*change_client.site(), node);
  if (drains) {
    change_client.commit({{site::SetDraining{node.name, true}}, note});
    std::this_thread::sleep_for(time_to_move);
  }
  change_client.commit({{site::RevokeCertificate{old}}, note});
  if (!at_work) return;
  std::this_thread::sleep_for(time_to_relink);  // Its links drop, and are made again.
  wait_until_no(
      [&] {
        return ask(change_client, node).value("ready", false) ? site::Fault{}
                                                              : node.name + " is not ready again";
      },
      patience);
  if (drains) change_client.commit({{site::SetDraining{node.name, false}}, note});
}

struct Renewal {
  Identity old;
  std::string newest_serial;
};

std::set<std::string> serials_on_station_links(const changes::ChangeClient& change_client) {
  const site::Site& site = *change_client.site();
  std::vector<site::NodeSpec> concentrators;
  for (const NodeId id : site.nodes_with(Role::concentrator)) concentrators.push_back(*site.find_node(id));
  std::set<std::string> serials;
  for (const nlohmann::json& answer : node::query_status(site, concentrators, change_client.tls())) {
    for (const nlohmann::json& serial : answer.value(changes::station_serials_key, nlohmann::json::array())) {
      if (serial.is_string()) serials.insert(serial);
    }
  }
  return serials;
}

// Waits a while for the stations to move their links to their new certificates, and takes those that haven't
// out of `renewals`. Silence proves nothing: a station that is cut off may have only its old one.
std::vector<Renewal> take_lagging(const changes::ChangeClient& change_client, std::vector<Renewal>& renewals,
                                  Duration wait) {
  const site::SitePtr& site = change_client.site();
  const auto limit = std::chrono::steady_clock::now() + wait + station::renewal_spread(*change_client.site());
  while (true) {
    const std::set<std::string> in_use = serials_on_station_links(change_client);
    const auto lagging = std::ranges::stable_partition(renewals, [&](const Renewal& renewal) {
      if (renewal.old.role != Role::station) return true;
      const grid::Station* station = site->models.station_from(
          static_cast<StationId>(std::stoi(renewal.old.name)), site->slot_at(wall_clock()));
      const bool never_dials = station == nullptr || !station->address.empty();
      return !in_use.contains(renewal.old.serial) && (never_dials || in_use.contains(renewal.newest_serial));
    });
    if (lagging.empty() || std::chrono::steady_clock::now() >= limit) {
      std::vector<Renewal> taken(lagging.begin(), lagging.end());
      renewals.erase(lagging.begin(), lagging.end());
      return taken;
    }
    std::this_thread::sleep_for(time_to_relink);
  }
}

}  // namespace

std::vector<Facts> live_certificates(const site::Site& site) {
  std::vector<Facts> certificates = read_first_certificates(site);
  for (const site::NoteCertificate& noted : site.history->certificates)
    certificates.push_back({noted.holder, noted.expires});
  std::erase_if(certificates,
                [&](const Facts& facts) { return site::is_revoked(site, facts.identity.serial); });
  return certificates;
}

std::vector<site::Action> revocations_for(const site::Site& site, const std::string& holder) {
  std::vector<site::Action> actions;
  for (const Facts& facts : live_certificates(site)) {
    const Identity& identity = facts.identity;
    if (holder == holder_name(identity) || holder == identity.serial)
      actions.emplace_back(site::RevokeCertificate{identity});
  }
  return actions;
}

void issue_into(changes::Draft& draft, const site::Site& site, const std::vector<Applicant>& applicants) {
  if (applicants.empty()) return;
  for (const auto& [facts, pem] : issue_credentials(site, applicants)) {
    draft.actions.emplace_back(site::NoteCertificate{facts.identity, facts.expires});
    draft.secrets[site.credential_of(holder_name(facts.identity)).holder_file] = pem;
  }
}

void wait_or_warn_until_spread(const changes::ChangeClient& change_client) {
  try {
    wait_until_spread(change_client);
  } catch (const Error& error) {
    fmt::print(stderr, "Note: {}. That node accepts nothing new until it is back in touch.\n", error.what());
  }
}

std::filesystem::path add_user(changes::ChangeClient& change_client, const std::string& name, Role role,
                               const std::string& note) {
  require_free_user_name(*change_client.site(), name, role);
  if (lacks_only_a_bundle(*change_client.site(), name, role)) return bundle_user(*change_client.site(), name);
  if (!revocations_for(*change_client.site(), name).empty())
    throw Error("{} already has a credential: renew it, or revoke it first", name);
  changes::Draft draft{.note = note};
  issue_into(draft, *change_client.site(), {{role, name, ""}});
  change_client.commit(draft);
  return bundle_user(*change_client.site(), name);
}

void grant_token(changes::ChangeClient& change_client, const std::string& name, Role role,
                 const std::string& note, const Progress& show, bool may_report) {
  require_free_user_name(*change_client.site(), name, role);
  const std::string token = "meridian_" + to_hex(trust::random_secret());
  changes::Draft draft{{site::GrantToken{name, role, sha256(as_bytes(token))}}, note};
  if (may_report) draft.actions.emplace_back(site::AllowReports{sha256(as_bytes(token))});
  change_client.commit(draft);
  show(token);
  wait_or_warn_until_spread(change_client);
}

void renew_tokens(changes::ChangeClient& change_client, const std::vector<std::string>& names,
                  const std::string& note) {
  changes::Draft draft{.note = note};
  for (const std::string& name : names) {
    const auto& tokens = change_client.site()->history->tokens;
    if (!tokens.contains(name))
      throw Error("no token is named {}; `meridian credential renew` renews a certificate", name);
    draft.actions.emplace_back(static_cast<const site::GrantToken&>(tokens.at(name)));
  }
  change_client.commit(draft);
  wait_or_warn_until_spread(change_client);
}

void revoke(changes::ChangeClient& change_client, const std::vector<std::string>& holders,
            const std::string& note) {
  changes::Draft draft{.note = note};
  for (const std::string& holder : holders) {
    std::vector<site::Action> actions = revocations_for(*change_client.site(), holder);
    if (change_client.site()->history->tokens.contains(holder))
      actions.emplace_back(site::RevokeToken{holder});
    if (actions.empty()) throw Error("{} has no credential in force", holder);
    const auto* revocation = std::get_if<site::RevokeCertificate>(actions.data());
    const bool is_by_name = revocation == nullptr || revocation->holder.serial != holder;
    if (is_by_name) actions.emplace_back(site::RemoveHolder{holder});
    std::ranges::move(actions, std::back_inserter(draft.actions));
  }
  change_client.commit(draft);
  wait_until_spread(change_client);
}

std::set<std::string> readmit(changes::ChangeClient& change_client, const std::string& note) {
  const site::SitePtr site = change_client.site();
  // The key may have turned up after a restore that lacked it.
  const bool can_issue = std::filesystem::exists(site->folder / site::authority_key_name);
  std::set<std::string> users;
  for (const Facts& facts : live_certificates(*site)) {
    if (can_issue && site->history->is_suspended && is_node(facts.identity.role) &&
        trust::epoch_of_node(facts.identity.serial) < site->revoked_serials.epoch) {
      throw Error(
          "{} has a certificate from before the restore, which may have been revoked since the backup. Run "
          "`meridian credential renew SITE nodes`, copy the bundles over, and run `meridian credential "
          "retire "
          "SITE nodes`",
          facts.identity.name);
    }
    if (site->revoked_serials.contains(facts.identity.serial)) users.insert(facts.identity.name);
  }
  for (const auto& [name, token] : site->history->tokens) {
    if (token.is_suspended) users.insert(name);
  }
  change_client.commit({{site::Readmit{}}, note});
  wait_or_warn_until_spread(change_client);
  return users;
}

void remove_users(changes::ChangeClient& change_client, const std::vector<std::string>& users,
                  const std::string& note) {
  for (const std::string& user : users) {
    for (const site::Action& action : revocations_for(*change_client.site(), user)) {
      const Role role = std::get<site::RevokeCertificate>(action).holder.role;
      if (is_user(role)) continue;
      throw Error("nothing was changed: {} is no user, and `meridian credential revoke` is for a {}", user,
                  to_string(role));
    }
  }
  revoke(change_client, users, note);
}

std::size_t renew_certificates(changes::ChangeClient& change_client, const std::vector<std::string>& holders,
                               const std::string& note) {
  if (const site::Fault fault = fault_in_authorities(*change_client.site(), change_client.holder_file()))
    throw Error("nothing was changed: {}", *fault);
  require_same_at_nodes(change_client, "authorities", site::authorities_fingerprint(*change_client.site()),
                        "other authorities");
  std::vector<std::string> wanted = find_lost_secrets(*change_client.site()).holders;
  wanted.insert(wanted.end(), holders.begin(), holders.end());
  std::map<std::string, Applicant> by_holder;
  for (const Facts& facts : certificates_of(*change_client.site(), wanted)) {
    const Identity& identity = facts.identity;
    const std::string host =
        is_node(identity.role) ? node_named(*change_client.site(), identity.name).host : "";
    by_holder[holder_name(identity)] = {identity.role, identity.name, host};
  }
  std::vector<Applicant> applicants;
  applicants.reserve(by_holder.size());
  for (const auto& [holder, applicant] : by_holder) applicants.push_back(applicant);
  changes::Draft draft{.note = note};
  issue_into(draft, *change_client.site(), applicants);
  replace_lost_keys_into(draft, *change_client.site());
  require_newest_secret_at_nodes(change_client, draft);
  change_client.commit(draft);
  refresh_bundles(*change_client.site());
  return applicants.size();
}

// Nodes admit any certificate of the authority's that isn't revoked. This one's key lasts only for the call.
void with_a_way_in(const std::filesystem::path& folder,
                   const std::function<void(changes::ChangeClient&)>& use) {
  const site::SitePtr site = site::open_site_despite_damage(folder);
  Credential credential = site::user_credential(*site);
  changes::ChangeClient usual(site, credential);
  if (usual.try_refresh() || !std::filesystem::exists(folder / site::authority_key_name)) {
    changes::ChangeClient change_client = changes::open_change_client(folder);
    return use(change_client);
  }
  const Identity user = usual.identity();
  credential.holder_file = folder / site::credentials_name / "way-in";
  const std::unique_ptr<const char, int (*)(const char*)> removal(credential.holder_file.c_str(),
                                                                  std::remove);
  site::write_secret(credential.holder_file,
                     issue_credentials(*site, {{user.role, user.name, ""}}).front().pem);
  changes::ChangeClient change_client(site, credential);
  change_client.refresh();
  if (revocations_for(*change_client.site(), user.name).empty())
    throw Error("{} has been removed", user.name);
  changes::finish_interrupted(*change_client.site());
  use(change_client);
}

std::size_t retire_certificates(changes::ChangeClient& change_client, const std::vector<std::string>& holders,
                                std::optional<Duration> wait_for_stations, const std::string& note,
                                const Progress& progress) {
  const std::vector<Facts> certificates = certificates_of(*change_client.site(), holders);
  std::map<std::string, std::string> newest;
  for (const Facts& facts : live_certificates(*change_client.site()))
    newest[holder_name(facts.identity)] = facts.identity.serial;
  std::vector<Renewal> renewals;
  for (const auto& [identity, expires] : certificates) {
    const std::string& serial = newest.at(holder_name(identity));
    if (identity.serial == serial) continue;
    const std::filesystem::path file = change_client.site()->credential_of(holder_name(identity)).holder_file;
    if (std::filesystem::exists(file) && load_holder(file).facts().identity.serial == identity.serial &&
        std::filesystem::exists(change_client.site()->folder / site::authority_key_name)) {
      throw Error("{} is still the old certificate, so the new one was not kept: renew it again",
                  file.string());
    }
    renewals.push_back({identity, serial});
  }
  refresh_bundles(*change_client.site());  // The command that renewed them may have been interrupted.
  std::vector<Renewal> lagging =
      wait_for_stations ? take_lagging(change_client, renewals, *wait_for_stations) : std::vector<Renewal>{};
  changes::Draft others{.note = note};
  for (const Renewal& renewal : renewals) {
    if (!is_node(renewal.old.role)) others.actions.emplace_back(site::RevokeCertificate{renewal.old});
  }
  if (!others.actions.empty()) change_client.commit(others);
  std::size_t retired = renewals.size();
  for (const Renewal& renewal : renewals) {
    if (!is_node(renewal.old.role)) continue;
    // A node that is down may not have its new bundle yet.
    if (wait_for_stations &&
        ask(change_client, node_named(*change_client.site(), renewal.old.name)).contains("error")) {
      lagging.push_back(renewal);
      --retired;
      continue;
    }
    retire_node_certificate(change_client, renewal.old, note);
    progress(fmt::format("{} uses only its new certificate", renewal.old.name));
  }
  if (!lagging.empty()) {
    throw Error(
        "retired {}, but kept those of {} stations or nodes, {} among them, that aren't seen to use only a "
        "new one: "
        "copy their bundles over, or use --force",
        retired, lagging.size(), lagging.front().old.name);
  }
  return retired;
}

}  // namespace meridian::operations
