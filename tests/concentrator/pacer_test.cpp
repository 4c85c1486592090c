#include "concentrator/forward/pacer.hpp"

#include <gtest/gtest.h>

#include <random>

namespace meridian::concentrator {
namespace {

struct Tally {
  double looks_a_slot = 0;
  double lulls_a_slot = 0;
  Duration worst_delay{};  // From a slot's last frame until it is seen.
};

template <class LastFrame>
Tally follow(Pacer& pacer, Duration wait, LastFrame last_frame) {
  constexpr SlotRate rate;
  constexpr Slot settled = 1000;
  constexpr Slot counted = 500;
  Tally tally;
  Instant now = rate.time_of(0) + wait - 16ms;
  for (Slot slot = 0; slot < settled + counted; ++slot) {
    if (slot == settled) tally = {};
    const Instant complete = rate.time_of(slot) + std::min<Duration>(last_frame(), wait);
    while (now < complete) {
      now = pacer.next_look(now, rate.time_of(slot));
      tally.looks_a_slot += 1.0 / counted;
      if (pacer.is_lull(now, rate.time_of(slot), now >= complete)) tally.lulls_a_slot += 1.0 / counted;
    }
    pacer.note_completion(now - rate.time_of(slot));
    tally.worst_delay = std::max(tally.worst_delay, now - complete);
  }
  return tally;
}

TEST(Pacer, LooksSeldomWhereLastFramesVaryAndCloselyOnceTheyAreSteady) {
  std::minstd_rand random(1);
  Pacer pacer(80ms);
  const Tally varying = follow(pacer, 80ms, [&] { return 70ms + Duration(random() % 12'000); });
  EXPECT_LT(varying.looks_a_slot, 4.5);
  EXPECT_GT(varying.lulls_a_slot, 1);

  const Tally steady = follow(pacer, 80ms, [&] { return 18ms + Duration(random() % 1000); });
  EXPECT_LT(steady.looks_a_slot, 7);
  EXPECT_GT(steady.lulls_a_slot, 1);
  EXPECT_LE(steady.worst_delay, 1500us);
}

}  // namespace
}  // namespace meridian::concentrator
