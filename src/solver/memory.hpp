#pragma once

#include <cstddef>

// A solve goes through several megabytes that other work has pushed out of the caches since the last one, in
// many short streams, some of them backwards. The processor's own prefetching misses most of those.
namespace meridian::solver {

constexpr int cache_line = 64;

// Any address will do: this is only a hint.
[[gnu::always_inline]] inline void prefetch(const void* address) { __builtin_prefetch(address); }

template <class T>
[[gnu::always_inline]] inline void prefetch_span(const T* start, int count) {
  for (int at = 0; at < count; at += cache_line / static_cast<int>(sizeof(T))) prefetch(start + at);
}

// Keeps ahead of a reader that goes down through an array in jumps.
class Descent {
 public:
  explicit Descent(const void* start) : fetched_(static_cast<const char*>(start)) {}

  void reach(const void* place) {
    constexpr int ahead = 2048;
    for (; fetched_ + ahead > place; fetched_ -= cache_line) prefetch(fetched_);
  }

 private:
  const char* fetched_;
};

}  // namespace meridian::solver
