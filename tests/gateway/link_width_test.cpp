#include "gateway/link_width.hpp"

#include <gtest/gtest.h>

namespace meridian::gateway {
namespace {

// The estimates are decided ever later, and the last two are always unacknowledged.
TEST(LinkWidth, LateEstimatesAreNotTakenForANarrowLink) {
  constexpr std::size_t record_bytes = 40'000;
  constexpr Instant start{1'800'000'000s};
  LinkWidth width;
  for (int slot = 2; slot < 300; ++slot) {
    const Instant timestamp = start + slot * 16ms;
    ASSERT_TRUE(width.admits(timestamp, {timestamp + 220ms + slot * 100us, timestamp, 250ms,
                                         slot * record_bytes, [] { return 2 * record_bytes; }}));
  }
}

// A word of the time has just been sent, whenever a record is due.
TEST(LinkWidth, NorIsAFeedOfOneEstimateASecond) {
  constexpr Instant start{1'800'000'000s};
  LinkWidth width;
  for (std::uint64_t second = 1; second < 20; ++second) {
    const Instant timestamp = start + 1s * second;
    width.admits(timestamp, {timestamp + 60ms, timestamp, 250ms, second * 500, [] { return 30; }});
    ASSERT_FALSE(width.is_narrow());
  }
}

// Each record's preview has just been sent, and its seals outweigh the confirmation of the record before.
TEST(LinkWidth, NorIsSuchAFeedWithPreviews) {
  constexpr Instant start{1'800'000'000s};
  constexpr std::size_t preview_bytes = 150'000, confirmation_bytes = 60, seals_bytes = 230;
  LinkWidth width;
  for (std::uint64_t second = 1; second < 20; ++second) {
    const Instant timestamp = start + 1s * second;
    width.admits(timestamp,
                 {timestamp + 35ms, timestamp, 250ms, second * (preview_bytes + confirmation_bytes),
                  [] { return preview_bytes + seals_bytes; }});
    ASSERT_FALSE(width.is_narrow());
  }
}

}  // namespace
}  // namespace meridian::gateway
