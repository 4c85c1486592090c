#pragma once

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "node/process.hpp"

namespace meridian::bench {

// A process for each node of this role on `machine`, or with none on any. They are forked, so that all share
// what has been prepared. Returns when any of them ends.
inline void run_stand_ins(const site::SitePtr& site, Role role, const std::string& machine,
                          const node::Program& program) {
  for (const site::NodeSpec& node : site->nodes) {
    if (node.role != role || (!machine.empty() && node.machine != machine) || fork() != 0) continue;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    return node::run_node(site, node.name, program);
  }
  wait(nullptr);
}

}  // namespace meridian::bench
