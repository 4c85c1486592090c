#include "solver/memory.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace meridian::solver {
namespace {

TEST(Streams, KeepTheirContentsWhileOthersComeAndGo) {
  std::mt19937 random(1);
  std::vector<Stream<int>> arrays(24);
  for (int step = 0; step < 300; ++step) {
    Stream<int>& array = arrays[random() % arrays.size()];
    if (!array.empty()) {
      ASSERT_EQ(std::ranges::count(array, std::ssize(array)), std::ssize(array));
    }
    const auto size = static_cast<int>(1 + random() % (1 << (12 + step % 9)));
    array = Stream<int>(size, size);
    ASSERT_EQ(address_of(array.data()) % cache_line, 0U);
  }
}

}  // namespace
}  // namespace meridian::solver
