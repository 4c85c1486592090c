#include "operations/upgrade/succession.hpp"

#include <unistd.h>

#include <cstring>

#include "base/disk.hpp"
#include "base/log.hpp"
#include "changes/keeper.hpp"
#include "operations/local/children.hpp"
#include "site/history/history.hpp"

namespace meridian::operations {
namespace {

// Set for the process that has taken over, as the upgrade is recorded only once all have.
constexpr const char* succeeded_variable = "MERIDIAN_SUCCEEDED";

[[noreturn]] void become(std::vector<std::string> words) {
  const std::string program = std::filesystem::read_symlink("/proc/self/exe");
  words.insert(words.begin(), program);
  std::vector<char*> pointers(words.size() + 1, nullptr);
  std::ranges::transform(words, pointers.begin(), [](std::string& word) { return word.data(); });
  execv(program.c_str(), pointers.data());
  throw Error("could not run {}: {}", program, std::strerror(errno));
}

// A machine's bundle may be older than what its node has heard.
site::Release recorded_release(const site::Site& site, const site::NodeSpec& node) {
  site::Release release = site.release;
  for (const site::ChangePtr& change : site::read_changes(site.data_folder(node))) {
    for (const site::FinishUpgrade& upgrade : change->all<site::FinishUpgrade>())
      release = std::max(release, site::release_of(upgrade.version));
  }
  return release;
}

}  // namespace

void defer_to_earlier_program(const site::Site& site, const std::string& name) {
  const site::NodeSpec* node = site.find_node(name);
  if (node == nullptr || (node->role != Role::store && node->role != Role::estimator)) return;
  if (std::getenv(succeeded_variable) != nullptr || !changes::hooks_of_this_process().has_older_supervisor())
    return;
  if (recorded_release(site, *node) == site::Release::v0_5) become({"up", site.folder, "--succeed", name});
}

int succeed_earlier_program(const std::filesystem::path& folder, const std::string& name) {
  log::info("{} goes on with the earlier program until `meridian upgrade`", name);
  {
    // The package has replaced its file, but the kernel keeps it for as long as the parent runs it.
    Children children(fmt::format("/proc/{}/exe", getppid()));
    children.start(name, {"node", folder, name});
    std::vector<Children::Exit> exits;
    while (exits.empty() && !children.told_to_stop()) exits = children.wait(1s);
    if (children.told_to_stop()) return 0;
    if (!exits.front().clean) return 1;
  }
  sigset_t none;
  sigemptyset(&none);
  pthread_sigmask(SIG_SETMASK, &none, nullptr);
  setenv(succeeded_variable, "1", 1);
  become({"node", folder, name});
}

}  // namespace meridian::operations
