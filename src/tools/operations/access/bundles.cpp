#include "operations/access/bundles.hpp"

#include <sys/file.h>

#include <algorithm>

#include "base/disk.hpp"
#include "operations/access/access.hpp"
#include "operations/access/agents_site.hpp"
#include "operations/access/lost_secrets.hpp"
#include "operations/access/station_lives.hpp"
#include "site/folder.hpp"
#include "site/history/history.hpp"
#include "site/retention.hpp"
#include "site/rules.hpp"
#include "site/secrets.hpp"
#include "tables/csv_reader.hpp"

namespace meridian::operations {
namespace {

namespace fs = std::filesystem;

std::vector<fs::path> entries_of(const fs::path& folder) {
  std::error_code none_yet;
  return {fs::directory_iterator(folder, none_yet), fs::directory_iterator()};
}

// Two commands would delete each other's drafts, and then the files that the bundle seemed to have too many.
[[nodiscard]] std::unique_ptr<std::FILE, int (*)(std::FILE*)> lock_bundles(const site::Site& site) {
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> folder(std::fopen(site.folder.c_str(), "re"), std::fclose);
  if (!folder || flock(fileno(folder.get()), LOCK_EX) != 0)
    throw Error("can't lock {}", site.folder.string());
  return folder;
}

// Only if it differs: a station renews its links when the authority's file has a new time.
void update_file(const fs::path& from, const fs::path& to) {
  const std::string content = read_file(from);
  if (!fs::exists(to) || read_file(to) != content) site::replace_file(to, content);
}

// Such a file is of no use, and a folder from a backup may never have had it.
bool is_revoked_newcomer(const site::Site& site, const fs::path& secret) {
  const auto is_its = [&](const site::NoteCertificate& noted) {
    return site.credential_of(holder_name(noted.holder)).holder_file == secret;
  };
  return site.history && std::ranges::any_of(site.history->certificates, is_its) &&
         revocations_for(site, secret.stem()).empty();
}

// People leave other things beside the bundles, such as a copy of one, or the archive that they sent it in.
bool is_users_bundle(const site::Site& site, const fs::path& entry) {
  const fs::path secret = site.credential_of(entry.filename()).holder_file;
  return fs::is_directory(entry) && (fs::exists(secret) || is_revoked_newcomer(site, secret) ||
                                     !revocations_for(site, entry.filename()).empty());
}

// A bundle that exists is updated in place, since a node may be running from it.
fs::path bundle_credentials(const site::Site& site, const fs::path& name, std::set<fs::path> secrets) {
  std::erase_if(secrets, [&](const fs::path& secret) {
    return !fs::exists(secret) && is_revoked_newcomer(site, secret);
  });
  for (const fs::path& secret : secrets) {
    if (!fs::exists(secret)) throw Error("{} is missing, so it can't go into a bundle", secret.string());
  }
  fs::path bundle = site.folder / "bundles" / name;
  const bool is_new = fs::create_directories(bundle / site::credentials_name);
  fs::permissions(bundle / site::credentials_name, fs::perms::owner_all);
  for (const auto& old : fs::directory_iterator(bundle / site::credentials_name)) {
    if (secrets.contains(site.folder / site::credentials_name / old.path().filename())) continue;
    if (old.path().extension() == ".pem" || old.path().extension() == ".key") fs::remove(old);
  }
  site::SecretFiles replacements;
  for (const fs::path& secret : secrets) {
    const fs::path copy = bundle / site::credentials_name / secret.filename();
    const std::string content = read_file(secret);
    if (is_new) {
      write_file(copy, content, true);  // Nobody reads it yet, and a refresh mends what a power cut spoils.
    } else if (!fs::exists(copy) || read_file(copy) != content) {
      replacements[copy] = content;
    }
  }
  site::write_secrets(replacements);
  for (const char* file : {site::former_authorities_name, site::authority_name}) {
    if (fs::exists(site.folder / file)) update_file(site.folder / file, bundle / file);
  }
  return bundle;
}

fs::path make_bundle(const site::Site& site, const fs::path& name, const std::set<fs::path>& secrets) {
  const auto lock = lock_bundles(site);
  fs::path bundle = bundle_credentials(site, name, secrets);
  for (const char* file : {site::config_name, site::gateways_name, site::retention_record_name}) {
    if (fs::exists(site.folder / file)) update_file(site.folder / file, bundle / file);
  }
  if (const std::string times = site::restore_times(site); !times.empty())
    site::replace_file(bundle / site::restored_name, times);
  // These never change, and as links a thousand bundles take the room of one.
  for (const char* file : site::unchanging_names) {
    if (fs::exists(site.folder / file) && !fs::exists(bundle / file))
      fs::create_hard_link(site.folder / file, bundle / file);
  }
  // A change never changes, so one of another size was cut short.
  for (const fs::path& change : entries_of(site.folder / site::changes_name)) {
    const fs::path copy = bundle / site::changes_name / change.filename();
    std::error_code missing;
    if (change.has_extension() || !fs::is_regular_file(change)) continue;
    if (fs::file_size(copy, missing) == fs::file_size(change)) continue;
    fs::create_directories(copy.parent_path());
    fs::copy_file(change, copy, fs::copy_options::overwrite_existing);
  }
  return bundle;
}

std::set<fs::path> secrets_of(const site::Site& site, const std::vector<StationId>& stations) {
  const Slot present = site::slot_for_commands(site, wall_clock());
  for (const StationId id : stations) {
    if (site.models.station_from(id, present) == nullptr) throw Error("the model has no station {}", id);
  }
  std::set<fs::path> secrets;
  for (const site::ModelVersion& version : site.models.from(present)) {
    for (const grid::Station& station : version.model->stations) {
      if (!stations.empty() && std::ranges::count(stations, station.id) == 0) continue;
      secrets.insert(site.credential_of(fmt::format("station-{}", station.id)).holder_file);
      if (station.is_signed()) secrets.insert(site::station_secret_file(site.folder, station.id));
    }
  }
  return secrets;
}

// An agents' bundle knows each of its stations by the serial number of some certificate that was issued to
// it. A member that the model lacks for now stays on the list, and has no secrets there.
constexpr const char* members_name = "credentials/members.csv";

// Takes the certificates that it has now for its list.
void list_members(const fs::path& bundle) {
  std::string text = "station,serial\n";
  for (const fs::path& file : entries_of(bundle / site::credentials_name)) {
    if (file.extension() != ".pem") continue;
    const Identity holder = load_holder(file).facts().identity;
    if (holder.role == Role::station) text += fmt::format("{},{}\n", holder.name, holder.serial);
  }
  site::replace_file(bundle / members_name, text);
}

fs::path bundle_agents(const site::Site& site, const fs::path& name, const std::vector<StationId>& stations) {
  const auto lock = lock_bundles(site);
  if (stations.empty()) return bundle_credentials(site, "agents" / name, {});
  fs::path bundle = bundle_credentials(site, "agents" / name, secrets_of(site, stations));
  const fs::path draft = bundle.string() + ".draft";
  fs::remove_all(draft);
  write_agents_site(site, stations, draft);
  fs::create_directories(bundle / site::changes_name);
  for (const fs::path& folder : {fs::path(), fs::path(site::changes_name)}) {
    for (const fs::path& file : entries_of(draft / folder)) {
      if (!fs::is_directory(file)) update_file(file, bundle / folder / file.filename());
    }
    // Bundles of release 0.1 held the whole model.
    for (const fs::path& file : entries_of(bundle / folder)) {
      if (!fs::is_directory(file) && !fs::exists(draft / folder / file.filename())) fs::remove(file);
    }
  }
  fs::remove_all(draft);
  return bundle;
}

void refresh_agents(const site::Site& site) {
  const std::vector<fs::path> bundles = entries_of(site.folder / "bundles" / "agents");
  if (bundles.empty()) return;
  const Slot present = site::slot_for_commands(site, wall_clock());
  const std::set<std::string> current = serials_of_current_stations(site);
  for (const fs::path& bundle : bundles) {
    if (!fs::exists(bundle / site::authority_name)) continue;      // Another command's draft.
    if (!fs::exists(bundle / members_name)) list_members(bundle);  // It is from before release 0.4.
    std::vector<StationId> stations;
    for (tables::CsvReader members(bundle / members_name, {"station", "serial"}); members.next();) {
      if (!current.contains(std::string(members.text(members.column("serial"))))) continue;
      const auto id = static_cast<StationId>(members.integer(members.column("station"), 1, 65534));
      if (site.models.station_from(id, present) != nullptr) stations.push_back(id);
    }
    bundle_agents(site, bundle.filename(), stations);
  }
}

}  // namespace

fs::path bundle_machine(const site::Site& site, const std::string& machine) {
  std::set<fs::path> secrets;
  for (const site::NodeSpec& node : site.nodes) {
    if (node.machine != machine) continue;
    secrets.insert(site.credential_of(node.name).holder_file);
    if (const fs::path file = site::mac_secrets_file(site.folder, node.role); !file.empty())
      secrets.insert(file);
  }
  if (secrets.empty()) throw Error("no node is on a machine named {}", machine);
  site::record_retention(site);
  fs::path bundle = make_bundle(site, fs::path("machines") / machine, secrets);
  write_file(bundle / site::machine_name, machine + "\n");
  return bundle;
}

fs::path bundle_user(const site::Site& site, const std::string& user) {
  if (const auto fault = site::fault_in_name("user name", user)) throw Error("{}", *fault);
  fs::path bundle = make_bundle(site, fs::path("users") / user, {site.credential_of(user).holder_file});
  write_file(bundle / site::default_user_name, user + "\n");
  return bundle;
}

bool has_user_bundle(const site::Site& site, const std::string& user) {
  return !site::read_marker(site.folder / "bundles" / "users" / user / site::default_user_name).empty();
}

fs::path bundle_stations(const site::Site& site, const std::vector<StationId>& stations) {
  if (stations.empty()) return make_bundle(site, "stations", secrets_of(site, stations));
  fs::path bundle = bundle_agents(site, fmt::format("station-{}", stations.front()), stations);
  list_members(bundle);
  return bundle;
}

void refresh_bundles(const site::Site& site) {
  if (!fs::exists(site.folder / site::authority_key_name)) return;
  if (const site::Fault fault = site.history ? fault_in_secrets(site) : site::Fault{})
    return fmt::print(stderr, "Note: the bundles are out of date, so copy none: {}.\n", *fault);
  // The other roles' secrets follow from the estimators', which may have been copied back.
  if (const auto secrets = site::estimators_secret(site)) {
    site::SecretFiles files = site::format_mac_secrets(site.folder, *secrets);
    files.erase(site::mac_secrets_file(site.folder, Role::estimator));
    std::erase_if(files, [](const auto& file) {
      return !fs::exists(file.first) || read_file(file.first) == file.second;
    });
    site::write_secrets(files);
  }
  if (!site.trial) {
    std::set<std::string> machines;
    for (const site::NodeSpec& node : site.nodes) machines.insert(node.machine);
    for (const std::string& machine : machines) bundle_machine(site, machine);
    bundle_stations(site, {});
  }
  for (const fs::path& bundle : entries_of(site.folder / "bundles" / "users")) {
    if (is_users_bundle(site, bundle)) bundle_user(site, bundle.filename());
  }
  refresh_agents(site);
}

}  // namespace meridian::operations
