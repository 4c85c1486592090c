#include "operations/restoration.hpp"

#include <fmt/ranges.h>

#include "backup/restore.hpp"
#include "base/version.hpp"
#include "operations/access/access.hpp"
#include "operations/access/any_copy.hpp"
#include "operations/access/authority.hpp"
#include "operations/access/bundles.hpp"
#include "operations/access/lost_secrets.hpp"
#include "operations/access/station_keys.hpp"
#include "operations/site_files.hpp"
#include "site/folder.hpp"
#include "site/gateway_list.hpp"
#include "site/history/change_file.hpp"
#include "site/history/epoch.hpp"
#include "site/history/history.hpp"
#include "site/retention.hpp"

namespace meridian::operations {
namespace {

namespace fs = std::filesystem;

// A folder that is filled beside its place, and removed unless it gets there.
class StagedFolder {
 public:
  explicit StagedFolder(const fs::path& place)
      : place_((fs::weakly_canonical(fs::absolute(place)) / "").parent_path()),
        path_(place_.string() + ".restoring") {
    if (fs::exists(place_) && !(fs::is_directory(place_) && fs::is_empty(place_)))
      throw Error("{} is not empty, and a restore replaces nothing: move it away first", place_.string());
    fs::remove_all(path_);
    fs::create_directories(path_);
    file_system_.emplace(path_);
  }
  StagedFolder(const StagedFolder&) = delete;
  StagedFolder& operator=(const StagedFolder&) = delete;
  ~StagedFolder() {
    std::error_code left_for_the_next_run;
    fs::remove_all(path_, left_for_the_next_run);
  }

  [[nodiscard]] const fs::path& path() const { return path_; }

  void put_in_place() const {
    file_system_->sync();
    fs::rename(path_, place_);
    open_disk(place_.parent_path())->sync_names();
  }

