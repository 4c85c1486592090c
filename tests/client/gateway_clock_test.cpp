#include "client/gateway_clock.hpp"

#include <gtest/gtest.h>

namespace meridian::client {
namespace {

class GatewayClockTest : public ::testing::Test {
 protected:
  void hear(Duration behind) {
    for (const char* gateway : {"one", "two"}) clock.sample(gateway, machine_time() - behind, steady);
  }
  void listen(Duration span, Duration behind) {
    for (const Duration until = steady + span; steady < until; steady += 100ms) hear(behind);
  }
  [[nodiscard]] Instant machine_time() const { return Instant{1000h + steady}; }
  [[nodiscard]] Duration lag() const { return machine_time() - clock.now(machine_time(), steady); }

  GatewayClock clock;
  Duration steady = 1h;
};

TEST_F(GatewayClockTest, MessagesThatWaitedOutAPauseDoNotPutTheTimeBack) {
  for (Duration slower = 0ms; slower < 3s; slower += 100ms) {
    listen(3s, 1ms);
    listen(slower, 2ms);
    steady += 4s;
    for (Duration waited = 4s; waited > 3500ms; waited -= 100ms) hear(waited);
    steady += 1min;
    EXPECT_EQ(lag(), 0ms);
  }
}

TEST_F(GatewayClockTest, ClocksThatGoBackAreFollowedInAboutTwoSeconds) {
  for (Duration slower = 0ms; slower < 3s; slower += 100ms) {
    listen(3s, 1ms);
    listen(slower, 2ms);
    listen(2200ms, 10s);
    EXPECT_GT(lag(), 9s);
  }
}

TEST_F(GatewayClockTest, AGatewayThatReturnsWithItsClockPutRightIsBelievedAtOnce) {
  listen(3s, -10s);
  steady += 3s;
  for (const char* gateway : {"one", "two"}) clock.forget_if_old(gateway, steady);
  hear(1ms);
  EXPECT_EQ(lag(), 0ms);
}

}  // namespace
}  // namespace meridian::client
