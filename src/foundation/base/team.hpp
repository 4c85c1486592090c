#pragma once

#include <sys/types.h>

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>

namespace meridian {

// Fork and join. The caller works too, and takes every task that no helper has started, so helpers that
// wake late cost nothing. Helpers sleep between bursts of work.
//
// Tasks start in order of their number, on any thread: for repeatable results, each must write only what is
// its own. A task may itself call run(). Tasks must not throw.
class Team {
 public:
  explicit Team(int threads);  // The caller included: 1 starts none.
  ~Team();

  [[nodiscard]] int threads() const;
  [[nodiscard]] std::span<const pid_t> helper_ids() const;  // The kernel's.

  // Calls task(0) to task(count - 1), and returns when all have finished.
  template <class Task>
  void run(int count, const Task& task) {
    run_as(Order::by_number, count, task);
  }

  // The same for tasks that go through the grid from one end to the other, which start in any order. Each
  // thread begins with its own stretch, whose data the last such call left in its cache.
  template <class Task>
  void run_along(int count, const Task& task) {
    run_as(Order::own_first, count, task);
  }

  // Calls task(begin, end) in that way for pieces of [0, size), each `grain` long but for the last.
  template <class Task>
  void run_ranges(int size, int grain, const Task& task) {
    run_along((size + grain - 1) / grain,
              [&](int piece) { task(piece * grain, std::min(size, (piece + 1) * grain)); });
  }

  // While one of these lasts, helpers are woken and keep looking for work, though not for more than 0.1 ms
  // on end. It is for a burst of calls with short serial steps before and between them. It does
  // nothing while cores are short.
  class Standby {
   public:
    explicit Standby(Team& team);
    ~Standby();
    Standby(const Standby&) = delete;
    Standby& operator=(const Standby&) = delete;

   private:
    Team& team_;
  };

  // While one of these lasts, and if `urgent`, the tasks of this thread's calls, and of the calls that those
  // make, go before all others. It is for the longest of several chains of steps that run side by side.
  class Urgency {
   public:
    explicit Urgency(bool urgent = true);
    ~Urgency();
    Urgency(const Urgency&) = delete;
    Urgency& operator=(const Urgency&) = delete;

   private:
    bool before_;
  };

 private:
  enum class Order : std::uint8_t { by_number, own_first };

  template <class Task>
  void run_as(Order order, int count, const Task& task) {
    run_erased(order, count, &task,
               [](const void* erased, int index) { (*static_cast<const Task*>(erased))(index); });
  }
  void run_erased(Order order, int count, const void* task, void (*call)(const void*, int));

  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace meridian
