#include "operations/restoration.hpp"

#include <fmt/ranges.h>

#include "backup/restore.hpp"
#include "node/status_links.hpp"
#include "operations/access/access.hpp"
#include "operations/access/bundles.hpp"
#include "site/folder.hpp"
#include "site/gateway_list.hpp"
#include "site/history/history.hpp"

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
  }
  StagedFolder(const StagedFolder&) = delete;
  StagedFolder& operator=(const StagedFolder&) = delete;
  ~StagedFolder() {
    std::error_code left_for_the_next_run;
    fs::remove_all(path_, left_for_the_next_run);
  }

  [[nodiscard]] const fs::path& path() const { return path_; }

  void put_in_place() const {
    open_disk(path_)->sync_all();
    fs::rename(path_, place_);
    open_disk(place_.parent_path())->sync_names();
  }

 private:
  fs::path place_;
  fs::path path_;
};

// Of every machine, if none is named.
std::vector<std::string> restore_nodes(const backup::BackupFolder& backup, const site::Site& site,
                                       const std::string& machine, const RestoreOptions& options) {
  std::map<std::string, StagedFolder> staged;
  std::map<NodeId, fs::path> folders;
  for (const site::NodeSpec& node : site.nodes) {
    if ((machine.empty() || node.machine == machine) &&
        (node.role == Role::store || node.role == Role::estimator))
      folders[node.id] = staged.try_emplace(node.name, site.data_folder(node)).first->second.path();
  }
  backup::restore_data(backup, site, folders, archive::window_of(site.slot_at(options.from)),
                       options.on_damage);
  std::vector<std::string> names;
  for (const auto& [name, folder] : staged) {
    folder.put_in_place();
    names.push_back(name);
  }
  return names;
}

// While addresses stay the same, no node can run twice. At new ones the restored nodes would be a second
// site, with other estimates for the same timestamps, or would reach the first and have its nodes shut out.
void require_stopped(const site::Site& site) {
  const std::vector<nlohmann::json> answers =
      node::query_status(site, site.nodes, std::make_shared<net::Tls>(site::user_credential(site)));
  std::set<std::string> running;
  for (std::size_t i = 0; i < answers.size(); ++i) {
    if (!answers[i].contains("error")) running.insert(site.nodes[i].machine);
  }
  if (!running.empty())
    throw Error(
        "the site is still running on {}: stop it there first, as two copies of a site must never run at "
        "once",
        fmt::join(running, ", "));
}

// No cluster runs that could take this change, so it goes to the nodes in their bundles.
site::SitePtr record_change(const site::SitePtr& site, const changes::Draft& draft) {
  const trust::Holder holder = load_holder(site::user_credential(*site).holder_file);
  const Identity user = holder.facts().identity;
  const site::ChangePtr change = site::make_change(
      {site->history->next_sequence(), wall_clock(), user, user.name, user.role, "restored from a backup"},
      site::with_removals_noted(*site, draft.actions), &holder);
  site::SitePtr changed = site::admit_change(site, change, wall_clock());
  site::write_change(*open_disk(site->folder / site::changes_name), *change);
  site::write_secrets(draft.secrets);
  return changed;
}

void move_machines(const site::SitePtr& site, const std::map<std::string, std::string>& hosts) {
  require_stopped(*site);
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
      removal.actions.emplace_back(
          site::RemoveHolder{node.name});  // It may have been renewed since the backup.
      draft.actions.emplace_back(site::PutNode{node});
      applicants.push_back(applicant_for(node));
    }
  }
  const site::SitePtr without_them = record_change(site, removal);
  issue_into(draft, *without_them, applicants);
  record_change(without_them, draft);
}

}  // namespace

site::SitePtr restore_site(const backup::BackupFolder& backup, const fs::path& folder,
                           const RestoreOptions& options) {
  const StagedFolder staged(folder);
  backup::restore_site_files(backup, staged.path(), backup::Secrets::included, options.on_damage);
  if (!options.hosts.empty()) move_machines(site::load_site(staged.path()), options.hosts);
  const site::SitePtr site = site::load_site(staged.path());
  if (!options.hosts.empty())
    write_file(site->folder / site::gateways_name, site::format_gateway_list(*site));
  refresh_bundles(*site);
  if (site->trial) restore_nodes(backup, *site, "", options);
  staged.put_in_place();
  return site;
}

std::vector<std::string> restore_machine(const backup::BackupFolder& backup, const std::string& machine,
                                         const fs::path& data_root, const RestoreOptions& options) {
  const StagedFolder scratch(data_root / "roster");
  backup::restore_site_files(backup, scratch.path(), backup::Secrets::left_out, options.on_damage);
  site::Site site = *site::load_site(scratch.path());
  site.data_root = fs::absolute(data_root);
  if (std::ranges::count(site.nodes, machine, &site::NodeSpec::machine) == 0)
    throw Error("no node is on a machine named {}", machine);
  return restore_nodes(backup, site, machine, options);
}

}  // namespace meridian::operations
