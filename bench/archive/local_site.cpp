#include "archive/local_site.hpp"

#include <unistd.h>

#include "base/disk.hpp"

namespace meridian::bench {

namespace fs = std::filesystem;

LocalSite::LocalSite(std::vector<std::string> init_arguments)
    : folder_(fs::temp_directory_path() / fmt::format("meridian-archive-bench-{}", getpid())),
      children_(fs::read_symlink("/proc/self/exe").replace_filename("meridian")) {
  fs::create_directories(folder_);
  start("init", std::move(init_arguments));
  while (!children_.empty()) {
    for (const auto& exit : children_.wait(1s)) {
      if (!exit.clean) throw Error("meridian init {}: {}", exit.how, read_file(folder_ / "log"));
    }
  }
  site = site::load_site(folder_ / "site");
}

LocalSite::~LocalSite() {
  children_.stop_all();
  std::error_code ignored;
  fs::remove_all(folder_, ignored);
}

void LocalSite::start(const std::string& command, std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), {command, folder_ / "site"});
  children_.start(fmt::format("{} {}", command, ++started_), arguments, folder_ / "log");
}

void LocalSite::wait(Duration span) {
  for (const Instant end = wall_clock() + span; wall_clock() < end;) {
    children_.wait(std::max<Duration>(end - wall_clock(), 1ms));
    if (children_.told_to_stop()) throw Error("interrupted");
  }
}

archive::ArchiveReader LocalSite::reader(int threads) const {
  return {site, archive::dial_with(site, site::user_credential(*site)), threads};
}

std::vector<site::NodeSpec> LocalSite::stores() const {
  std::vector<site::NodeSpec> specs;
  for (const NodeId id : site->nodes_with(Role::store)) specs.push_back(*site->find_node(id));
  return specs;
}

}  // namespace meridian::bench
