#include "estimation/screening/fits.hpp"

#include <gtest/gtest.h>

#include <random>

namespace meridian::estimation {
namespace {

// The sides are made from batches and judged by single fits, so the two must agree to the bit.
TEST(Fits, ABatchGivesWhatEachPairDoesAlone) {
  std::mt19937 random(1);
  const auto between = [&](float least, float most) {
    return std::uniform_real_distribution(least, most)(random);
  };
  const auto draw = [&]() -> View {
    if (random() % 8 == 0) return {};
    const float variance = between(1e-7F, 1e-3F);
    return {std::polar(between(0.9F, 1.1F), between(0.5F, 0.6F)), variance,
            random() % 2 == 0 ? variance : variance * between(0.01F, 1)};
  };
  FitBatch batch;
  for (std::size_t count = 1; count <= FitBatch::size; ++count) {
    std::vector<std::pair<View, View>> pairs(count);
    for (std::size_t at = 0; at < count; ++at) {
      pairs[at] = {draw(), draw()};
      batch.set(at, pairs[at].first, pairs[at].second);
    }
    batch.evaluate(count);
    for (std::size_t at = 0; at < count; ++at) {
      const auto& [view, expected] = pairs[at];
      ASSERT_EQ(batch.both_exist(at), view.exists() && expected.exists());
      if (!batch.both_exist(at)) continue;
      ASSERT_EQ(batch.fit(at), fit_between(view, expected));
    }
  }
}

TEST(Fits, ATapOnTheWayExcusesAMissInSizeButNotInAngle) {
  const View behind_a_tap{{1, 0}, 1e-3F, 1e-6F};
  const View plain{{1, 0}, 1e-6F};
  const View larger{{1.03F, 0}, 1e-6F};
  const View turned{{1, 0.03F}, 1e-6F};
  EXPECT_GT(fit_between(larger, behind_a_tap), 0);
  EXPECT_EQ(fit_between(turned, behind_a_tap), fit_min);
  EXPECT_EQ(fit_between(larger, plain), fit_min);
}

}  // namespace
}  // namespace meridian::estimation
