#include "station/spool.hpp"

#include <algorithm>

namespace meridian::station {
namespace {

constexpr std::size_t spares_max = 8;
// A frame that is never settled must not keep a place open for every one after it.
constexpr std::size_t places_per_frame_max = 16;

}  // namespace

void MemorySpool::append(Slot slot, wire::ConfigTag config, ByteView frame, ByteView proof,
                         const std::optional<Birth>& birth) {
  if (spares_.empty()) spares_.push_back(std::make_unique<SpooledFrame>());
  SpooledFrame& place = *frames_.emplace_back(std::move(spares_.back()));
  spares_.pop_back();
  ++held_;
  place.slot = slot;
  place.config = config;
  place.birth = birth;
  place.frame.assign(frame.begin(), frame.end());
  place.proof.assign(proof.begin(), proof.end());
}

void MemorySpool::release(Sequence sequence) {
  std::unique_ptr<SpooledFrame> frame = std::move(frames_[sequence - first_]);
  if (!frame) return;
  --held_;
  if (spares_.size() < spares_max) spares_.push_back(std::move(frame));
}

void MemorySpool::release_before(Sequence sequence) {
  for (; first_ < sequence; ++first_) {
    release(first_);
    frames_.pop_front();
  }
}

Sequence MemorySpool::first_that_fits() const {
  std::size_t gone = 0;
  for (std::size_t held = held_;
       held > frames_max_ || frames_.size() - gone > places_per_frame_max * frames_max_; ++gone) {
    held -= frames_[gone] ? 1 : 0;
  }
  return first_ + gone;
}

void MemorySpool::add_configuration(wire::ConfigTag tag, ByteView frame) {
  std::erase_if(configurations_, [&](const auto& entry) {
    return std::ranges::none_of(frames_,
                                [&](const auto& held) { return held && held->config == entry.first; });
  });
  configurations_[tag].assign(frame.begin(), frame.end());
}

}  // namespace meridian::station
