#include "operations/site_files.hpp"

#include "backup/restore.hpp"
#include "operations/access/access.hpp"
#include "operations/access/lost_secrets.hpp"
#include "operations/temporary_folder.hpp"
#include "site/folder.hpp"
#include "site/history/change_file.hpp"
#include "site/history/history.hpp"
#include "site/secrets.hpp"

namespace meridian::operations {
namespace {

namespace fs = std::filesystem;

using FilesByName = std::map<std::string, backup::FileCopy>;

FilesByName files_by_name(std::span<const backup::FileCopy> files) {
  FilesByName named;
  for (const backup::FileCopy& file : files) named[file.source.name] = file;
  return named;
}

// Goes through the files, each after those that it is judged by. An earlier copy takes a faulty one's place.
class Inspection {
 public:
  Inspection(const backup::BackupFolder& backup, FilesByName files, FilesByName earlier)
      : backup_(backup), files_(std::move(files)), earlier_(std::move(earlier)) {
    const TemporaryFolder scratch("meridian-backup");
    const site::SitePtr site = load_with_first_model(scratch.path);
    check_certificates(*site);
    check_station_keys(*site, check_mac_secrets(*site));
    for (const backup::FileCopy& file : this->files()) {
      if (file.source.name.starts_with("bundles/agents/") &&
          file.source.name.ends_with("/credentials/members.csv"))
        check(file.source.name, true,
              [](const std::string& text) { return text.starts_with("station,serial"); });
    }
  }

  [[nodiscard]] const FileFaults& faults() const { return faults_; }

  [[nodiscard]] std::vector<backup::FileCopy> files() const {
    const auto copies = files_ | std::views::values;
    return {copies.begin(), copies.end()};
  }

 private:
  using IsRight = std::function<bool(const std::string& content)>;  // It may throw Error for no.

  [[nodiscard]] bool passes(const FilesByName& among, const std::string& name,
                            const IsRight& is_right) const {
    std::string content;
    const auto append = [&](ByteView piece) { content += as_text(piece); };
    if (!among.contains(name) ||
        !backup_.read_file(among.at(name), backup::Copies::two, "", [](const std::string&) {}, append))
      return false;
    try {
      return is_right(content);
    } catch (const Error&) {
      return false;
    }
  }

  void take_earlier(const std::string& name) {
    faults_[name] =
        fmt::format("the site's {} is {}", name, files_.contains(name) ? "damaged or altered" : "missing");
    if (earlier_.contains(name)) files_[name] = earlier_.at(name);
  }

  // Whether a right one is there in the end.
  bool check(const std::string& name, bool is_needed, const IsRight& is_right) {
    if (passes(files_, name, is_right)) return true;
    if (is_needed || files_.contains(name)) take_earlier(name);
    return passes(files_, name, is_right);
  }

  [[nodiscard]] site::SitePtr load(const fs::path& folder) const {
    backup::restore_site_files(backup_, files(), folder, backup::Secrets::left_out,
                               [](const std::string&) {});
    return site::load_site_despite_damage(folder);
  }

  // The archive was made by the first model as it was, however well an altered one may read.
  site::SitePtr load_with_first_model(const fs::path& scratch) {
    const FilesByName as_given = files_;
    for (const char* name : site::unchanging_names) {
      if (earlier_.contains(name) &&
          (!files_.contains(name) || files_.at(name).pieces != earlier_.at(name).pieces))
        take_earlier(name);
    }
    try {
      return load(scratch / "site");
    } catch (const Error&) {
      if (faults_.empty()) throw;
    }
    files_ = as_given;  // It is the earlier ones that are damaged.
    faults_.clear();
    return load(scratch / "as-given");
  }

  void check_certificates(const site::Site& site) {
    std::string known, trusted;  // Each has its newest authority last.
    for (const char* name : {site::former_authorities_name, site::authority_name}) {
      std::ignore =
          passes(earlier_, name, [&](const std::string& pem) { return !known.append(pem).empty(); });
    }
    const auto is_readable = [](const std::string& pem) {
      const trust::Verifier readable(pem, "");
      return true;
    };
    const auto is_up_to_date = [&](const std::string& pem) {
      trusted = pem;
      return is_readable(pem) && (known.ends_with(pem) || known.find(pem) == std::string::npos);
    };
    if (!check(site::authority_name, true, is_up_to_date)) return;
    check(site::former_authorities_name, earlier_.contains(site::former_authorities_name), is_readable);
    const trust::Verifier any(trusted, site::authority_name);
    const trust::Verifier newest(trusted.substr(trusted.rfind("-----BEGIN")), site::authority_name);
    const auto signer_of = [](const trust::Verifier& verifier, const std::string& pem) {
      const trust::Holder holder(pem, "");
      return verifier.signer_of({}, holder.certificate_der(), holder.sign({}));
    };
    check(site::authority_key_name, true, [&](const std::string& pem) {
      return signer_of(newest, trust::Holder(pem, "").issue(Role::viewer, "trial", "", wall_clock()).pem)
          .has_value();
    });

    std::set<std::string> holders;
    for (const trust::CertificateFacts& facts : live_certificates(site))
      holders.insert(holder_name(facts.identity));
    const std::set<std::string> at_work = find_needed_secrets(site).holders;
    for (const std::string& holder : holders) {
      const bool has_bundle = files_.contains(fs::path("bundles/users") / holder / site::default_user_name);
      check(fs::path(site.credential_of(holder).holder_file).lexically_relative(site.folder),
            has_bundle || at_work.contains(holder), [&](const std::string& pem) {
              const auto signer = signer_of(any, pem);
              return signer && holder_name(signer->identity) == holder;
            });
    }
  }

