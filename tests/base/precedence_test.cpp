#include "base/precedence.hpp"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <sstream>
#include <thread>

#include "base/saturation.hpp"

namespace meridian {
namespace {

int own_cores() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  return CPU_COUNT(&cores);
}

TEST(Precedence, RealTimeThreadsLeaveACoreToTheRest) {
  share_machine_with_site();
  const int all = usable_cores();
  std::jthread([all] {
    // A machine that fills up changes the policy, at most once a second.
    bool real_time = false;
    int cores = 0;
    do {
      set_precedence(Precedence::delivering);
      real_time = sched_getscheduler(0) == SCHED_RR;
      cores = own_cores();
      set_precedence(Precedence::delivering);
    } while (real_time != (sched_getscheduler(0) == SCHED_RR));
    EXPECT_EQ(cores < all, real_time);
    EXPECT_TRUE(all >= 24 || !real_time);
  }).join();
}

TEST(Precedence, AThreadGivesUpWhatItInherited) {
  share_machine_with_site();
  const int all = usable_cores();
  const int policy = sched_getscheduler(0);
  std::jthread([=] {
    set_precedence(Precedence::delivering);
    std::jthread([=] {
      set_precedence(Precedence::ordinary);
      EXPECT_EQ(sched_getscheduler(0), policy);
      EXPECT_EQ(own_cores(), all);
    }).join();
  }).join();
}

TEST(Precedence, OnASharedMachineNoRoleStarvesThoseThatFeedIt) {
  share_machine_with_site();
  const auto niceness_of = [](Precedence precedence) {
    std::optional<int> niceness;  // None for a real-time thread.
    std::jthread([&] {
      set_precedence(precedence);
      if (sched_getscheduler(0) != SCHED_RR) niceness = getpriority(PRIO_PROCESS, gettid());
    }).join();
    return niceness;
  };
  for (const Precedence feeder : {Precedence::connecting, Precedence::forwarding, Precedence::saving}) {
    for (const Precedence fed : {Precedence::solving, Precedence::delivering})
      EXPECT_LE(niceness_of(feeder).value_or(-20), niceness_of(fed).value_or(20));
  }
}

TEST(Precedence, RealTimeSolvesRankWithDeliveryUnlessTheyYieldToTheirSources) {
  share_machine_with_site();
  std::jthread([] {
    // All are 0 without real-time threads. A machine that fills up changes that, at most once a second.
    const auto priority = [] {
      sched_param parameters{};
      sched_getparam(0, &parameters);
      return parameters.sched_priority;
    };
    const auto priority_of = [&](Precedence precedence) { return set_precedence(precedence), priority(); };
    int delivering = 0, forwarding = 0, solving = 0, yielding = 0, again = 0;
    do {
      delivering = priority_of(Precedence::delivering);
      forwarding = priority_of(Precedence::forwarding);
      solving = priority_of(Precedence::solving);
      let_solving_yield(true);
      yielding = priority();
      let_solving_yield(false);
      again = priority();
    } while (delivering != priority_of(Precedence::delivering));
    EXPECT_EQ(solving, delivering);
    EXPECT_EQ(again, delivering);
    EXPECT_EQ(yielding < forwarding, delivering > 0);
  }).join();
}

TEST(Precedence, BackgroundWorkIsIdleButForItsFloor) {
  bool may_raise = false;
  std::jthread([&] { may_raise = setpriority(PRIO_PROCESS, gettid(), -20) == 0; }).join();
  if (!may_raise || sched_getscheduler(0) != SCHED_OTHER) GTEST_SKIP() << "priorities can't be raised";
  std::jthread([] {
    set_precedence(Precedence::background);
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(60);
    for (const int policy : {SCHED_IDLE, SCHED_BATCH, SCHED_IDLE}) {
      while (sched_getscheduler(0) != policy) ASSERT_LT(std::chrono::steady_clock::now(), deadline);
    }
  }).join();
}

TEST(Saturation, BeginsAfterTwoFullSecondsAndEndsOnlyAfterThreeSecondsWithRoom) {
  cpu_set_t cores{};
  CPU_SET(1, &cores);
  Saturation saturation(cores);
  int user = 0, niced = 0, idle = 0, stolen = 0;
  const auto is_saturated_after = [&](int user_ticks, int niced_ticks = 0, int stolen_ticks = 0) {
    user += user_ticks;
    niced += niced_ticks;
    stolen += stolen_ticks;
    idle += 100 - user_ticks - niced_ticks - stolen_ticks;
    std::stringstream stat;
    stat << "cpu  1 2 3 4 5 6 7 8 0 0\ncpu0 0 0 0 " << 10 * user << " 0 0 0 0 0 0\ncpu1 " << user << ' '
         << niced << " 0 " << idle << " 0 0 0 " << stolen << " 0 0\nintr 5 4\nctxt 9\n";
    saturation.sample(stat);
    return saturation.is_saturated();
  };
  EXPECT_FALSE(is_saturated_after(100)) << "the counts since the machine began say nothing of now";
  for (const int busy : {100, 97, 97, 100}) EXPECT_FALSE(is_saturated_after(busy));
  EXPECT_FALSE(is_saturated_after(70, 30));
  EXPECT_FALSE(is_saturated_after(100));
  EXPECT_TRUE(is_saturated_after(70, 0, 29));
  for (const int busy : {90, 50, 50, 90, 50, 50}) EXPECT_TRUE(is_saturated_after(busy));
  EXPECT_FALSE(is_saturated_after(50));
}

}  // namespace
}  // namespace meridian
