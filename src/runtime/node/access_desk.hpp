#pragma once

#include "net/loop.hpp"
#include "node/access.hpp"
#include "node/thread_worker.hpp"

namespace meridian::node {

// Tallies a process's accesses on a thread of its own, so that a flood costs the node's thread nothing, and
// copies the lines to syslog.
class AccessDesk {
 public:
  using TakeLines = std::function<void(std::vector<AccessLine>)>;

  // `take_lines` is called on the desk's thread.
  AccessDesk(std::string node_name, TakeLines take_lines);
  ~AccessDesk() { thread_.join(); }

  // Any thread may call these.
  void note(Access access);
  void set_machine_lead(Duration lead) { machine_lead_ = lead; }  // Over the cluster's time.

 private:
  [[nodiscard]] Instant now() const { return wall_clock() - machine_lead_.load(); }
  void pass_on();
  void copy_to_syslog(const AccessLine& line);

  std::string node_name_;
  TakeLines take_lines_;
  std::atomic<Duration> machine_lead_{};
  AccessTally tally_;
  std::size_t uncopied_ = 0;
  net::LoopThread thread_{"access"};
  net::Timer timer_{thread_.loop(), [this] { pass_on(); }};
  ThreadWorker syslog_{thread_.loop(), wall_clock, "syslog", 1, Precedence::ordinary};
};

}  // namespace meridian::node
