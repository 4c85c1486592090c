#include "grid/controls.hpp"

#include <gtest/gtest.h>

#include "grid/model_codec.hpp"

namespace meridian::grid {
namespace {

// From a 220 kV bus: a step-up, a transformer to a feeder with a small generator, a three-winding unit, a
// phase shifter and a line.
Network one_of_each_transformer() {
  Network network;
  for (const double kv : {220.0, 18.0, 20.0, 1.0, 110.0, 13.8, 220.0})
    network.buses.push_back({.number = static_cast<std::int32_t>(network.buses.size()),
                             .base_kv = kv,
                             .zero_injection = kv == 1});
  network.buses[2].load_pu = 0.4;
  network.generators = {{.bus = 1, .power_max_pu = 3}, {.bus = 2, .power_max_pu = 0.02}};
  for (const auto& [from, to] : {std::pair{0, 1}, {0, 2}, {0, 3}, {4, 3}, {5, 3}, {0, 6}})
    network.branches.push_back({.from = from, .to = to, .impedance_pu = {0, 0.1}, .transformer = true});
  network.branches[1].shift_rad = to_radians(150);
  network.branches[5].shift_rad = to_radians(4);
  network.branches.push_back({.from = 0, .to = 6, .impedance_pu = {0, 0.1}});
  return network;
}

TEST(Controls, ByDefaultMoveButForVectorGroups) {
  std::vector<BranchIndex> branches;
  for (const TapChanger& changer : find_tap_changers(one_of_each_transformer())) {
    branches.push_back(changer.branch);
    EXPECT_EQ(changer.tap, (Range{0.85, 1.15}));
    EXPECT_EQ(changer.shift_rad.is_fixed(), changer.branch != 5);
    EXPECT_EQ(changer.is_step_up, changer.branch == 0 || changer.branch == 4);
  }
  EXPECT_EQ(branches, (std::vector{0, 1, 2, 3, 4, 5}));
  EXPECT_EQ(susceptance_range_pu({.shunt_pu = {0, -0.5}}), (Range{-1, 0}));
}

TEST(Controls, StatedRangesOverrideTheDefaultsAndHoldTheModelsSetting) {
  Network network = one_of_each_transformer();
  network.branches[0].tap_range = {1.02, 1.1};
  network.branches[1].tap_range = {1.05, 1.05};
  const std::vector<TapChanger> changers = find_tap_changers(network);
  EXPECT_EQ(changers.at(0).branch, 0);
  EXPECT_EQ(changers.at(0).tap, (Range{1, 1.1}));
  EXPECT_EQ(changers.at(1).branch, 2);
}

TEST(Controls, ChangeAModelsFormatAndHashOnlyWhereStated) {
  constexpr std::size_t format_at = 4;
  Model model{.network = one_of_each_transformer()};
  const ModelPtr plain = seal(model);
  EXPECT_EQ(static_cast<int>(encode_model(*plain)[format_at]), 1);
  EXPECT_EQ(decode_model(encode_model(*plain))->tap_changers.size(), 6);

  model.network.branches[0].tap_range = {0.9, 1.1};
  model.network.branches[5].shift_range_rad = {-0.5, 0.5};
  model.network.buses[4].shunt_range_pu = {0, 1};
  model.network.buses[3].zero_injection_confirmed = true;
  const Bytes bytes = encode_model(*seal(model));
  EXPECT_EQ(static_cast<int>(bytes[format_at]), 3);
  const ModelPtr again = decode_model(bytes);
  EXPECT_NE(again->hash, plain->hash);
  EXPECT_EQ(again->tap_changers.size(), 6);
  EXPECT_EQ(encode_model(*again), bytes);
}

}  // namespace
}  // namespace meridian::grid