 private:
  fs::path place_;
  fs::path path_;
  std::optional<FileSystemSync> file_system_;
};

// What a restore leaves in a node's folder, to know it again. A node adds files as soon as it starts.
constexpr const char* stamp_name = ".restored";
std::string stamp_for(const fs::path& folder, const backup::Manifest& manifest,
                      const RestoreOptions& options) {
  std::vector<std::string> names = open_disk(folder)->list();
  std::erase(names, stamp_name);
  return to_hex(sha256(as_bytes(fmt::format("{} {} {} {}", to_hex(manifest.site), format_time(manifest.taken),
                                            options.from == Instant{}, fmt::join(names, "/")))));
}

// Of every machine, if none is named.
std::vector<std::string> restore_nodes(const backup::BackupFolder& backup, const site::Site& site,
                                       const std::string& machine, const RestoreOptions& options) {
  std::map<std::string, StagedFolder> staged;
  std::map<NodeId, fs::path> folders;
  std::vector<std::string> names;
  for (const site::NodeSpec& node : site.nodes) {
    if ((!machine.empty() && node.machine != machine) ||
        (node.role != Role::store && node.role != Role::estimator))
      continue;
    names.push_back(node.name);
    const fs::path place = site.data_folder(node);
    const std::string stamp = site::read_marker(place / stamp_name);
    if (stamp.empty() || stamp != stamp_for(place, backup.manifest(), options))
      folders[node.id] = staged.try_emplace(node.name, place).first->second.path();
  }
  // Its options may differ, or the backup may have been mended since, so a finished restore mustn't pass for
  // a new one.
  if (staged.empty() && !names.empty())
    throw Error(
        "{} has been restored already, and a restore replaces nothing: to do it anew, move its data away "
        "first",
        machine);
  backup::restore_data(backup, site, folders, archive::window_of(site.slot_at(options.from)),
                       options.on_damage);
  for (const auto& [name, folder] : staged) {
    write_file(folder.path() / stamp_name, stamp_for(folder.path(), backup.manifest(), options));
    folder.put_in_place();
  }
  std::ranges::sort(names);
  return names;
}

// While addresses stay the same, no node can run twice. At new ones the restored nodes would be a second
// site, with other estimates for the same timestamps, or would reach the first and have its nodes shut out.
bool is_still_running(const site::Site& site, const RestoreOptions& options) {
  const std::vector<nlohmann::json> answers = query_any_copy(site, site.nodes);
  std::set<std::string> running;
  bool is_in_touch = false;
  for (std::size_t i = 0; i < answers.size(); ++i) {
    if (answers[i].contains("error")) continue;
    running.insert(site.nodes[i].machine);
    is_in_touch |=
        site.nodes[i].role != Role::concentrator && answers[i].value("/site/current"_json_pointer, false);
  }
  if (!running.empty() && !options.hosts.empty())
    throw Error(
        "the site is still running on {}: stop it there first, as two copies of a site must never run at "
        "once",
        fmt::join(running, ", "));
  return is_in_touch;
}

// The backup may have been taken under another credential, as the folder's own user was removed or has none.
trust::Holder signer_of_restore(const site::Site& site) {
  try {
    trust::Holder own = load_holder(site::user_credential(site).holder_file);
    const Identity user = own.facts().identity;
    if (user.role == Role::administrator && !site.revoked_serials.contains(user.serial)) return own;
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the authority's key serves as well.
  }
  return {issue_credentials(site, {{Role::administrator, "restore", ""}}).front().pem, ""};
}

// No cluster runs that could take this change, so it goes to the nodes in their bundles.
site::SitePtr record_change(const site::SitePtr& site, const changes::Draft& draft) {
  const trust::Holder holder = signer_of_restore(*site);
  const Identity user = holder.facts().identity;
  const site::ChangePtr change = site::make_change(
      {site->history->next_sequence(), wall_clock(), user, user.name, user.role, "restored from a backup"},
      site::with_removals_noted(*site, draft.actions), &holder);
  site::SitePtr changed = site::admit_change(site, change, wall_clock());
  site::write_change(*open_disk(site->folder / site::changes_name), *change);
  site::write_secrets(draft.secrets);
  return changed;
}

// Any node's certificate may have been revoked since the backup, and so may that of the folder's own user. So
// the nodes and whoever restores get new ones, unless the authority's key is lost.
void mark_as_restored(const site::Site& site, Instant backed_up, bool can_issue) {
  const trust::Holder signer = signer_of_restore(site);
  site::SerialsAtBackup serials;
  for (const auto& [holder, expires] : live_certificates(site)) {
    const bool stays =
        !is_user(holder.role) || (!can_issue && holder.serial == signer.facts().identity.serial);
    if (can_issue && is_node(holder.role)) {
      serials.revoked.push_back(holder);
    } else {
      (stays ? serials.in_force : serials.suspended).push_back(holder.serial);
    }
  }
  const Instant now = wall_clock();
  site::write_change(*open_disk(site.folder / site::changes_name),
                     *site::begin_epoch(site, backed_up, serials, now, signer));
  // The second line tells two restores of one backup apart.
  write_file(site.folder / site::restored_name,
             fmt::format("{}\n{}\n", format_time(backed_up), format_time(now)));
  if (!can_issue) return;
  const site::SitePtr restored = site::load_site_despite_damage(site.folder);
  const std::string name = signer.facts().identity.name;
  changes::Draft draft;
  std::vector<Applicant> applicants{{Role::administrator, name, ""}};
  for (const site::NodeSpec& node : site.nodes) {
    if (std::ranges::count(serials.revoked, node.name, &Identity::name) > 0)
      applicants.push_back(applicant_for(node));
  }
  issue_into(draft, *restored, applicants);
  record_change(restored, draft);
  site::replace_file(site.folder / site::default_user_name, name + "\n");
}

void move_machines(const site::SitePtr& site, const std::map<std::string, std::string>& hosts) {
  changes::Draft removal, draft;
  std::vector<Applicant> applicants;
  for (const auto& [machine, host] : hosts) {
    if (std::ranges::count(site->nodes, machine, &site::NodeSpec::machine) == 0)
      throw Error("no node is on a machine named {}", machine);
    if (const auto fault = site::fault_in_host(host)) throw Error("{}", *fault);
    for (site::NodeSpec node : site->nodes) {
      if (node.machine != machine) continue;
      node.host = host;
      std::ranges::move(revocations_for(*site, node.name), std::back_inserter(removal.actions));
      draft.actions.emplace_back(site::PutNode{node});
      applicants.push_back(applicant_for(node));
    }
  }
  const site::SitePtr without_them = record_change(site, removal);
  issue_into(draft, *without_them, applicants);
  record_change(without_them, draft);
}

// The backup may have outlived the retention time, which may also be the very mistake that is being undone.
void hold_the_archive(const site::SitePtr& site, const backup::Manifest& manifest, RestoredSite& restored) {
  if (!site::RetentionTimes(site->settings).deletes_any()) return;
  const Slot until = std::max(manifest.estimates_before, site->slot_at(wall_clock()));
  record_change(site, {.actions = {site::SetHold{site::Hold{"restored", 0, until}}}});
  restored.notes.emplace_back(
      "The site has a retention time, so a hold keeps all that was restored. Once that time is right, end "
      "the hold "
      "with `meridian hold SITE restored --release --all`.");
}

// Takes out of `faults` those that it mends.
void remake_mac_secrets(const site::Site& site, FileFaults& faults) {
  site::MacSecrets secrets;
  if (!faults.contains(site::mac_secrets_file("", Role::estimator))) {
    secrets = site::estimators_secret(site).value();
  } else if (std::ranges::none_of(site.station_keys, &Bytes::empty, &site::StationKey::public_key)) {
    // No frame was ever proved by the lost one.
    std::generate_n(std::back_inserter(secrets.generations), mac_generations_in_use(site),
                    trust::random_secret);
  } else {
    return;
  }
  site::write_mac_secrets(site.folder, secrets);
  for (const Role role : site::mac_roles) faults.erase(site::mac_secrets_file("", role));
}

// A holder that still has what it was given goes on using that.
void reissue_lost_secrets(const site::SitePtr& site, FileFaults faults, RestoredSite& restored) {
  remake_mac_secrets(*site, faults);
  const LostSecrets ended = find_lost_secrets(*site);
  changes::Draft draft;
  if (!faults.contains(site::authority_key_name)) {
    std::map<std::string, Applicant> applicants;
    for (const trust::CertificateFacts& facts : live_certificates(*site)) {
      const std::string holder = holder_name(facts.identity);
      const fs::path file = site->credential_of(holder).holder_file;
      const site::NodeSpec* node = site->find_node(holder);
      const bool is_new = trust::epoch_of_node(facts.identity.serial) == site->revoked_serials.epoch;
      if ((faults.contains(file.lexically_relative(site->folder)) && !is_new) ||
          std::ranges::count(ended.holders, holder) > 0)
        applicants[holder] = {facts.identity.role, facts.identity.name, node != nullptr ? node->host : ""};
    }
    const auto each = applicants | std::views::values;
    issue_into(draft, *site, {each.begin(), each.end()});
  }
  if (!faults.contains(site::mac_secrets_file("", Role::estimator))) {
    std::set<StationId> stations(ended.stations.begin(), ended.stations.end());
    for (const site::StationKey& key : site->station_keys) {
      if (faults.contains(site::station_secret_file("", key.station))) stations.insert(key.station);
    }
    for (const StationId station : stations) replace_key_into(draft, *site, station);
  }
  if (!draft.actions.empty()) {
    record_change(site, draft);
    restored.notes.push_back(
        fmt::format("The backup lacked a usable copy of {} of the site's certificates and keys, such as {}, "
                    "so they were issued anew.",
                    draft.secrets.size(), draft.secrets.begin()->first.filename().string()));
  }
}

// A bundle can be made later, so none is worth the rest of the restore.
void make_restored_bundles(const site::Site& site, const backup::OnDamage& on_damage) {
  try {
    if (!fs::exists(site.folder / site::authority_key_name))
      throw Error("{} is missing", site::authority_key_name);
    if (fault_in_authorities(site)) site::write_secrets(trusting_only_the_newest(site.folder));
    if (const site::Fault fault = fault_in_secrets(site)) throw Error("{}", *fault);
    refresh_bundles(site);
  } catch (const std::runtime_error& error) {
    on_damage(fmt::format("Not every bundle could be made: {}. Mend that, and run `meridian bundle`.",
                          error.what()));
  }
}

}  // namespace

RestoredSite restore_site(const backup::BackupFolder& backup, const fs::path& folder,
                          const RestoreOptions& options) {
  const StagedFolder staged(folder);
  backup::restore_site_files(backup, backup.manifest().site_files, staged.path(), backup::Secrets::included,
                             options.on_damage);
  const FileFaults faults = faults_in_site_files(backup);
  for (const auto& [name, fault] : faults) options.on_damage(fmt::format("In the backup, {}.", fault));
  RestoredSite restored;
  const site::SitePtr as_backed_up = site::load_site_despite_damage(staged.path());
  restored.is_trial = as_backed_up->trial;
  // Only the folder has been lost. An epoch would void the site's later changes if it ever reached the nodes.
  restored.is_still_running = !restored.is_trial && is_still_running(*as_backed_up, options);
  if (restored.is_still_running) {
    staged.put_in_place();
    return restored;
  }
  mark_as_restored(*as_backed_up, backup.manifest().taken, !faults.contains(site::authority_key_name));
  // No node of the earlier release is left.
  if (as_backed_up->release < site::Release::current)
    record_change(site::load_site_despite_damage(staged.path()), {{site::FinishUpgrade{version()}}});
  restored.notes.emplace_back(
      "The site will save frames, but make no estimates and serve only you, as anyone may have been removed "
      "since "
      "the backup. Repeat those removals and bans, and then run `meridian readmit SITE`.");
  if (faults.contains(site::authority_key_name))
    restored.notes.emplace_back(
        "Without the authority's key the nodes keep their certificates, so repeat the revocations of those "
        "too.");
  reissue_lost_secrets(site::load_site_despite_damage(staged.path()), faults, restored);
  if (!options.hosts.empty()) move_machines(site::load_site_despite_damage(staged.path()), options.hosts);
  hold_the_archive(site::load_site_despite_damage(staged.path()), backup.manifest(), restored);
  const site::SitePtr site = site::load_site_despite_damage(staged.path());
  write_file(site->folder / site::gateways_name, site::format_gateway_list(*site));
  make_restored_bundles(*site, options.on_damage);
  if (site->trial) restore_nodes(backup, *site, "", options);
  staged.put_in_place();
  return restored;
}

std::vector<std::string> restore_machine(const backup::BackupFolder& backup, const std::string& machine,
                                         const fs::path& data_root, const RestoreOptions& options) {
  const StagedFolder scratch(data_root / "roster");
  backup::restore_site_files(backup, backup.manifest().site_files, scratch.path(), backup::Secrets::left_out,
                             options.on_damage);
  site::Site site = *site::load_site_despite_damage(scratch.path());
  site.data_root = fs::absolute(data_root);
  if (std::ranges::count(site.nodes, machine, &site::NodeSpec::machine) == 0)
    throw Error("no node is on a machine named {}", machine);
  return restore_nodes(backup, site, machine, options);
}

}  // namespace meridian::operations
