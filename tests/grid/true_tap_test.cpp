#include "grid/equipment/true_tap.hpp"

#include <gtest/gtest.h>

#include <random>

namespace meridian::grid {
namespace {

Steps<TapStep> steps_with(double ratio_step, double shift_step_deg, Complex impedance_pu) {
  Steps<TapStep> steps{.lowest = -16};
  for (int step = -16; step <= 16; ++step) {
    steps.values.push_back({1.02 * (1 + step * ratio_step), to_radians(330 + step * shift_step_deg),
                            impedance_pu * (1 + 0.01 * step + 0.002 * step * step)});
  }
  return steps;
}

TEST(TrueTap, IsFoundForEveryStepOfARatioAndAShiftUnderAnyLoad) {
  constexpr Complex impedance_pu{0.002, 0.06};
  const std::array taps{Tap{.steps = steps_with(0.00625, 0, impedance_pu)},
                        Tap{.steps = steps_with(0, 1.5, impedance_pu)}};
  std::mt19937_64 random(1);
  std::uniform_real_distribution<double> load_pu(-2, 2);
  for (int ratio_step = -16; ratio_step <= 16; ++ratio_step) {
    for (int shift_step = -16; shift_step <= 16; ++shift_step) {
      Branch real{.impedance_pu = impedance_pu, .tap = 1.02, .shift_rad = to_radians(330)};
      move_tap(real, taps[0], ratio_step);
      move_tap(real, taps[1], shift_step);
      const Complex current_pu{load_pu(random), load_pu(random) / 4};
      const Complex across = 1.0 / std::polar(real.tap, real.shift_rad) - real.impedance_pu * current_pu;
      const Complex fitted = 1.0 / (across + impedance_pu * current_pu);

      const TrueTap found = find_true_tap({taps[0].steps, taps[1].steps}, fitted, across).value_or(TrueTap{});
      ASSERT_EQ(found.steps, (std::vector{ratio_step, shift_step}));
      ASSERT_NEAR(found.ratio, real.tap, 1e-9);
      ASSERT_NEAR(found.shift_rad, real.shift_rad, 1e-9);
    }
  }
}

TEST(TrueTap, HasNoValueWithoutTheFlowOrTheVoltages) {
  const TapChangerSteps changers{steps_with(0.00625, 0, {0, 0.06})};
  EXPECT_FALSE(find_true_tap(changers, no_value, 1));
  EXPECT_FALSE(find_true_tap(changers, 1, no_value));
}

}  // namespace
}  // namespace meridian::grid
