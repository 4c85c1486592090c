// Frames that waited for a frozen agent, and reach a concentrator that has never seen their device's clock.

#include <gtest/gtest.h>

#include "concentrator/timing/verdict.hpp"
#include "devices/pause_watch.hpp"

namespace meridian::concentrator {
namespace {

// The device's clock is `behind` from `off_from` on. The agent stands still from 1 s until `thaw`.
std::set<wire::TimeQuality> verdicts_after_a_freeze(Duration behind, Duration off_from, Duration thaw) {
  constexpr Instant start{1'800'000'000s};
  constexpr OwnClock sound{.is_confirmed = true, .is_sure = true, .is_proven = true, .is_exact = true};
  devices::PauseWatch watch(0s);
  watch.go_on_from({{start - 50ms - (off_from == 0s ? behind : 0s), -50ms}});
  std::set<wire::TimeQuality> verdicts;
  for (Duration made = 0s; made < thaw; made += 50ms) {
    const Duration read = made <= 1s ? made : thaw;
    const Instant stamp = start + made - (made >= off_from ? behind : 0s);
    watch.note_running(read);
    const devices::Arrival arrival = watch.date({true, read}, stamp);
    if (made <= 1s || made < off_from) continue;
    const FrameAge age{.least = thaw - arrival.at, .most = thaw - arrival.at + arrival.doubt, .told = true};
    verdicts.insert(judge_time({start + thaw - stamp, age, 0s, true}, sound, 80ms).timing.quality);
  }
  return verdicts;
}

TEST(FrozenReader, NeitherClearsAClockThatIsFarBehindNorBlamesARightOne) {
  for (const Duration thaw : {3s, 8s, 20s, 60s}) {
    for (const Duration off_from : {0s, 2s}) {
      SCOPED_TRACE(fmt::format("off from {} s, thaw at {} s", to_seconds(off_from), to_seconds(thaw)));
      EXPECT_EQ(verdicts_after_a_freeze(15s, off_from, thaw), std::set{wire::TimeQuality::wrong});
      EXPECT_EQ(verdicts_after_a_freeze(0s, off_from, thaw), std::set{wire::TimeQuality::good});
    }
  }
}

}  // namespace
}  // namespace meridian::concentrator
