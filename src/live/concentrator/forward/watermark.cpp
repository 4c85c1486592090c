#include "concentrator/forward/watermark.hpp"

namespace meridian::concentrator {

Slot Watermark::advance(Instant now, Instant read_through) {
  const Slot current = rate_.at_or_before(now);
  const Slot bounded =
      std::min(std::max(complete_through_, rate_.at_or_before(read_through - wait_)), current);
  if (std::exchange(complete_through_, bounded) != bounded) restart_slot();
  for (; complete_through_ < current && is_complete(complete_through_ + 1); ++complete_through_)
    restart_slot();
  return complete_through_;
}

bool Watermark::is_complete(Slot slot) {
  for (; checked_ < stations_.size(); ++checked_) {
    const Station& station = *stations_[checked_];
    if (station.is_awaited(slot)) {
      if (station.is_due(slot) && !station.has_frame_for(slot)) return false;
      ++punctual_balance_;
    } else if (station.link || station.is_heard(slot)) {
      --punctual_balance_;
    }
  }
  // When most stations are late or silent at once the cause is a shared one, and they may all be back in this
  // slot.
  return punctual_balance_ >= 0;
}

}  // namespace meridian::concentrator
