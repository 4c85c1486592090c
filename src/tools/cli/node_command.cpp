#include <unistd.h>

#include <csignal>

#include "base/log.hpp"
#include "changes/keeper.hpp"
#include "cli/command.hpp"
#include "concentrator/concentrator.hpp"
#include "devices/kept_sockets.hpp"
#include "gateway/gateway.hpp"
#include "logbook/access_writer.hpp"
#include "node/process.hpp"
#include "operations/upgrade/succession.hpp"
#include "replica/replica.hpp"
#include "store/store.hpp"
#include "web/frontend.hpp"

namespace meridian::cli::node_command {
namespace {

std::unique_ptr<node::Node> make_role(node::Host& host, site::SitePtr site,
                                      const std::shared_ptr<net::LocalDoor>& door,
                                      devices::KeptSockets& sockets) {
  switch (site->find_node(host.self())->role) {
    case Role::concentrator:
      return concentrator::make_node_with_sockets(host, std::move(site), &sockets);
    case Role::store:
      return store::make_node(host, std::move(site));
    case Role::estimator:
      return estimator::make_node(host, std::move(site));
    default:
      return gateway::make_node_with_door(host, std::move(site), door);
  }
}

const Command command("node", "Run one node", [](CLI::App& app) -> Command::Run {
  const auto folder = std::make_shared<std::string>();
  const auto name = std::make_shared<std::string>();
  app.add_option("site", *folder, "The site's folder")->required();
  app.add_option("name", *name, "The node's name, such as store-1")->required();
  return [folder, name] {
    devices::KeptSockets sockets;
    sockets.take_from_environment();
    const site::SitePtr site = site::open_site_for_node(*folder, *name);
    operations::defer_to_earlier_program(*site, *name);
    const auto door = std::make_shared<net::LocalDoor>();
    changes::ProcessHooks hooks = changes::hooks_of_this_process();
    node::Program program{[&](node::Host& host, site::SitePtr current) {
      return logbook::with_access_writer(host, changes::make_node(
                                                   host, std::move(current),
                                                   [&](node::Host& inner, site::SitePtr its) {
                                                     return make_role(inner, std::move(its), door, sockets);
                                                   },
                                                   hooks));
    }};
    const site::NodeSpec* node = site->find_node(*name);
    if (node != nullptr && node->role == Role::gateway) {
      program.make_frontend = [&](net::Loop& loop, site::SitePtr its, const site::NodeSpec& self,
                                  net::TlsPtr tls) {
        return web::make_frontend(loop, std::move(its), self, std::move(tls), door);
      };
    }
    // A restart is an orderly stop, so that no history is left unknown, and no device's frame is lost.
    const auto run_afresh = [&sockets, path = std::filesystem::read_symlink("/proc/self/exe")] {
      changes::run_afresh(path, sockets.put_into_environment());
      sockets.take_from_environment();
    };
    std::atomic<bool>& restarts = sockets.are_wanted;
    hooks.restart = [&] {
      if (!restarts.exchange(true)) kill(getpid(), SIGTERM);
    };
    // To its files this is a kill, which they bear at any time.
    program.on_stalled_stop = [&] {
      if (!restarts && node->role != Role::concentrator) return;
      log::warn("its disk doesn't answer, so it ends without saving what it knows");
      if (restarts) run_afresh();
      _exit(1);
    };
    node::run_node(site, *name, program);
    while (restarts.exchange(false)) {
      run_afresh();
      node::run_node(site::open_site_for_node(*folder, *name), *name, program);  // That has failed.
    }
    return 0;
  };
});

}  // namespace
}  // namespace meridian::cli::node_command
