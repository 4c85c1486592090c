#pragma once

#include <algorithm>
#include <deque>
#include <utility>

#include "base/byte_queue.hpp"
#include "devices/arrival.hpp"

namespace meridian::devices {

// A stream's latest data frames, end to end so that each needs no allocation of its own.
class FrameQueue {
 public:
  // The oldest go to make room.
  void push(ByteView frame, const Arrival& arrival, std::size_t bytes_max) {
    bytes_.push(frame);
    entries_.push_back({frame.size(), arrival});
    for (; bytes_.size() > bytes_max; entries_.pop_front()) bytes_.pop(entries_.front().bytes);
  }

  // The newest that fit in so many bytes.
  [[nodiscard]] std::vector<KeptFrame> frames(std::size_t bytes_max = SIZE_MAX) const {
    std::vector<KeptFrame> frames;
    std::uint64_t end = bytes_.end();
    for (auto entry = entries_.rbegin();
         entry != entries_.rend() && bytes_.end() - end + entry->bytes <= bytes_max; end -= entry++->bytes)
      frames.push_back({bytes_.copy(end - entry->bytes, entry->bytes), entry->arrival});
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
    std::size_t bytes = 0;
    Arrival arrival;
  };

  ByteQueue bytes_;
  std::deque<Entry> entries_;
};

}  // namespace meridian::devices
