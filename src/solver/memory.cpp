#include "solver/memory.hpp"

#include <sys/mman.h>

#include <new>

namespace meridian::solver {
namespace {

constexpr std::size_t huge_page = std::size_t{2} << 20;
constexpr std::size_t large_from = huge_page / 8;

std::align_val_t alignment_for(std::size_t bytes) {
  return std::align_val_t{bytes < large_from ? std::size_t{cache_line} : huge_page};
}

}  // namespace

void* allocate_for_streaming(std::size_t bytes) {
  if (bytes < large_from) return operator new(bytes, alignment_for(bytes));
  const std::size_t whole_pages = (bytes + huge_page - 1) / huge_page * huge_page;
  void* const memory = operator new(whole_pages, alignment_for(bytes));
  // Small pages that the heap has used before would stay. Both calls are only advice, and may fail.
  madvise(memory, whole_pages, MADV_DONTNEED);
  madvise(memory, whole_pages, MADV_HUGEPAGE);
  return memory;
}

void free_after_streaming(void* memory, std::size_t bytes) { operator delete(memory, alignment_for(bytes)); }

}  // namespace meridian::solver
