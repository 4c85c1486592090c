#pragma once

#include "agreement/messages.hpp"

namespace meridian::agreement {

// The timestamps that a cell has given up for lack of time, as a replica or a gateway sees them.
class GivenUp {
 public:
  explicit GivenUp(SlotRate rate) : notice_(rate.slots_in(notice)) {}

  // It goes by what a majority wishes, so no two replicas can cost a timestamp.
  void follow(BySeat<wire::Shed> wishes, Slot present) {
    std::ranges::sort(wishes, std::greater{});
    shed_ = wishes[majority - 1];
    for (int place = 0; place < wire::Shed::period; ++place) {
      if (shed_.includes(place)) through_[place] = present + notice_;
      if (through_[place] > present + 2 * notice_ + 1) through_[place] = 0;  // The clock has stepped back.
    }
  }

  [[nodiscard]] wire::Shed shed() const { return shed_; }
  [[nodiscard]] bool includes(Slot slot) const { return slot <= through_[slot % wire::Shed::period]; }

 private:
  // For the concentrators to hear that a timestamp's frames are wanted again.
  static constexpr Duration notice = 50ms;

  Slot notice_;
  wire::Shed shed_;
  std::array<Slot, wire::Shed::period> through_{};
};

}  // namespace meridian::agreement
