#pragma once

#include <ctime>

#include "net/loop.hpp"

namespace meridian::devices {

// While it lives, the kernel kills the process if the loop stands still for `limit`. That works on a process
// that is deadlocked, stopped or in a frozen control group, where no thread or child of its own could act.
class Watchdog {
 public:
  // If the loop's thread can still be interrupted, `last_words` runs first, as a signal's handler. It is made
  // on that thread. Throws Error.
  Watchdog(net::Loop& loop, Duration limit, std::function<void()> last_words = [] {});
  Watchdog(const Watchdog&) = delete;
  Watchdog& operator=(const Watchdog&) = delete;
  ~Watchdog();

 private:
  void add_timer(int signal, Duration delay);
  void postpone();

  Duration limit_;
  std::function<void()> last_words_;
  std::vector<std::pair<timer_t, Duration>> kernel_timers_;  // Each with its delay.
  net::Timer loop_timer_;
};

}  // namespace meridian::devices
