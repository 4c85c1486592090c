#pragma once

#include "node/node.hpp"

namespace meridian::changes {

using RoleMaker = std::function<std::unique_ptr<node::Node>(node::Host&, site::SitePtr)>;

// What only a real process can do or know. Each may be left out.
struct ProcessHooks {
  std::function<void()> restart;
  std::function<void()> retire;                // The node has been removed, or replaced by another.
  std::function<Duration()> steady_clock;      // Times the disk for `meridian doctor`.
  std::function<bool()> has_older_supervisor;  // The `meridian up` that started it is another program.
  std::string machine_id;                      // Alike for two processes only if they share a kernel.
};

ProcessHooks hooks_of_this_process();

// Runs this command line again. The process keeps its id and its children, and going by the path picks up a
// program that has been upgraded since. It returns only if that failed. Only the standard descriptors and
// those in `kept` stay open.
void run_afresh(const std::filesystem::path& program, std::span<const int> kept = {});

// A role's Node, wrapped in the keeping of site changes. The wrapper saves changes in files named change-*
// on the host's disk, passes them on, takes new ones from users, and calls Host::adopt_site and the role's
// on_site. The role is made in on_start; an estimator, once it has compared changes with enough other nodes
// to know the current model. It gets a store its leave to delete. A site made in memory takes unsigned
// changes.
std::unique_ptr<node::Node> make_node(node::Host& host, site::SitePtr site, RoleMaker make_role,
                                      ProcessHooks hooks = {});

}  // namespace meridian::changes
