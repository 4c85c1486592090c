#include "replica/solve/changeover.hpp"

#include <gtest/gtest.h>

#include <set>

namespace meridian::estimator {
namespace {

class ChangingOver : public ::testing::Test {
 protected:
  [[nodiscard]] switching::SettingPtr setting(std::uint8_t layout, Slot from_slot = 0,
                                              std::uint8_t orders = 0) const {
    return std::make_shared<switching::Setting>(
        switching::Setting{model,
                           {},
                           std::make_shared<grid::Arrangement>(grid::Arrangement{.key = {layout}}),
                           from_slot,
                           {orders}});
  }
  void advance(const std::vector<switching::SettingPtr>& planned, Slot present) {
    changeover.advance(planned, 0, present, [&](const auto& one) {
      return built.contains(one.arrangement->key[0]) ? std::optional<Slot>(0) : std::nullopt;
    });
  }
  [[nodiscard]] int layout_at(Slot slot) const { return changeover.at(slot)->arrangement->key[0]; }

  grid::ModelPtr model = std::make_shared<grid::Model>();
  std::set<int> built{0};
  Changeover changeover;
};

TEST_F(ChangingOver, SplitsThatComeFasterThanSolversAreBuiltStillTakeEffect) {
  for (std::uint8_t layout = 0; layout < 5; ++layout) advance({setting(layout, 10 + layout)}, 10 + layout);
  EXPECT_EQ(layout_at(20), 0);
  std::vector<switching::SettingPtr> wanted;
  changeover.add_wanted(wanted);
  EXPECT_EQ(wanted.size(), 2U);
  built.insert(1);
  advance({setting(5, 30)}, 30);
  EXPECT_EQ(layout_at(30), 1);
  built.insert(5);
  advance({setting(5, 30)}, 40);
  EXPECT_EQ(layout_at(40), 5);
  EXPECT_EQ(layout_at(20), 0) << "a correction has the state of its own time";
}

TEST_F(ChangingOver, ASplitThatWasUndoneMeanwhileNeverServes) {
  for (const std::uint8_t layout : {0, 1, 0}) advance({setting(layout)}, 10);
  built.insert(1);
  advance({setting(2)}, 11);
  EXPECT_EQ(layout_at(11), 0);
}

TEST_F(ChangingOver, AnOrderHoldsFromItsVerySlot) {
  const std::vector planned{setting(0), setting(1, 50, 1)};
  advance(planned, 10);
  built.insert(1);
  for (const Slot present : {20, 60}) {
    advance(planned, present);
    EXPECT_EQ(layout_at(49), 0);
    EXPECT_EQ(layout_at(50), 1);
  }
}

}  // namespace
}  // namespace meridian::estimator
