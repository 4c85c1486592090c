#include "grid/switching.hpp"

#include <gtest/gtest.h>

namespace meridian::grid {
namespace {

TEST(SwitchingState, TheOperatorsWordHoldsOverScadas) {
  const SwitchingState state({{Device::branch, 7, 0, Quality::good, true},
                              {Device::branch, 7, 1},
                              {Device::branch, 3, 1},
                              {Device::branch, 3, 0}});
  ASSERT_EQ(state.positions().size(), 2U);
  EXPECT_FALSE(state.find(Device::branch, 7)->is_closed());
  EXPECT_FALSE(state.find(Device::branch, 3)->is_closed());
  EXPECT_EQ(state.find(Device::tap, 7), nullptr);
}

TEST(SwitchingState, ItsCodeIsShortAndReadsBack) {
  std::vector<Position> positions{{Device::tap, 12, 0.975, Quality::good, true}};
  for (int index = 0; index < 50'000; index += 50)
    positions.push_back({Device::switch_, index, index % 100 == 0 ? 1.0 : 0.0, Quality(index % 3)});
  const SwitchingState state(positions);
  EXPECT_LT(state.code().size(), 2'020U);
  const SwitchingState back = SwitchingState::from_code(state.code());
  EXPECT_TRUE(std::ranges::equal(back.positions(), state.positions(), [](const auto& one, const auto& other) {
    return one.key() == other.key() && one.value == other.value && one.quality == other.quality &&
           one.is_signed == other.is_signed;
  }));
  EXPECT_EQ(back, state);
  EXPECT_NE(back, SwitchingState());
  EXPECT_THROW(SwitchingState::from_code(ByteView(state.code()).first(100)), Malformed);
}

}  // namespace
}  // namespace meridian::grid
