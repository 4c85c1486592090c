#include "operations/authority.hpp"

#include "operations/access.hpp"
#include "operations/bundles.hpp"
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

void renew_authority(changes::Desk& desk, const std::string& note) {
  const fs::path folder = desk.site()->folder;
  newest_certificate(folder);
  const std::string pem = trust::make_authority_pem(wall_clock());
  const std::string trusted =
      read_file(folder / site::authority_name) + trust::Holder(pem, "").certificate_pem();
  desk.commit(
      {.actions = {site::NoteAuthority{true}},
       .note = note,
       .secrets = {{folder / site::authority_name, trusted}, {folder / site::authority_key_name, pem}}});
  refresh_bundles(*desk.site());
}

void retire_authorities(changes::Desk& desk, const std::string& note) {
  const site::SitePtr site = desk.site();
  const std::string newest = newest_certificate(site->folder);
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
  const fs::path former = site->folder / site::former_authorities_name;
  const fs::path trusted = site->folder / site::authority_name;
  desk.commit({.actions = {site::NoteAuthority{false}},
               .note = note,
               .secrets = {{former, (fs::exists(former) ? read_file(former) : "") + read_file(trusted)},
                           {trusted, newest}}});
  refresh_bundles(*desk.site());
}

}  // namespace meridian::operations
