#include "store/write/window_memory.hpp"

#include <sys/mman.h>

#include <cstdint>

namespace meridian::store {
namespace {

constexpr std::size_t huge_page_bytes = 2 << 20;
// It holds the widest block that is given room in advance. Only what is written to takes memory.
constexpr std::size_t page_bytes = 8 * huge_page_bytes;
constexpr std::size_t in_page_bytes_max = page_bytes / 8;  // Larger ones would waste the pages' ends.
constexpr std::size_t cache_line_bytes = 64;

}  // namespace

void WindowMemory::Unmap::operator()(std::byte* page) const { munmap(page, page_bytes); }

std::size_t WindowMemory::Spare::size() {
  const std::scoped_lock lock(mutex_);
  return pages_.size();
}

void WindowMemory::Spare::fill(std::size_t count) {
  constexpr std::size_t small_page_bytes = 4 << 10;  // The kernel may have no huge ones.
  for (std::size_t added = 0; added < count && size() < count; ++added) {
    Page page = map_page();
    for (std::size_t at = 0; at < page_bytes; at += small_page_bytes) page.get()[at] = {};
    const std::scoped_lock lock(mutex_);
    pages_.push_back(std::move(page));
  }
}

WindowMemory::~WindowMemory() {
  const std::scoped_lock lock(spare_->mutex_);
  spare_->pages_max_ = std::max(spare_->pages_max_, 2 * pages_.size());
  for (; !pages_.empty() && spare_->pages_.size() < spare_->pages_max_; pages_.pop_back())
    spare_->pages_.push_back(std::move(pages_.back()));
}

WindowMemory::Page WindowMemory::take_page() {
  if (const std::scoped_lock lock(spare_->mutex_); !spare_->pages_.empty()) {
    Page page = std::move(spare_->pages_.back());
    spare_->pages_.pop_back();
    return page;
  }
  return map_page();
}

WindowMemory::Page WindowMemory::map_page() {
  // It must be aligned, so it is cut out of more.
  void* mapped =
      mmap(nullptr, page_bytes + huge_page_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapped == MAP_FAILED) throw std::bad_alloc();
  const std::size_t before = -reinterpret_cast<std::uintptr_t>(mapped) % huge_page_bytes;
  Page page(static_cast<std::byte*>(mapped) + before);
  if (before > 0) munmap(mapped, before);
  munmap(page.get() + page_bytes, huge_page_bytes - before);
  madvise(page.get(), page_bytes, MADV_HUGEPAGE);
  return page;
}

void* WindowMemory::do_allocate(std::size_t bytes, std::size_t alignment) {
  if (bytes > in_page_bytes_max) return std::pmr::new_delete_resource()->allocate(bytes, alignment);
  // An odd number of lines, or the ends of like blocks would crowd into a few sets of the cache.
  bytes = ((bytes + cache_line_bytes - 1) / cache_line_bytes | 1) * cache_line_bytes;
  if (bytes > left_bytes_) {
    pages_.push_back(take_page());
    left_bytes_ = page_bytes;
  }
  left_bytes_ -= bytes;
  return pages_.back().get() + left_bytes_;
}

void WindowMemory::do_deallocate(void* memory, std::size_t bytes, std::size_t alignment) {
  if (bytes > in_page_bytes_max) std::pmr::new_delete_resource()->deallocate(memory, bytes, alignment);
}

}  // namespace meridian::store
