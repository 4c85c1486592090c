#include "station/spool.hpp"

#include <algorithm>

namespace meridian::station {
namespace {

constexpr std::size_t spares_max = 8;

}  // namespace

void MemorySpool::append(Slot slot, wire::ConfigTag config, ByteView frame, ByteView proof,
                         const std::optional<Birth>& birth) {
  if (spares_.empty()) spares_.push_back(std::make_unique<SpooledFrame>());
  SpooledFrame& place = *spares_.back();
  frames_.add(end_++, std::move(spares_.back()));
  spares_.pop_back();
  place.slot = slot;
  place.config = config;
  place.birth = birth;
  place.frame.assign(frame.begin(), frame.end());
  place.proof.assign(proof.begin(), proof.end());
}

void MemorySpool::prefetch(Depth depth) const {
  if (depth == Depth::object) frames_.prefetch();
  if (spares_.empty()) return;
  if (depth == Depth::object) prefetch_object(spares_.back());
  if (depth == Depth::parts) prefetch_object(*spares_.back());
  if (depth == Depth::details) prefetch_bytes(spares_.back()->frame.data(), spares_.back()->frame.size());
}

const SpooledFrame* MemorySpool::read(Sequence sequence) {
  const auto* frame = frames_.find(sequence);
  return frame != nullptr ? frame->get() : nullptr;
}

void MemorySpool::release(Sequence sequence) {
  auto* frame = frames_.find(sequence);
  if (frame == nullptr) return;
  if (spares_.size() < spares_max) spares_.push_back(std::move(*frame));
  frames_.erase(sequence);
  frames_.tidy();
}

void MemorySpool::release_before(Sequence sequence) {
  first_ = sequence;
  while (frames_.size() > 0 && frames_.all().front().sequence < first_)
    release(frames_.all().front().sequence);
}

Sequence MemorySpool::first_that_fits() const {
  Sequence first = first_;
  std::size_t held = frames_.size();
  for (auto entry = frames_.all().begin(); held > frames_max_; ++entry) {
    held -= entry->value ? 1 : 0;
    first = entry->sequence + 1;
  }
  return first;
}

void MemorySpool::add_configuration(wire::ConfigTag tag, ByteView frame) {
  std::erase_if(configurations_, [&](const auto& entry) {
    return std::ranges::none_of(
        frames_.all(), [&](const auto& held) { return held.value && (*held.value)->config == entry.first; });
  });
  configurations_[tag].assign(frame.begin(), frame.end());
}

}  // namespace meridian::station
