#include "grid/equipment/true_tap.hpp"

#include <utility>

namespace meridian::grid {
namespace {

constexpr std::size_t combinations_max = 1 << 21;  // Four tap changers of 33 steps have half as many.

Complex setting_of(const TapStep& step) { return std::polar(step.tap, step.shift_rad); }

// What some steps make of the model's setting and impedance, as factors.
struct StepsEffect {
  Complex move = 1, growth = 1;
};

// Of every combination of steps. The first tap changer's step varies fastest.
std::vector<StepsEffect> effects_of(const TapChangerSteps& changers) {
  std::vector<StepsEffect> effects(1);
  for (const Steps<TapStep>& changer : changers) {
    if (!changer.has(changer.position) || effects.size() * changer.values.size() > combinations_max)
      return {};
    const TapStep& was = changer.at(changer.position);
    const std::vector<StepsEffect> before = std::exchange(effects, {});
    for (const TapStep& now : changer.values) {
      const StepsEffect own{setting_of(now) / setting_of(was), now.impedance_pu / was.impedance_pu};
      for (const auto& [move, growth] : before) effects.push_back({move * own.move, growth * own.growth});
    }
  }
  return effects;
}

}  // namespace

TapChangerSteps steps_on(const Equipment& equipment, BranchIndex branch) {
  TapChangerSteps changers;
  for (const Tap& tap : equipment.taps) {
    if (tap.branch == branch) changers.push_back(tap.steps);
  }
  return changers;
}

std::optional<TrueTap> find_true_tap(const TapChangerSteps& changers, Complex fitted, Complex across) {
  const std::vector<StepsEffect> effects = effects_of(changers);
  if (changers.empty() || effects.empty()) return std::nullopt;
  const TapStep& modelled = changers.front().at(changers.front().position);
  // The drop behind the tap is the current times the impedance, and the current is known.
  const auto setting_with = [&, drop = 1.0 / fitted - across](const StepsEffect& effect) {
    return 1.0 / (across + drop * effect.growth);
  };
  const auto miss_of = [&, stated = setting_of(modelled)](const StepsEffect& effect) {
    return std::norm(setting_with(effect) - stated * effect.move);
  };
  const auto best = std::ranges::min_element(effects, {}, miss_of);
  if (!std::isfinite(miss_of(*best))) return std::nullopt;

  // The shift stays in the turn that the model states it in.
  const Complex setting = setting_with(*best);
  TrueTap tap{{}, std::abs(setting), modelled.shift_rad + std::arg(setting / setting_of(modelled))};
  auto place = best - effects.begin();
  for (const Steps<TapStep>& changer : changers) {
    tap.steps.push_back(static_cast<std::int32_t>(changer.lowest + place % std::ssize(changer.values)));
    place /= std::ssize(changer.values);
  }
  return tap;
}

}  // namespace meridian::grid
