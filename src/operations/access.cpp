#include "operations/access.hpp"

#include <algorithm>
#include <thread>

#include "operations/bundles.hpp"
#include "trust/signing.hpp"

namespace meridian::operations {
namespace {

using Facts = trust::CertificateFacts;

// A station whose certificate is revoked redials, so only a few at a time are.
constexpr std::size_t station_batches = 50;
constexpr Duration pause_between_batches = 1s;
constexpr Duration patience = 60s;

bool is_meant(const Identity& identity, const std::string& holder) {
  return holder == holder_name(identity) || holder == identity.serial ||
         (holder == "nodes" && is_node(identity.role)) ||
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
  if (name == "nodes" || name == "stations" || name == "authority" || name.ends_with(".pem") ||
      site.find_node(name) != nullptr ||
      std::ranges::any_of(
          std::array{Role::concentrator, Role::store, Role::estimator, Role::gateway, Role::station},
          is_role_prefix)) {
    throw Error("a user can't be named {}", name);
  }
}

void retire_node_certificate(changes::Desk& desk, const Identity& old, const std::string& note) {
  const site::NodeSpec node = node_named(*desk.site(), old.name);
  const nlohmann::json before = ask(desk, node);
  if (before.value("serial", "") == old.serial) {
    throw Error("{} still shows its old certificate: copy its machine's bundle over first", node.name);
  }
  const bool at_work = before.value("ready", false) && !node.banned;
  if (at_work) wait_until_no([&] { return objection_to_sparing(desk, node, true); }, patience);
  desk.commit({{site::RevokeCertificate{old}}, note});
  if (!at_work) return;
  std::this_thread::sleep_for(pause_between_batches);  // Its links drop, and are made again.
  wait_until_no(
      [&] {
        return ask(desk, node).value("ready", false) ? site::Fault{} : node.name + " is not ready again";
      },
      patience);
}

}  // namespace

std::vector<Facts> live_certificates(const site::Site& site) {
  std::vector<Facts> certificates = read_first_certificates(site);
  for (const site::NoteCertificate& noted : site.history->certificates)
    certificates.push_back({noted.holder, noted.expires});
  std::erase_if(certificates,
                [&](const Facts& facts) { return site.revoked_serials.contains(facts.identity.serial); });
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

std::vector<trust::IssuedCredential> issue_into(changes::Draft& draft, const site::Site& site,
                                                const std::vector<Applicant>& applicants) {
  if (applicants.empty()) return {};
  std::vector<trust::IssuedCredential> issued = issue_credentials(site, applicants);
  for (const auto& credential : issued) {
    draft.actions.emplace_back(site::NoteCertificate{credential.facts.identity, credential.facts.expires});
  }
  return issued;
}

std::filesystem::path add_user(changes::Desk& desk, const std::string& name, Role role,
                               const std::string& note) {
  require_free_user_name(*desk.site(), name, role);
  if (!revocations_for(*desk.site(), name).empty())
    throw Error("{} already has a credential: renew it, or revoke it first", name);
  changes::Draft draft{.note = note};
  const auto issued = issue_into(draft, *desk.site(), {{role, name, ""}});
  desk.commit(draft);
  save_credential(*desk.site(), issued.front());
  return bundle_user(*desk.site(), name);
}

std::string grant_token(changes::Desk& desk, const std::string& name, Role role, const std::string& note) {
  require_free_user_name(*desk.site(), name, role);
  std::string token = "meridian_" + to_hex(trust::random_secret());
  desk.commit({{site::GrantToken{name, role, sha256(as_bytes(token))}}, note});
  wait_until_spread(desk);
  return token;
}

void revoke(changes::Desk& desk, const std::vector<std::string>& holders, const std::string& note) {
  changes::Draft draft{.note = note};
  for (const std::string& holder : holders) {
    std::vector<site::Action> actions = revocations_for(*desk.site(), holder);
    if (desk.site()->history->tokens.contains(holder)) actions.emplace_back(site::RevokeToken{holder});
    if (actions.empty()) throw Error("{} has no credential in force", holder);
    std::ranges::move(actions, std::back_inserter(draft.actions));
  }
  desk.commit(draft);
  wait_until_spread(desk);
}

std::size_t renew_certificates(changes::Desk& desk, const std::vector<std::string>& holders,
                               const std::string& note) {
  std::map<std::string, Applicant> by_holder;
  for (const Facts& facts : certificates_of(*desk.site(), holders)) {
    const Identity& identity = facts.identity;
    const std::string host = is_node(identity.role) ? node_named(*desk.site(), identity.name).host : "";
    by_holder[holder_name(identity)] = {identity.role, identity.name, host};
  }
  std::vector<Applicant> applicants;
  applicants.reserve(by_holder.size());
  for (const auto& [holder, applicant] : by_holder) applicants.push_back(applicant);
  changes::Draft draft{.note = note};
  const auto issued = issue_into(draft, *desk.site(), applicants);
  desk.commit(draft);
  for (const auto& credential : issued) save_credential(*desk.site(), credential);
  refresh_bundles(*desk.site());
  return issued.size();
}

std::size_t retire_certificates(changes::Desk& desk, const std::vector<std::string>& holders,
                                const std::string& note, const Progress& progress) {
  std::map<std::string, Identity> newest;
  std::vector<Identity> old;
  for (const Facts& facts : certificates_of(*desk.site(), holders)) {
    const auto [entry, first] = newest.emplace(holder_name(facts.identity), facts.identity);
    if (!first) old.push_back(std::exchange(entry->second, facts.identity));
  }
  const std::size_t batch_size =
      std::max<std::size_t>(desk.site()->models.back().model->stations.size() / station_batches, 1);
  changes::Draft batch{.note = note};
  for (const Identity& identity : old) {
    if (is_node(identity.role)) {
      retire_node_certificate(desk, identity, note);
      progress(fmt::format("{} uses only its new certificate", identity.name));
      continue;
    }
    batch.actions.emplace_back(site::RevokeCertificate{identity});
    if (batch.actions.size() < batch_size) continue;
    desk.commit(std::exchange(batch, {.note = note}));
    progress(fmt::format("retired those up to {}", holder_name(identity)));
    std::this_thread::sleep_for(pause_between_batches);
  }
  if (!batch.actions.empty()) desk.commit(batch);
  return old.size();
}

}  // namespace meridian::operations
