#include "overload/squeeze.hpp"

#include <unistd.h>

namespace meridian::bench {

Squeeze::Squeeze(const Usage& nodes, int cores) {
  for (const auto& [name, node] : nodes.nodes) nodes_.push_back(node.pid);
  sched_getaffinity(0, sizeof for_us_, &for_us_);
  if (CPU_COUNT(&for_us_) <= cores) throw Error("the stations need a core beside the nodes' {}", cores);
  for (int core = CPU_SETSIZE - 1; CPU_COUNT(&for_nodes_) < cores; --core) {
    if (CPU_ISSET(core, &for_us_)) CPU_SET(core, &for_nodes_);
    CPU_CLR(core, &for_us_);
  }
  renew();
}

Squeeze::~Squeeze() {
  std::error_code gone;
  for (const auto& [thread, cores] : own_choices_) {
    if (exists(thread, gone)) sched_setaffinity(std::stoi(thread.filename()), sizeof cores, &cores);
  }
}

void Squeeze::renew() {
  confine(getpid(), for_us_);
  for (const pid_t node : nodes_) confine(node, for_nodes_);
}

void Squeeze::confine(pid_t process, const cpu_set_t& cores) {
  std::error_code gone;
  for (const auto& entry : std::filesystem::directory_iterator(fmt::format("/proc/{}/task", process), gone)) {
    const pid_t thread = std::stoi(entry.path().filename());
    cpu_set_t present{};
    if (sched_getaffinity(thread, sizeof present, &present) != 0 || CPU_EQUAL(&present, &cores)) continue;
    own_choices_[entry.path()] = present;
    sched_setaffinity(thread, sizeof cores, &cores);
  }
}

}  // namespace meridian::bench
