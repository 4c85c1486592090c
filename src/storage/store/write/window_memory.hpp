#pragma once

#include <memory>
#include <memory_resource>
#include <mutex>
#include <vector>

namespace meridian::store {

// Room for one live window's blocks. Each frame goes to another block, so on ordinary pages it would cost a
// walk of the page tables, and every thirtieth a page fault. These are huge pages, which a later window uses
// again.
//
// One thread allocates, and any may destroy it. Nothing is reused before that.
class WindowMemory final : public std::pmr::memory_resource {
  struct Unmap {
    void operator()(std::byte* page) const;
  };
  using Page = std::unique_ptr<std::byte, Unmap>;

 public:
  // The pages of windows that have gone: up to twice as many as the largest had.
  class Spare {
   public:
    [[nodiscard]] std::size_t size();
    // Adds pages until it has so many, and has the kernel clear them. That takes long, so it is for a worker.
    void fill(std::size_t count);

   private:
    friend WindowMemory;
    std::mutex mutex_;
    std::vector<Page> pages_;
    std::size_t pages_max_ = 0;
  };

  explicit WindowMemory(std::shared_ptr<Spare> spare) : spare_(std::move(spare)) {}
  ~WindowMemory() override;
  WindowMemory(const WindowMemory&) = delete;
  WindowMemory& operator=(const WindowMemory&) = delete;

  [[nodiscard]] std::size_t full_pages() const { return pages_.empty() ? 0 : pages_.size() - 1; }

 private:
  void* do_allocate(std::size_t bytes, std::size_t alignment) override;
  void do_deallocate(void* memory, std::size_t bytes, std::size_t alignment) override;
  [[nodiscard]] bool do_is_equal(const memory_resource& other) const noexcept override {
    return this == &other;
  }
  static Page map_page();
  Page take_page();

  std::shared_ptr<Spare> spare_;
  std::vector<Page> pages_;
  std::size_t left_bytes_ = 0;  // In the last.
};

}  // namespace meridian::store
