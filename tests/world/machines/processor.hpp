#pragma once

#include <list>

#include "world/machines/scheduler.hpp"

namespace meridian::world {

// Cores that threads share by weight, as under a fair scheduler. No thread gets more than one.
class Processor {
 public:
  // What a node's own thread spends, about as on real processes.
  struct Costs {
    Duration wake_up = 55us;
    Duration sending = 25us;
    Duration receiving = 15us;
    Duration handshake = 4ms;
  };

  explicit Processor(Scheduler& scheduler) : scheduler_(scheduler), updated_(scheduler.now()) {}

  void run(Duration work, double weight, std::function<void()> done);
  void set_cores(double cores);
  [[nodiscard]] double used_s() const { return used_s_; }

  Costs costs;

 private:
  struct Thread {
    double left_s = 0;
    double weight = 1;
    std::function<void()> done;
    double cores = 0;
  };

  void catch_up();
  void share_out();

  Scheduler& scheduler_;
  double cores_ = 64;
  std::list<Thread> threads_;
  Instant updated_;
  double used_s_ = 0;
  std::uint64_t plan_ = 0;  // Only the latest plan's timer counts.
};

}  // namespace meridian::world
