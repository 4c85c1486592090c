#pragma once

#include <algorithm>
#include <deque>
#include <utility>

#include "devices/arrival.hpp"

namespace meridian::devices {

// A stream's latest data frames, end to end so that each needs no allocation of its own.
class FrameQueue {
 public:
  // The oldest go to make room.
  void push(ByteView frame, const Arrival& arrival, std::size_t bytes_max) {
    bytes_.insert(bytes_.end(), frame.begin(), frame.end());
    entries_.push_back({std::ssize(frame), arrival});
    for (; bytes_.size() > bytes_max; entries_.pop_front())
      bytes_.erase(bytes_.begin(), bytes_.begin() + entries_.front().bytes);
  }

  // The newest that fit in so many bytes.
  [[nodiscard]] std::vector<KeptFrame> frames(std::size_t bytes_max = SIZE_MAX) const {
    std::vector<KeptFrame> frames;
    auto end = bytes_.end();
    for (auto entry = entries_.rbegin();
         entry != entries_.rend() && std::cmp_less_equal(bytes_.end() - end + entry->bytes, bytes_max);
         end -= entry++->bytes)
      frames.push_back({{end - entry->bytes, end}, entry->arrival});
    std::ranges::reverse(frames);
    return frames;
  }
  // Whatever becomes of those that it has now, each has gone on once.
  void mark_all_as_archived() {
    for (auto entry = entries_.rbegin(); entry != entries_.rend() && !entry->arrival.is_again; ++entry)
      entry->arrival.is_again = true;
  }
  std::vector<KeptFrame> take() { return std::exchange(*this, {}).frames(); }
  [[nodiscard]] std::size_t size() const { return entries_.size(); }

 private:
  struct Entry {
    std::ptrdiff_t bytes = 0;
    Arrival arrival;
  };

  std::deque<std::uint8_t> bytes_;
  std::deque<Entry> entries_;
};

}  // namespace meridian::devices
