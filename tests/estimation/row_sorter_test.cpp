#include "estimation/files/row_sorter.hpp"

#include <gtest/gtest.h>

namespace meridian::estimation {
namespace {

TEST(RowSorter, MergesManyRunsThatAreLongerThanItsBuffers) {
  constexpr int count = 100'003;  // A prime, so that the steps below visit every time once.
  RowSorter sorter(20'000);
  for (std::int64_t i = 0; i < count; ++i) {
    const auto time = static_cast<int>(i * 7919 % count);
    sorter.add({.time = Instant{Duration{time}}, .channel = time});
  }
  for (int time = 0; time < count; ++time) ASSERT_EQ(sorter.next().value().channel, time);
  EXPECT_FALSE(sorter.next());
}

}  // namespace
}  // namespace meridian::estimation
