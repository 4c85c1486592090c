#pragma once

#include <map>

#include "node/status_links.hpp"

namespace meridian::bench {

// What the nodes, and this process's own threads, have used so far.
struct Usage {
  struct Process {
    std::string role;
    int pid = 0;
    double cpu_s = 0;  // This and the next are known only on this machine.
    double memory_mb = 0;
    double received_mb = 0;
    double sent_mb = 0;
    double sends = 0;  // Datagrams, and writes to streams.
  };

  Duration taken{};
  std::map<std::string, Process> nodes;     // By name; only those that answer.
  std::map<std::string, double> own_cpu_s;  // By the threads' name.
  double machine_cpu_s = 0;                 // Of everything that runs here.
  double own_sends = 0;                     // Nearly all are the stations'.
};

Usage take_usage(const site::Site& site, node::StatusLinks& links);

double node_cores(const Usage& before, const Usage& after);
std::map<std::string, double> sends_per_second(const Usage& before, const Usage& after);  // By role.

// Prints a table by role, and returns the summary's lines on cores and memory. A node that is missing from
// either, or was started again in between, is left out.
std::string print_usage(const Usage& before, const Usage& after);

}  // namespace meridian::bench
