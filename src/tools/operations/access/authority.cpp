#include "operations/access/authority.hpp"

#include "operations/access/access.hpp"
#include "operations/access/bundles.hpp"
#include "site/folder.hpp"
#include "site/secrets.hpp"

namespace meridian::operations {
namespace {

namespace fs = std::filesystem;

std::string newest_certificate(const fs::path& folder) {
  const fs::path key_file = folder / site::authority_key_name;
  if (fs::exists(key_file)) return load_holder(key_file).certificate_pem();
  throw Error("{} is missing: this runs in the folder that `meridian init` made", key_file.string());
}

}  // namespace

site::SecretFiles trusting_only_the_newest(const fs::path& folder) {
  const fs::path former = folder / site::former_authorities_name;
  const fs::path trusted = folder / site::authority_name;
  return {{former, (fs::exists(former) ? read_file(former) : "") + read_file(trusted)},
          {trusted, newest_certificate(folder)}};
}

site::Fault fault_in_authorities(const site::Site& site, const std::filesystem::path& users_file) {
  const auto is_of_authority = [](const site::ChangePtr& change) {
    return std::ranges::any_of(change->actions, [](const site::Action& action) {
      return std::holds_alternative<site::NoteAuthority>(action);
    });
  };
  if (site.history->certificates_before_new_authority ||
      std::ranges::none_of(site.history->changes, is_of_authority) ||
      !fs::exists(site.folder / site::authority_key_name))
    return {};
  const std::string newest = newest_certificate(site.folder);
  if (read_file(site.folder / site::authority_name) == newest) return {};
  // Release 0.2 could leave a key whose change was refused. The authority before that one is still needed.
  const trust::Holder user =
      load_holder(users_file.empty() ? site::user_credential(site).holder_file : users_file.string());
  if (!trust::Verifier(newest, site::authority_key_name).signer_of({}, user.certificate_der(), user.sign({})))
    return {};
  return "this folder trusts an authority that has been retired, as a backup may: "
         "`meridian authority retire` ends that";
}

void renew_authority(changes::ChangeClient& change_client, const std::string& note) {
  const fs::path folder = change_client.site()->folder;
  newest_certificate(folder);
  if (const site::Fault fault = fault_in_authorities(*change_client.site(), change_client.holder_file()))
    throw Error("nothing was changed: {}", *fault);
  const std::string pem = trust::make_authority_pem(wall_clock());
  const std::string trusted =
      read_file(folder / site::authority_name) + trust::Holder(pem, "").certificate_pem();
  change_client.commit(
      {.actions = {site::NoteAuthority{true}},
       .note = note,
       .secrets = {{folder / site::authority_name, trusted}, {folder / site::authority_key_name, pem}}});
  refresh_bundles(*change_client.site());
}

void retire_authorities(changes::ChangeClient& change_client, const std::string& note) {
  const site::SitePtr site = change_client.site();
  const site::SecretFiles files = trusting_only_the_newest(site->folder);
  if (fault_in_authorities(*site, change_client.holder_file())) {
    site::write_secrets(files);
    return refresh_bundles(*site);
  }
  const auto older_count = site->history->certificates_before_new_authority;
  if (!older_count) throw Error("there is no older authority: `meridian authority renew` comes first");
  std::set<std::string> newer;
  for (const site::NoteCertificate& noted : std::span(site->history->certificates).subspan(*older_count))
    newer.insert(noted.holder.serial);
  for (const trust::CertificateFacts& facts : live_certificates(*site)) {
    if (newer.contains(facts.identity.serial)) continue;
    throw Error(
        "nothing was changed: an older authority's certificate of {} is in force: renew and retire it, or "
        "revoke it",
        holder_name(facts.identity));
  }
  change_client.commit({.actions = {site::NoteAuthority{false}}, .note = note, .secrets = files});
  refresh_bundles(*change_client.site());
}

}  // namespace meridian::operations
