#include "devices/pause_watch.hpp"

#include <gtest/gtest.h>

namespace meridian::devices {
namespace {

TEST(PauseWatch, AFrameThatWaitedIsDatedByTheOneBefore) {
  constexpr Instant start{1'800'000'000s};
  PauseWatch watch(100s);
  const auto read = [&](Duration now, Duration stamp) {
    watch.note_running(now);
    const Arrival arrival = watch.date({true, now}, start + stamp);
    return std::pair{arrival.at - arrival.doubt, arrival.at};
  };
  using Span = std::pair<Duration, Duration>;
  EXPECT_EQ(read(100s, 0s), Span(100s, 100s));
  EXPECT_EQ(read(120s, 1s), Span(100s, 101s));
  EXPECT_EQ(read(120s, 2s), Span(100s, 102s));
  EXPECT_EQ(read(120s, -1h), Span(100s, 120s)) << "after a step only the pause bounds it";
  for (Duration now = 120s; now < 130s; now += 80ms) watch.note_running(now);
  EXPECT_EQ(read(130s, -1h + 1s), Span(130s, 130s));
}

TEST(PauseWatch, AShortPauseExcusesOnlyTheFramesJustAfterIt) {
  PauseWatch watch(100s);
  watch.note_running(100'300ms);
  EXPECT_EQ(watch.wait_at(100'310ms), 310ms);
  EXPECT_EQ(watch.wait_at(101s), 0s);
  EXPECT_FALSE(watch.has_just_ended(100'310ms));
}

}  // namespace
}  // namespace meridian::devices
