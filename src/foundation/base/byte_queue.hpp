#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <memory>

#include "base/bytes.hpp"

namespace meridian {

// Bytes that leave in the order in which they came. A deque of bytes allocates for every 512, and so for
// every frame of a three-phase device. A ring would move all its bytes to grow, and every device's at the
// same slot.
class ByteQueue {
 public:
  static constexpr std::size_t page_bytes = 4 << 10;

  // Places count all the bytes that it has ever taken.
  [[nodiscard]] std::uint64_t end() const { return end_; }
  [[nodiscard]] std::size_t size() const { return end_ - begin_; }

  void push(ByteView bytes) {
    while (!bytes.empty()) {
      const std::size_t at = end_ % page_bytes, count = std::min(bytes.size(), page_bytes - at);
      if (at == 0) pages_.push_back(spare_ ? std::move(spare_) : std::make_unique_for_overwrite<Page>());
      std::copy_n(bytes.data(), count, pages_.back()->data() + at);
      end_ += count;
      bytes = bytes.subspan(count);
    }
  }

  // The oldest, of which it must have so many.
  void pop(std::size_t count) {
    for (auto left = (begin_ % page_bytes + count) / page_bytes; left > 0; --left, pages_.pop_front())
      spare_ = std::move(pages_.front());
    begin_ += count;
  }

  // It must still have them all.
  [[nodiscard]] Bytes copy(std::uint64_t place, std::size_t count) const {
    Bytes bytes;
    bytes.reserve(count);
    for (auto page = place / page_bytes - begin_ / page_bytes; bytes.size() < count; ++page) {
      const std::size_t at = (place + bytes.size()) % page_bytes;
      const std::uint8_t* from = pages_[page]->data() + at;
      bytes.insert(bytes.end(), from, from + std::min(count - bytes.size(), page_bytes - at));
    }
    return bytes;
  }

 private:
  using Page = std::array<std::uint8_t, page_bytes>;

  std::deque<std::unique_ptr<Page>> pages_;
  std::unique_ptr<Page> spare_;
  std::uint64_t begin_ = 0, end_ = 0;
};

}  // namespace meridian
