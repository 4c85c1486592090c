#pragma once

#include <deque>
#include <utility>

#include "devices/arrival.hpp"

namespace meridian::devices {

// A stream's latest data frames, end to end so that each needs no allocation of its own.
class FrameQueue {
 public:
  // Returns how many of the oldest had to go.
  std::size_t push(ByteView frame, const Arrival& arrival, std::size_t bytes_max) {
    bytes_.insert(bytes_.end(), frame.begin(), frame.end());
    entries_.push_back({std::ssize(frame), arrival});
    ++pushed_;
    std::size_t dropped = 0;
    for (; bytes_.size() > bytes_max; ++dropped, entries_.pop_front())
      bytes_.erase(bytes_.begin(), bytes_.begin() + entries_.front().bytes);
    return dropped;
  }

  // Without the first `skipped` of all that were ever pushed.
  [[nodiscard]] std::vector<KeptFrame> frames(std::uint64_t skipped = 0) const {
    std::vector<KeptFrame> frames(std::min(size(), pushed_ - skipped));
    auto end = bytes_.end();
    auto entry = entries_.rbegin();
    for (auto kept = frames.rbegin(); kept != frames.rend(); ++kept, ++entry) {
      *kept = {{end - entry->bytes, end}, entry->arrival};
      end -= entry->bytes;
    }
    return frames;
  }
  std::vector<KeptFrame> take() {
    const FrameQueue taken = std::exchange(*this, {});
    pushed_ = taken.pushed_;
    return taken.frames();
  }
  [[nodiscard]] std::uint64_t pushed() const { return pushed_; }
  [[nodiscard]] std::size_t size() const { return entries_.size(); }

 private:
  struct Entry {
    std::ptrdiff_t bytes = 0;
    Arrival arrival;
  };

  std::deque<std::uint8_t> bytes_;
  std::deque<Entry> entries_;
  std::uint64_t pushed_ = 0;
};

}  // namespace meridian::devices
