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

}  // namespace
}  // namespace meridian::gateway
