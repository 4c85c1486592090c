#include "concentrator/forward/predecessors.hpp"

#include "wire/frame_feed.hpp"

namespace meridian::concentrator {

Predecessors::Predecessors(SlotRate rate)
    : rate_(rate), entries_(rate.slots_in(wire::feed_late_max + wire::feed_early_max) + 3) {}

Predecessors::Entry& Predecessors::entry_of(Slot slot) {
  Entry& entry = entries_[slot % entries_.size()];
  if (entry.slot != slot) entry = {slot};
  return entry;
}

Bytes Predecessors::offer(frames::FrameShape shape, wire::FrameRecord record) {
  const std::optional<Slot> next = frames::slot_after(shape, record.frame, rate_);
  if (!next) return {};
  Entry& entry = entry_of(record.slot = *next);
  if (entry.offers == wire::feed_mac_copies_max) return {};
  ++entry.offers;
  entry.waiting.reserve(wire::record_head_bytes + record.frame.size() + record.proof.size());
  wire::append(entry.waiting, record);
  return entry.is_released ? std::exchange(entry.waiting, {}) : Bytes{};
}

Bytes Predecessors::release(Slot slot) {
  Entry& entry = entry_of(slot);
  entry.is_released = true;
  return std::exchange(entry.waiting, {});
}

}  // namespace meridian::concentrator
