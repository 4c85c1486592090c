#pragma once

#include <map>

#include "site/site.hpp"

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
  };

  Duration taken{};
  std::map<std::string, Process> nodes;     // By name; only those that answer.
  std::map<std::string, double> own_cpu_s;  // By the threads' name.
  double machine_cpu_s = 0;                 // Of everything that runs here.
};

Usage take_usage(const site::Site& site);

// Prints a table by role, and returns the summary's lines on cores and memory. A node that is missing from
// either, or was started again in between, is left out.
std::string print_usage(const Usage& before, const Usage& after);

}  // namespace meridian::bench
