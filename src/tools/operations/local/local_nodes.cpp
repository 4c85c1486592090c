#include "operations/local/local_nodes.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <utility>

#include "base/error.hpp"
#include "base/log.hpp"
#include "site/folder.hpp"
#include "site/history/change_file.hpp"

namespace meridian::operations {
namespace {

namespace fs = std::filesystem;

constexpr Duration pause_before_restart = 1s;
// The nodes die with this process, so a new program must first show that it can run them.
constexpr Duration trial_of_new_program = 3s;

fs::file_time_type last_change(const site::Site& site) {
  std::error_code none_yet;
  return fs::last_write_time(site.folder / site::changes_name, none_yet);
}

}  // namespace

LocalNodes::LocalNodes(site::SitePtr site, UpOptions options, Children& children)
    : site_(std::move(site)),
      options_(std::move(options)),
      children_(children),
      changes_seen_(last_change(*site_)) {
  if (options_.machine.empty()) options_.machine = site::read_marker(site_->folder / site::machine_name);
  if (options_.machine.empty() && !site_->trial) {
    throw Error(
        "this site spans several machines: run a machine's bundle, or say which this is with --machine");
  }
  if (options_.machine.empty()) {
    // A folder, since NFS locks a file exclusively only if it is open to write.
    lock_ = open((site_->folder / site::credentials_name).c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    if (flock(lock_, LOCK_EX | LOCK_NB) != 0) throw Error("{} is already up", site_->folder.string());
  }
  if (options_.log_to_files) fs::create_directories(site_->folder / "logs");
  start_new_nodes();
  if (started_on_port_.empty()) throw Error("no node is on a machine named {}", options_.machine);
  log::info("started {} nodes", started_on_port_.size());
}

LocalNodes::~LocalNodes() { close(lock_); }

void LocalNodes::start_new_nodes() {
  for (const site::NodeSpec& node : site_->nodes) {
    if (!options_.machine.empty() && node.machine != options_.machine) continue;
    const std::uint16_t before = std::exchange(started_on_port_[node.name], node.link_port);
    const bool handed_over = before == 0 && children_.runs(node.name);
    if (before != node.link_port && !handed_over) start(node.name);
  }
}

void LocalNodes::start(const std::string& name) {
  const site::NodeSpec* node = site_->find_node(name);
  Children::Defaults defaults;
  // An estimator goes through tens of megabytes for each timestamp, so its heap is put on huge pages. Only
  // the environment can tell the C library that. See journal/the-estimators-work.md.
  if (node != nullptr && node->role == Role::estimator) defaults["GLIBC_TUNABLES"] = "glibc.malloc.hugetlb=1";
  children_.start(name, {"node", site_->folder, name},
                  options_.log_to_files ? site_->folder / "logs" / (name + ".log") : fs::path{}, defaults);
}

void LocalNodes::follow_upgrade() {
  const auto now = std::chrono::steady_clock::now();
  const auto never = std::chrono::steady_clock::time_point::max();
  const bool proving =
      restart_at_.empty() && !children_.told_to_stop() && children_.all_run_a_newer_program();
  follow_at_ = proving ? std::min(follow_at_, now + trial_of_new_program) : never;
  if (now < follow_at_) return;
  follow_at_ = never;
  try {
    site::load_site_despite_damage(site_->folder);  // As the new program will.
    log::info("every node runs a new program, and so will this process");
    children_.hand_over();
  } catch (const Error& error) {
    log::warn("{}", error.what());
  }
}

void LocalNodes::tend(const std::vector<Children::Exit>& exits) {
  if (children_.told_to_stop()) return;
  const auto now = std::chrono::steady_clock::now();
  for (const Children::Exit& exit : exits) {
    if (!started_on_port_.contains(exit.name)) continue;
    if (exit.clean) {
      log::info("{} has stopped", exit.name);
    } else if (options_.restart) {
      log::warn("{} {}; starting it again", exit.name, exit.how);
      restart_at_[exit.name] = now + pause_before_restart;
    } else {
      log::warn("{0} {1}; `meridian node {2} {0}` starts it again", exit.name, exit.how,
                site_->folder.string());
    }
  }
  std::erase_if(restart_at_, [&](const auto& entry) {
    if (entry.second > now) return false;
    if (site_->find_node(entry.first) != nullptr) start(entry.first);
    return true;
  });
  if (const auto changed = last_change(*site_); std::exchange(changes_seen_, changed) != changed) {
    try {
      site_ = site::load_site_despite_damage(site_->folder);
      start_new_nodes();
    } catch (const Error& error) {
      log::warn("{}", error.what());  // A slip in the folder must not take the running nodes down.
    }
  }
}

}  // namespace meridian::operations
