#pragma once

#include "node/node.hpp"
#include "simulation/simulation.hpp"

namespace meridian::simulation {

// The product's own concentrator, with its real credential, behind a Host that tampers with what it sends
// for as long as one of the world's events owns it. `current_world` is asked at every message.
std::unique_ptr<node::Node> make_owned_concentrator(node::Host& host, site::SitePtr site,
                                                    std::function<WorldPtr()> current_world);

// Runs one as this process, until SIGINT or SIGTERM. On a trial site it first ends the honest process.
// Throws Error.
void run_owned_concentrator(const site::SitePtr& site, const std::string& name, const WorldChoice& choice);

}  // namespace meridian::simulation
