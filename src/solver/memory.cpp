#include "solver/memory.hpp"

#include <sys/mman.h>

#include <limits>
#include <mutex>
#include <new>
#include <utility>

namespace meridian::solver {
namespace {

constexpr std::size_t huge_page = std::size_t{2} << 20;
constexpr std::size_t block_size = 4 * huge_page;
#ifdef __SANITIZE_ADDRESS__
constexpr std::size_t large_from = std::numeric_limits<std::size_t>::max();  // So that each end is guarded.
#else
constexpr std::size_t large_from = 32 << 10;
#endif

constexpr std::size_t round_up(std::size_t bytes, std::size_t unit) { return (bytes + unit - 1) / unit * unit; }

std::byte* allocate_huge_pages(std::size_t bytes, std::size_t alignment) {
  void* const memory = operator new(bytes, std::align_val_t{alignment});
  // Small pages that the heap has used before would stay. Both calls are only advice, and may fail.
  madvise(memory, bytes, MADV_DONTNEED);
  madvise(memory, bytes, MADV_HUGEPAGE);
  return static_cast<std::byte*>(memory);
}

void free_huge_pages(void* memory, std::size_t bytes, std::size_t alignment) {
  madvise(memory, bytes, MADV_DONTNEED);
  operator delete(memory, std::align_val_t{alignment});
}

// Arrays of less than a huge page lie one after another in a block, which starts with this and is aligned to
// its size. It goes when the last of them has: arrays that are made together mostly go together.
struct alignas(cache_line) Block {
  std::size_t used = sizeof(Block);
  int arrays = 0;
};

std::mutex blocks_mutex;
Block* newest = nullptr;

}  // namespace

void* allocate_for_streaming(std::size_t bytes) {
  if (bytes < large_from) return operator new(bytes, std::align_val_t{cache_line});
  if (bytes >= huge_page) return allocate_huge_pages(round_up(bytes, huge_page), huge_page);
  const std::scoped_lock lock(blocks_mutex);
  if (newest == nullptr || newest->used + bytes > block_size)
    newest = new (allocate_huge_pages(block_size, block_size)) Block;
  ++newest->arrays;
  return reinterpret_cast<std::byte*>(newest) +
         std::exchange(newest->used, round_up(newest->used + bytes, cache_line));
}

void free_after_streaming(void* memory, std::size_t bytes) {
  if (bytes < large_from) return operator delete(memory, std::align_val_t{cache_line});
  if (bytes >= huge_page) return free_huge_pages(memory, round_up(bytes, huge_page), huge_page);
  const std::scoped_lock lock(blocks_mutex);
  auto* const block = reinterpret_cast<Block*>(static_cast<std::byte*>(memory) - address_of(memory) % block_size);
  if (--block->arrays > 0) return;
  if (block == newest) newest = nullptr;
  free_huge_pages(block, block_size, block_size);
}

}  // namespace meridian::solver
