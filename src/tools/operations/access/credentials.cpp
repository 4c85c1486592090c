#include "operations/access/credentials.hpp"

#include <future>

#include "base/disk.hpp"
#include "site/folder.hpp"
#include "site/secrets.hpp"
#include "tables/csv_reader.hpp"
#include "tables/csv_writer.hpp"

namespace meridian::operations {

namespace fs = std::filesystem;

trust::Holder load_holder(const fs::path& file) { return {read_file(file), file.string()}; }

void create_authority(const fs::path& folder) {
  fs::create_directories(folder / site::credentials_name);
  fs::permissions(folder / site::credentials_name, fs::perms::owner_all);
  site::write_secret(folder / site::authority_key_name, trust::make_authority_pem(wall_clock()));
  write_file(folder / site::authority_name, load_holder(folder / site::authority_key_name).certificate_pem());
}

std::vector<trust::IssuedCredential> issue_credentials(const site::Site& site,
                                                       const std::vector<Applicant>& applicants) {
  const fs::path key_file = site.folder / site::authority_key_name;
  if (!fs::exists(key_file)) {
    throw Error("{} is missing: credentials are issued in the folder that `meridian init` made",
                key_file.string());
  }
  const trust::Holder authority = load_holder(key_file);
  const Instant now = wall_clock();
  std::vector<trust::IssuedCredential> issued(applicants.size());
  const std::size_t threads = std::clamp(std::thread::hardware_concurrency(), 1U, 4U);
  std::vector<std::future<void>> shares;
  shares.reserve(threads);
  for (std::size_t first = 0; first < threads; ++first) {
    shares.push_back(std::async(std::launch::async, [&, first] {
      for (std::size_t i = first; i < applicants.size(); i += threads) {
        issued[i] = authority.issue(applicants[i].role, applicants[i].name, applicants[i].host, now,
                                    trust::credential_life, site.revoked_serials.epoch);
      }
    }));
  }
  for (auto& share : shares) share.get();
  return issued;
}

void write_first_certificates(const site::Site& site,
                              const std::vector<trust::IssuedCredential>& credentials) {
  tables::CsvWriter table(site.folder / site::certificates_name, {"name", "role", "serial", "expires"});
  for (const trust::IssuedCredential& credential : credentials) {
    const Identity& identity = credential.facts.identity;
    table.row(identity.name, to_string(identity.role), identity.serial, credential.facts.expires);
  }
  table.finish();
}

std::vector<trust::CertificateFacts> read_first_certificates(const site::Site& site) {
  tables::CsvReader table(site.folder / site::certificates_name, {"name", "role", "serial", "expires"});
  const auto text = [&](std::string_view column) { return std::string(table.text(table.column(column))); };
  std::vector<trust::CertificateFacts> certificates;
  while (table.next()) {
    const auto role = parse_role(text("role"));
    if (!role) table.fail("'{}' is not a role", text("role"));
    certificates.push_back(
        {Identity{*role, text("name"), text("serial")}, table.time(table.column("expires"))});
  }
  return certificates;
}

}  // namespace meridian::operations
