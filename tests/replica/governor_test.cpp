#include "replica/turns/governor.hpp"

#include <gtest/gtest.h>

#include <functional>
#include <random>

namespace meridian::estimator {
namespace {

// One governor whose wish is the cell's, and timestamps that are on time by a chance that follows from that.
class Governed : public ::testing::Test {
 protected:
  double share_on_time(Duration span, Duration queue, const std::function<double(int eighths)>& chance) {
    const Slot slots = rate_.slots_in(span);
    int on_time = 0;
    for (const Slot end = slot_ + slots; slot_ < end; ++slot_) {
      const wire::Shed shed = governor_.wish();
      const bool due = !shed.includes(slot_);
      const bool made = due && static_cast<double>(random_() % 1000) < 1000 * chance(shed.eighths);
      on_time += made;
      const auto by = [&](Duration time) { return Governor::Count{due, due && (!made || queue > time)}; };
      governor_.observe(rate_.time_of(slot_).time_since_epoch(),
                        {.queue = queue,
                         .soon = by(governor_.soon()),
                         .halfway = by(governor_.halfway()),
                         .due = {due, due && !made}},
                        shed);
    }
    return on_time / static_cast<double>(slots);
  }

  SlotRate rate_{60};
  Slot slot_ = 100'000;
  Governor governor_{200ms, rate_};
  std::mt19937 random_{1};
};

TEST_F(Governed, AQueueThatCostsNoTimestampShedsNone) {
  EXPECT_EQ(share_on_time(10s, 120ms, [](int) { return 1.0; }), 1);
  EXPECT_TRUE(governor_.is_strained());
}

TEST_F(Governed, ShedsAboutAsMuchAsItMust) {
  EXPECT_GT(share_on_time(30s, 120ms, [](int eighths) { return eighths >= 4 ? 1.0 : 0.0; }), 0.25);
}

TEST_F(Governed, ShedsLittleWhereThatSavesNoOther) {
  EXPECT_GT(share_on_time(30s, 120ms, [](int) { return 0.7; }), 0.45);
}

TEST_F(Governed, BeginsWithinAFifthOfASecond) {
  share_on_time(1s, 0ms, [](int) { return 1.0; });
  share_on_time(200ms, 120ms, [](int) { return 0.0; });
  EXPECT_GE(governor_.wish().eighths, 4);
}

// The slots then wait for a few starved concentrators, which no queue shows.
TEST_F(Governed, TakesNoneBackOnWhileAllAreMissed) {
  share_on_time(500ms, 120ms, [](int) { return 0.0; });
  for (int step = 0; step < 100; ++step) {
    const wire::Shed before = governor_.wish();
    share_on_time(50ms, 0ms, [](int) { return 0.0; });
    ASSERT_GE(governor_.wish(), before);
  }
  EXPECT_EQ(governor_.wish().eighths, wire::Shed::most);
}

TEST_F(Governed, EndsTheDeepestSheddingWithinASecond) {
  share_on_time(6s, 300ms, [](int) { return 0.0; });
  ASSERT_GE(governor_.wish().eighths, wire::Shed::most - 1);
  share_on_time(800ms, 0ms, [](int) { return 1.0; });
  EXPECT_EQ(governor_.wish().eighths, 0);
  share_on_time(1s, 0ms, [](int) { return 1.0; });
  EXPECT_FALSE(governor_.is_strained());
}

}  // namespace
}  // namespace meridian::estimator
