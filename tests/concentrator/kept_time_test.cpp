#include "concentrator/timing/kept_time.hpp"

#include <gtest/gtest.h>

#include "concentrator/timing/verdict.hpp"

namespace meridian::concentrator {
namespace {

using wire::TimeQuality;

constexpr Instant true_zero{1'800'000'000s};

// Nine stations' frames take `usual` to arrive, by the true time.
TimeQuality quality_by(const KeptTime& kept, Duration own_error, Duration usual, Duration true_lateness) {
  const OwnClock clock{.is_confirmed = true,
                       .is_sure = true,
                       .is_proven = true,
                       .is_exact = true,
                       .error = kept.error_of(true_zero + own_error),
                       .stations = 9,
                       .shared_lead = -usual - own_error};
  return judge_time({.delay = true_lateness + own_error, .age = {.most = 0us}}, clock, 80ms).timing.quality;
}

TEST(KeptTime, AStationOnAFastLinkIsNotBlamedWhenSlowLinksHideThatTheTimeWentBack) {
  KeptTime kept(80ms);
  kept.review(true_zero, 1s, true, {9, true_zero - 50ms});
  kept.review(true_zero - 40ms, 2s, true, {9, true_zero - 50ms});
  EXPECT_EQ(quality_by(kept, -40ms, 50ms, 5ms), TimeQuality::unconfirmed);
  EXPECT_EQ(quality_by(kept, -40ms, 50ms, -30ms), TimeQuality::unconfirmed);
  EXPECT_EQ(quality_by(kept, -40ms, 50ms, -600ms), TimeQuality::wrong);
}

TEST(KeptTime, StationsThatGoAheadTogetherAreNotCleared) {
  KeptTime kept(80ms);
  kept.review(true_zero + 100ms, 1s, true, {9, true_zero - 10ms});
  kept.review(true_zero, 2s, true, {9, true_zero - 10ms});
  kept.review(true_zero, 3s, true, {9, true_zero + 90ms});
  EXPECT_EQ(quality_by(kept, 0ms, -90ms, -90ms), TimeQuality::presumed);
}

TEST(KeptTime, ATimeThatWasAlwaysBehindTheStationsDisputesOnlyWhatItCannotExplain) {
  KeptTime kept(80ms);
  kept.review(true_zero - 60ms, 1s, true, {9, true_zero - 10ms});
  EXPECT_EQ(quality_by(kept, -60ms, 10ms, 10ms), TimeQuality::presumed);
  EXPECT_EQ(quality_by(kept, -60ms, 10ms, -200ms), TimeQuality::unconfirmed);
  EXPECT_EQ(quality_by(kept, -60ms, 10ms, -600ms), TimeQuality::wrong);
}

}  // namespace
}  // namespace meridian::concentrator
