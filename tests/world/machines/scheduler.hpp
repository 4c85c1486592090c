#pragma once

#include <algorithm>
#include <functional>
#include <random>
#include <vector>

#include "base/time.hpp"

namespace meridian::world {

// The standard distributions differ between libraries, and a seed must replay anywhere.
class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_(seed) {}

  std::uint64_t next() { return engine_(); }
  std::size_t below(std::size_t limit) { return next() % limit; }
  bool chance(double probability) { return static_cast<double>(next() >> 11) * 0x1p-53 < probability; }
  Duration between(Duration low, Duration high) { return low + Duration(below((high - low).count() + 1)); }

  template <class T>
  T pick(const std::vector<T>& choices) {
    return choices[below(choices.size())];
  }

 private:
  std::mt19937_64 engine_;
};

// True time, and what happens next.
class Scheduler {
 public:
  explicit Scheduler(Instant start) : now_(start) {}

  [[nodiscard]] Instant now() const { return now_; }

  void at(Instant time, std::function<void()> action) {
    events_.push_back({std::max(time, now_), next_number_++, std::move(action)});
    std::push_heap(events_.begin(), events_.end(), Later{});
  }
  void after(Duration delay, std::function<void()> action) { at(now_ + delay, std::move(action)); }

  // False if `done` was still false at the end of `span`.
  template <class Done>
  bool run_until(Done done, Duration span) {
    const Instant end = now_ + span;
    while (!done()) {
      if (events_.empty() || events_.front().time > end) {
        now_ = end;
        return false;
      }
      std::pop_heap(events_.begin(), events_.end(), Later{});
      const Event event = std::move(events_.back());
      events_.pop_back();
      now_ = event.time;
      event.action();
    }
    return true;
  }
  void run_for(Duration span) {
    run_until([] { return false; }, span);
  }

 private:
  struct Event {
    Instant time;
    std::uint64_t number;
    std::function<void()> action;
  };
  struct Later {
    bool operator()(const Event& a, const Event& b) const {
      return a.time != b.time ? a.time > b.time : a.number > b.number;
    }
  };

  Instant now_;
  std::uint64_t next_number_ = 0;
  std::vector<Event> events_;
};

}  // namespace meridian::world
