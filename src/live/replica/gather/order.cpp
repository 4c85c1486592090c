#include "replica/gather/order.hpp"

#include <utility>

namespace meridian::estimator {

bool Order::revise(const Needs& needs, Window window, wire::Pressure pressure, Duration batch_gap) {
  wire::FeedWanted next{
      .turns = static_cast<std::uint8_t>(needs.turns | needs.shed.eighths << wire::feed_turns),
      .pressure = pressure,
      .batch_gap = batch_gap,
      .unhurried = needs.unhurried,
      .number = wanted_.number + 1};
  const bool has_new_turns = next.turns != wanted_.turns;
  bool differs = has_new_turns;
  oldest_ = window.oldest;
  std::erase_if(slot_since_,
                [&](const auto& entry) { return entry.first < window.oldest || entry.first > window.last; });
  for (Slot slot = window.oldest; slot <= window.last; ++slot) {
    const bool was_wanted = wanted_.wants(slot);
    const bool is_wanted =
        (was_wanted && slot <= window.present) || std::ranges::binary_search(needs.slots, slot);
    if (is_wanted != next.wants_by_turn(slot)) next.exceptions.push_back(slot);
    differs |= is_wanted != was_wanted;
    if (is_wanted && !was_wanted) {
      slot_since_[slot] = next.number;
    } else if (is_wanted && has_new_turns) {
      slot_since_.try_emplace(slot, turn_since_[slot % wire::feed_turns]);
    }
  }
  for (int turn = 0; turn < wire::feed_turns; ++turn) {
    if (!wanted_.has_turn(turn) || next.shed() < wanted_.shed()) turn_since_[turn] = next.number;
  }
  if (!differs) next.number = wanted_.number;
  const wire::FeedWanted before = std::exchange(wanted_, std::move(next));
  return differs || batch_gap != before.batch_gap || (before.unhurried & ~needs.unhurried & needs.turns) != 0;
}

bool Order::covers(Slot slot, std::uint32_t number) const {
  if (slot < oldest_) return true;  // No more of it comes in time, whatever is asked.
  const auto own = slot_since_.find(slot);
  return wanted_.wants(slot) &&
         number >= (own != slot_since_.end() ? own->second : turn_since_[slot % wire::feed_turns]);
}

}  // namespace meridian::estimator
