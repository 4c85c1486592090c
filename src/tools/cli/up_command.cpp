#include "base/log.hpp"
#include "cli/command.hpp"
#include "operations/local/local_nodes.hpp"
#include "operations/upgrade/succession.hpp"
#include "site/folder.hpp"
#include "site/history/change_file.hpp"

namespace meridian::cli::up_command {
namespace {

struct Options {
  std::filesystem::path folder;
  std::filesystem::path data_root;
  std::string succeeded;
  operations::UpOptions up;
};

int run(const Options& options) {
  if (!options.succeeded.empty())
    return operations::succeed_earlier_program(options.folder, options.succeeded);
  if (!options.data_root.empty()) setenv(site::data_folder_variable, options.data_root.c_str(), 1);
  site::SitePtr site = site::open_site_despite_damage(options.folder);
  operations::Children children;
  operations::LocalNodes nodes(std::move(site), options.up, children);
  while (!children.told_to_stop()) {
    if (children.empty() && !options.up.restart) {
      log::warn("no node is left");
      return 1;
    }
    nodes.tend(children.wait(250ms));
    nodes.follow_upgrade();
  }
  return 0;
}

const Command up("up", "Run this machine's nodes, each in its own process",
                 [](CLI::App& app) -> Command::Run {
                   const auto options = std::make_shared<Options>();
                   app.add_option("SITE", options->folder, "A site, or a machine's bundle")->required();
                   app.add_option("--machine", options->up.machine, "Which machine this is; a bundle knows");
                   app.add_option("--data", options->data_root, "Where the nodes' data folders are");
                   app.add_flag("--restart", options->up.restart,
                                "Start a node again a second after it fails");
                   app.add_flag("--log-files", options->up.log_to_files,
                                "Log to SITE/logs/NODE.log, not to standard error");
                   app.add_option("--succeed", options->succeeded)->group("");  // Only nodes give it.
                   return [options] { return run(*options); };
                 });

}  // namespace
}  // namespace meridian::cli::up_command
