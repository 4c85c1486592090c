#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/log.hpp"
#include "world/cluster/trial.hpp"

namespace meridian::world {
namespace {

constexpr int batches = 10;
#ifdef __SANITIZE_ADDRESS__
constexpr int seeds_per_batch = 3;
#else
constexpr int seeds_per_batch = 24;
#endif

class Seeds : public ::testing::TestWithParam<int> {};

TEST_P(Seeds, KeepEveryPromise) {
  log::configure("world", log::Level::silent);
  for (int seed = GetParam() * seeds_per_batch + 1; seed <= (GetParam() + 1) * seeds_per_batch; ++seed) {
    const Trial trial = run_trial(seed);
    EXPECT_TRUE(trial.violations.empty())
        << fmt::format("world_seeds {} --verbose\n{}\n{}", seed, fmt::join(trial.story, "\n"),
                       fmt::join(trial.violations, "\n"));
    EXPECT_GT(trial.estimates, 10U);
    EXPECT_GT(trial.acknowledged, 40U);
  }
}

INSTANTIATE_TEST_SUITE_P(World, Seeds, ::testing::Range(0, batches));

TEST(World, ASeedReplaysExactly) {
  log::configure("world", log::Level::silent);
  const Trial first = run_trial(7);
  EXPECT_NE(run_trial(8).history, first.history);
  const Trial again = run_trial(7);
  EXPECT_EQ(again.history, first.history);
  EXPECT_EQ(again.story, first.story);
}

}  // namespace
}  // namespace meridian::world
