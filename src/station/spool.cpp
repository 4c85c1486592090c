#include "station/spool.hpp"

#include <algorithm>

namespace meridian::station {

void MemorySpool::append(SpooledFrame frame) { frames_.push_back(std::move(frame)); }

void MemorySpool::release_before(Sequence sequence) {
  for (; first_ < sequence; ++first_) frames_.pop_front();
}

void MemorySpool::add_configuration(wire::ConfigTag tag, ByteView frame) {
  std::erase_if(configurations_, [&](const auto& entry) {
    return std::ranges::find(frames_, entry.first, &SpooledFrame::config) == frames_.end();
  });
  configurations_[tag].assign(frame.begin(), frame.end());
}

}  // namespace meridian::station
