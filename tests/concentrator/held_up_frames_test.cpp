#include <gtest/gtest.h>

#include "concentrator/timing/frame_age.hpp"

namespace meridian::concentrator {
namespace {

TEST(HeldUpFrames, ALinksFirstMayBeOneUnlessItsStampIsOlderThanTheLink) {
  constexpr Instant link_began{1'800'000'000s};
  for (const Duration after : {1s, -20s}) {
    AgeGauge gauge;
    gauge.note_live(1, link_began + after, link_began);
    EXPECT_EQ(gauge.may_be_held_up(100s, 1, link_began + after, 100ms, true), after > 0s);
    // A delay that holds still is a wrong clock's.
    gauge.note_live(31, link_began + after + 3s, link_began);
    EXPECT_FALSE(gauge.may_be_held_up(103s, 31, link_began + after + 3s, 100ms, true));
  }
}

}  // namespace
}  // namespace meridian::concentrator
