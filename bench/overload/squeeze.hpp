#pragma once

#include <sched.h>

#include "age/usage.hpp"

namespace meridian::bench {

// While it lasts, a trial's nodes have only a few of this process's cores, and this process has the others.
class Squeeze {
 public:
  Squeeze(const Usage& nodes, int cores);  // Throws Error if that leaves this process none.
  Squeeze(const Squeeze&) = delete;
  Squeeze& operator=(const Squeeze&) = delete;
  ~Squeeze();

  // Call it often: a thread sets its own affinity again whenever its priority changes.
  void renew();

 private:
  void confine(pid_t process, const cpu_set_t& cores);

  std::vector<pid_t> nodes_;
  cpu_set_t for_nodes_{}, for_us_{};
  std::map<std::filesystem::path, cpu_set_t> own_choices_;  // By each thread's folder in /proc.
};

}  // namespace meridian::bench
