#include "concentrator/plain/tenure.hpp"

#include <gtest/gtest.h>

namespace meridian::concentrator {
namespace {

struct TenureTest : ::testing::Test {
  // The seconds from now at which it steps aside.
  std::vector<int> steps_aside(const Tenure::View& view, Duration span) {
    std::vector<int> seconds;
    for (const Duration start = now; now < start + span; now += 50ms) {
      if (tenure.review(now, view) == Tenure::Step::step_aside)
        seconds.push_back(static_cast<int>((now - start) / 1s));
    }
    return seconds;
  }
  // How long it stays away.
  Duration absence(const Tenure::View& view) {
    const Duration start = now;
    while (tenure.gives_way() || tenure.yields()) tenure.review(now += 50ms, view);
    return now - start;
  }

  Tenure tenure;
  Duration now = 1000s;
  Tenure::View in_the_way{.is_read = true, .is_connected = true, .is_in_the_way = true};
};

TEST_F(TenureTest, AReaderThatIsInTheWayStepsAsideEverMoreRarely) {
  EXPECT_EQ(steps_aside(in_the_way, 1h), (std::vector{2, 18, 146, 1170}));
}

TEST_F(TenureTest, OneThatHasGivenWayStillStepsAside) {
  ASSERT_EQ(tenure.review(now, {.is_read = true, .evictions = 2}), Tenure::Step::give_way);
  EXPECT_EQ(steps_aside(in_the_way, 1min), (std::vector{2, 18}));
}

TEST_F(TenureTest, ItStartsAfreshAfterAnotherHasHadTheDevice) {
  steps_aside(in_the_way, 10min);
  steps_aside({.is_read = true, .is_in_the_way = true}, 1min);
  EXPECT_EQ(steps_aside(in_the_way, 10s), std::vector{2});
}

TEST_F(TenureTest, ItKeepsADeviceThatNobodyIsKnownToWaitFor) {
  EXPECT_TRUE(steps_aside({.is_read = true, .is_connected = true, .hears_estimators = false}, 1h).empty());
}

TEST_F(TenureTest, OneThatHearsNoEstimatorYieldsOnlyToALongRunOfEvictions) {
  Tenure::View view{.is_read = true, .is_first = true, .hears_estimators = false};
  for (view.evictions = 1; view.evictions <= 20; ++view.evictions)
    ASSERT_EQ(tenure.review(now += 200ms, view),
              view.evictions < 20 ? Tenure::Step::none : Tenure::Step::yield);
  EXPECT_EQ(absence({.hears_estimators = false}), 4s);
  view.evictions = 2;
  ASSERT_EQ(tenure.review(now, view), Tenure::Step::yield);
  EXPECT_EQ(absence({.hears_estimators = false}), 32s);
}

TEST_F(TenureTest, ItAlwaysTriesAgainAfterGivingWay) {
  const Tenure::View evicted{.is_read = true, .evictions = 2};
  for (const Duration expected : {4s, 32s, 256s}) {
    ASSERT_EQ(tenure.review(now, evicted), Tenure::Step::give_way);
    EXPECT_EQ(absence({}), expected);
  }
  ASSERT_EQ(tenure.review(now += 2min, evicted), Tenure::Step::give_way);
  EXPECT_EQ(absence({}), 4s);
}

TEST_F(TenureTest, OneThatIsCutOffStopsTakingDatagramsBackFromAnother) {
  Tenure::View view{.is_read = true, .is_first = true, .is_redirected = true, .hears_estimators = false};
  for (int dead = 0; dead < 10; ++dead) ASSERT_EQ(tenure.review(now += 6s, view), Tenure::Step::none);
  for (int loss = 1; loss <= 5; ++loss) {
    tenure.note_frame();
    ASSERT_EQ(tenure.review(now += 6s, view), loss < 5 ? Tenure::Step::none : Tenure::Step::yield);
  }
  view.is_read = false;
  EXPECT_EQ(absence(view), 4s);
}

}  // namespace
}  // namespace meridian::concentrator