  // Each role's secrets follow from the estimators', so the three files bear witness to each other.
  [[nodiscard]] bool is_contradicted(const site::MacSecrets& estimators, const FilesByName& among,
                                     std::span<const Role> witnesses) const {
    bool is_denied = false;
    site::MacSecrets expected = estimators;
    for (const Role role : site::mac_roles) {
      const auto agrees = [&](const std::string& text) {
        const site::MacSecrets held = site::parse_mac_secrets(text, role, "");
        const auto [own, other] = std::ranges::mismatch(expected.generations, held.generations);
        is_denied = own != expected.generations.end() && other != held.generations.end();
        return !is_denied;
      };
      if (std::ranges::count(witnesses, role) > 0 && passes(among, site::mac_secrets_file("", role), agrees))
        return false;
      expected = expected.for_next_role();
    }
    return is_denied;
  }

  std::optional<site::MacSecrets> check_mac_secrets(const site::Site& site) {
    site::MacSecrets estimators;
    const bool is_there =
        check(site::mac_secrets_file("", Role::estimator), true, [&](const std::string& text) {
          estimators = site::parse_mac_secrets(text, Role::estimator, "");
          return estimators.generations.size() >= mac_generations_in_use(site) &&
                 !is_contradicted(estimators, earlier_, site::mac_roles) &&
                 !is_contradicted(estimators, files_, std::span(site::mac_roles).subspan(1));
        });
    site::MacSecrets expected = estimators;
    for (const Role role : std::span(site::mac_roles).subspan(1)) {
      expected = expected.for_next_role();
      check(site::mac_secrets_file("", role), true, [&](const std::string& text) {
        return site::parse_mac_secrets(text, role, "").generations == expected.generations || !is_there;
      });
    }
    return is_there ? std::optional(estimators) : std::nullopt;
  }

  void check_station_keys(const site::Site& site, const std::optional<site::MacSecrets>& estimators) {
    const std::set<StationId> signers = find_needed_secrets(site).signers;
    std::map<StationId, std::map<std::uint16_t, Bytes>> public_keys;
    for (const site::StationKey& key : site.station_keys)
      public_keys[key.station][key.key_id] = key.public_key;
    for (const auto& [station, known] : public_keys) {
      const auto is_its_own = [&, id = station, &keys = known](const std::string& text) {
        const site::StationSecret held = site::parse_station_secret(text, "");
        if (!keys.contains(held.key_id) || keys.at(held.key_id) != site::public_part(id, held).public_key)
          return false;
        return !estimators || site::format_station_secret(held) ==
                                  site::format_station_secret(site::make_station_secret(
                                      id, held.signing, held.key_id, *estimators, held.secret));
      };
      check(site::station_secret_file("", station), signers.contains(station), is_its_own);
    }
  }

  const backup::BackupFolder& backup_;
  FilesByName files_;
  FilesByName earlier_;
  FileFaults faults_;
};

// Bundles are made again, but only their credentials show which users and agents have one.
bool belongs_in_backup(const fs::path& name) {
  const std::vector<std::string> parts(name.begin(), name.end());
  if (parts[0] == "bundles") {
    return (parts.size() < 2 || parts[1] == "users" || parts[1] == "agents") &&
           (parts.size() < 4 || parts[3] == site::credentials_name);
  }
  return parts[0] != "data" && parts[0] != "logs" && name.extension() != ".draft";
}

}  // namespace

FileFaults faults_in_site_files(const backup::BackupFolder& backup) {
  return Inspection(backup, files_by_name(backup.manifest().site_files), {}).faults();
}

std::vector<backup::FileCopy> copy_site_files(const site::Site& site, backup::BackupFolder& backup,
                                              archive::Completeness& completeness) {
  std::set<fs::path> left_out{fs::canonical(backup.path())};
  for (const site::NodeSpec& node : site.nodes) left_out.insert(fs::weakly_canonical(site.data_folder(node)));
  const FilesByName earlier = files_by_name(backup.manifest().site_files);
  const auto doubt = [&](const std::string& name, const std::string& fault) {
    completeness.doubts.insert(fault +
                               (earlier.contains(name) ? ", so the backup keeps its earlier copy" : ""));
  };
  FilesByName files;
  for (fs::recursive_directory_iterator entry(site.folder, fs::directory_options::follow_directory_symlink);
       entry != fs::end(entry); ++entry) {
    const std::string name = entry->path().lexically_relative(site.folder);
    if (!belongs_in_backup(name) || left_out.contains(fs::weakly_canonical(entry->path()))) {
      entry.disable_recursion_pending();
    } else if (entry->is_regular_file()) {
      std::optional<std::string> content;
      try {
        content = read_file(entry->path());
      } catch (const DiskError& error) {
        doubt(name, error.what());
      }
      if (content || earlier.contains(name))
        files[name] = content ? backup.put_file(name, as_bytes(*content)) : earlier.at(name);
    }
  }
  const Inspection inspection(backup, std::move(files), earlier);
  for (const auto& [name, fault] : inspection.faults()) doubt(name, fault);
  return inspection.files();
}

}  // namespace meridian::operations
