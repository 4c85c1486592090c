#pragma once

#include <cstdint>

// A solve goes through several megabytes that other work has pushed out of the caches since the last one, in
// many short streams, some of them backwards. The processor's own prefetching misses most of those.
namespace meridian::solver {

constexpr int cache_line = 64;

// Addresses are numbers here, because hints run past the ends of arrays, where a pointer may not point.
inline std::uintptr_t address_of(const void* place) { return reinterpret_cast<std::uintptr_t>(place); }

[[gnu::always_inline]] inline void prefetch_address(std::uintptr_t address) {
  __builtin_prefetch(reinterpret_cast<const void*>(address));  // NOLINT(performance-no-int-to-ptr)
}

// Fetches `count` items, starting `ahead` items after `place`.
template <class T>
[[gnu::always_inline]] inline void prefetch(const T* place, int ahead = 0, int count = 1) {
  for (std::size_t at = 0; at < count * sizeof(T); at += cache_line) {
    prefetch_address(address_of(place) + ahead * sizeof(T) + at);
  }
}

// Keeps ahead of a reader that goes down through an array in jumps.
class Descent {
 public:
  explicit Descent(const void* start) : fetched_(address_of(start)) {}

  void reach(const void* place) {
    constexpr int ahead = 2048;
    for (; fetched_ + ahead > address_of(place); fetched_ -= cache_line) prefetch_address(fetched_);
  }

 private:
  std::uintptr_t fetched_;
};

}  // namespace meridian::solver
