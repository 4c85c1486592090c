#include "node/thread_worker.hpp"

#include <gtest/gtest.h>

#include <future>

namespace meridian::node {
namespace {

TEST(ThreadWorker, CallsNothingBackOnceItIsDestroyed) {
  net::Loop loop;
  bool called = false;
  std::promise<void> worked;
  std::optional<ThreadWorker> worker(std::in_place, loop, wall_clock, "test", 1, Precedence::ordinary);
  worker->submit([&] { worked.set_value(); }, [&](Instant) { called = true; });
  worked.get_future().wait();
  worker.reset();
  loop.run_turn();
  EXPECT_FALSE(called);
}

}  // namespace
}  // namespace meridian::node
