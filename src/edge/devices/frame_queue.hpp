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
    std::size_t dropped = 0;
    for (; bytes_.size() > bytes_max; ++dropped, entries_.pop_front())
      bytes_.erase(bytes_.begin(), bytes_.begin() + entries_.front().bytes);
    return dropped;
  }

  [[nodiscard]] std::vector<KeptFrame> frames() const {
    std::vector<KeptFrame> frames;
    frames.reserve(size());
    for (auto begin = bytes_.begin(); const auto& [bytes, arrival] : entries_) {
      frames.push_back({{begin, begin + bytes}, arrival});
      begin += bytes;
    }
    return frames;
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
