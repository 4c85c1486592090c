#pragma once

#include <cstdint>
#include <vector>

// A solve goes through several megabytes that other work has pushed out of the caches since the last one, in
// many short streams, some of them backwards. The processor's own prefetching misses most of those.
namespace meridian::solver {

constexpr int cache_line = 64;

// A task's rows and buses lie scattered through the caller's arrays, and are fetched this many items early.
constexpr int rows_ahead = 64;
constexpr int buses_ahead = 32;

// Addresses are numbers here, because hints run past the ends of arrays, where a pointer may not point.
inline std::uintptr_t address_of(const void* place) { return reinterpret_cast<std::uintptr_t>(place); }

// These are always inlined, as the compiler drops calls of a function that does nothing but prefetch.
template <bool Write = false>
[[gnu::always_inline]] inline void prefetch_address(std::uintptr_t address) {
  __builtin_prefetch(reinterpret_cast<const void*>(address), Write);  // NOLINT(performance-no-int-to-ptr)
}

template <class T>
[[gnu::always_inline]] inline void prefetch_to_write(const T* array, std::ptrdiff_t index) {
  prefetch_address<true>(address_of(array) + index * sizeof(T));
}

// Fetches `count` items, starting `ahead` items after `place`.
template <class T>
[[gnu::always_inline]] inline void prefetch(const T* place, int ahead = 0, int count = 1) {
  const std::uintptr_t first = address_of(place) + ahead * sizeof(T);
#pragma GCC unroll 4
  for (std::size_t at = 0; at < count * sizeof(T); at += cache_line) prefetch_address(first + at);
}

// Keeps ahead of a reader that takes these `count` items now, and then goes on up the array, or down.
template <bool Down = false, class T>
[[gnu::always_inline]] inline void fetch_ahead(const T* place, int count) {
  constexpr int ahead = 3072 / sizeof(T);
  prefetch(place, Down ? -ahead : ahead, count);
}

// For an array that is about to be read out of order. Fetched in order, its misses overlap.
template <class Range>
[[gnu::always_inline]] inline void fetch_whole(const Range& items) {
  prefetch(items.data(), 0, static_cast<int>(items.size()));
}

void* allocate_for_streaming(std::size_t bytes);
void free_after_streaming(void* memory, std::size_t bytes);

// Starts on a cache line and, if large, lies in huge pages: cold memory streams 2.5 times as fast from those.
// It is for arrays that last as long as their model.
template <class T>
struct StreamAllocator {
  using value_type = T;  // NOLINT(readability-identifier-naming)

  StreamAllocator() = default;
  template <class Other>
  explicit StreamAllocator(const StreamAllocator<Other>& /*other*/) {}

  T* allocate(std::size_t count) { return static_cast<T*>(allocate_for_streaming(count * sizeof(T))); }
  void deallocate(T* memory, std::size_t count) { free_after_streaming(memory, count * sizeof(T)); }
  bool operator==(const StreamAllocator&) const = default;
};

template <class T>
using Stream = std::vector<T, StreamAllocator<T>>;

}  // namespace meridian::solver
