#include "grid/formats/cgmes/transformers.hpp"

#include <array>

#include "grid/formats/cgmes/classes.hpp"

namespace meridian::grid::cgmes {
namespace {

// Resistance and reactance, or conductance and susceptance, each have a factor of their own.
Complex scaled(Complex value, Complex factors) {
  return {value.real() * factors.real(), value.imag() * factors.imag()};
}

double reactance_limit_ohms(const Object& changer, std::string_view limit) {
  return changer.number(fmt::format("PhaseTapChanger{}Linear.{}",
                                    changer.type() == "PhaseTapChangerLinear" ? "" : "Non", limit),
                        0);
}

double rated_kv_of(const Object& end) {
  const double kv = end.number("PowerTransformerEnd.ratedU");
  if (kv <= 0) end.fail("its ratedU should be positive");
  return kv;
}

}  // namespace

// What one step does to its winding.
struct Transformers::Effect {
  double ratio = 1;
  double shift_rad = 0;
  Complex series{1, 1};
  Complex magnetising{1, 1};
};

struct Transformers::Changer {
  Label label;
  Steps<Effect> steps;
  std::size_t side = 0;
};

Transformers::Transformers(const Objects& all, double base_mva, SolvedZeros& zeros)
    : base_mva_(base_mva),
      zeros_(zeros),
      ends_(all, {"PowerTransformerEnd"}, "PowerTransformerEnd.PowerTransformer"),
      ratio_changers_(all, "RatioTapChanger.TransformerEnd"),
      phase_changers_(all, "PhaseTapChanger.TransformerEnd"),
      ratio_points_(all, {"RatioTapChangerTablePoint"}, "RatioTapChangerTablePoint.RatioTapChangerTable"),
      phase_points_(all, {"PhaseTapChangerTablePoint"}, "PhaseTapChangerTablePoint.PhaseTapChangerTable"),
      solved_steps_(all, {"SvTapStep"}, "SvTapStep.TapChanger") {}

ObjectList Transformers::ends_of(const Object& unit) const {
  ObjectList ends(ends_.to(&unit).begin(), ends_.to(&unit).end());
  std::ranges::stable_sort(ends, {},
                           [](const Object* end) { return end->whole("TransformerEnd.endNumber"); });
  if (ends.size() < 2) unit.fail("it has {} windings", ends.size());
  return ends;
}

// False unless a table has every step.
bool Transformers::read_table(const Object& changer, Steps<Effect>& steps) const {
  const auto points = changer.type() == "RatioTapChanger"
                          ? ratio_points_.to(changer.link("RatioTapChanger.RatioTapChangerTable"))
                          : phase_points_.to(changer.link("PhaseTapChangerTabular.PhaseTapChangerTable"));
  std::vector<bool> listed(steps.values.size());
  for (const Object* point : points) {
    const int step = point->whole("TapChangerTablePoint.step");
    if (!steps.has(step)) continue;
    const auto factor = [&](std::string_view percent) { return 1 + point->number(percent, 0) / 100; };
    listed[step - steps.lowest] = true;
    steps.values[step - steps.lowest] = {
        point->number("TapChangerTablePoint.ratio", 1),
        to_radians(point->number("PhaseTapChangerTablePoint.angle", 0)),
        {factor("TapChangerTablePoint.r"), factor("TapChangerTablePoint.x")},
        {factor("TapChangerTablePoint.g"), factor("TapChangerTablePoint.b")}};
  }
  return std::ranges::count(listed, false) == 0;
}

// A phase shifter's reactance runs from its winding's at no shift to xMax at the greatest, with the square of
// the voltage that it adds.
void Transformers::apply_formulas(const Object& changer, double reactance_ohms, Steps<Effect>& steps) {
  const std::string_view type = changer.type();
  if (type == "PhaseTapChangerTabular") changer.fail("its table lacks some of its steps");
  const int neutral = changer.whole("TapChanger.neutralStep");
  const bool is_linear = type == "PhaseTapChangerLinear";
  std::vector<double> added;
  for (int offset = steps.lowest - neutral; Effect & effect : steps.values) {
    const double count = offset++;
    effect = {};
    if (type == "RatioTapChanger") {
      effect.ratio = 1 + count * changer.number("RatioTapChanger.stepVoltageIncrement") / 100;
    } else if (type == "PhaseTapChangerAsymmetrical") {
      const double boost = count * changer.number("PhaseTapChangerNonLinear.voltageStepIncrement") / 100;
      const Complex ratio =
          1.0 +
          boost * std::polar(
                      1.0, to_radians(changer.number("PhaseTapChangerAsymmetrical.windingConnectionAngle")));
      effect = {std::abs(ratio), std::arg(ratio)};
      added.push_back(std::abs(boost));
    } else {
      effect.shift_rad =
          is_linear
              ? count * to_radians(changer.number("PhaseTapChangerLinear.stepPhaseShiftIncrement"))
              : 2 * std::atan(count * changer.number("PhaseTapChangerNonLinear.voltageStepIncrement") / 200);
      added.push_back(std::abs(std::sin(effect.shift_rad / 2)));
    }
  }

  const double most_ohms = reactance_limit_ohms(changer, "xMax");
  const double added_max = added.empty() ? 0 : std::ranges::max(added);
  if (added_max == 0 || reactance_ohms <= 0 || most_ohms <= 0) return;
  const double least_ohms = reactance_limit_ohms(changer, "xMin");
  // Some writers mean by these the reactances at the lowest and highest steps. The winding's is then half
  // way.
  const bool runs_end_to_end = least_ohms > 0 && std::abs(least_ohms + most_ohms - 2 * reactance_ohms) <
                                                     0.01 * std::abs(most_ohms - least_ohms);
  for (std::size_t step = 0; step < added.size(); ++step) {
    const double share = static_cast<double>(step) / std::max(1.0, static_cast<double>(added.size()) - 1);
    const double ohms = runs_end_to_end
                            ? std::lerp(least_ohms, most_ohms, share)
                            : std::lerp(reactance_ohms, most_ohms, std::pow(added[step] / added_max, 2));
    steps.values[step].series.imag(ohms / reactance_ohms);
  }
}

Transformers::Changer Transformers::read_changer(const Object& changer, double reactance_ohms) const {
  if (class_named(changer.type()).role != Role::part)
    changer.fail("a tap changer of this class isn't supported");
  const auto [lowest, highest] =
      std::minmax({changer.whole("TapChanger.lowStep"), changer.whole("TapChanger.highStep")});
  if (highest - lowest >= steps_max) changer.fail("a tap changer can have at most {} steps", steps_max);
  Steps<Effect> steps{.lowest = lowest, .values = std::vector<Effect>(highest - lowest + 1)};
  const std::string_view set = changer.has("TapChanger.step") ? "TapChanger.step" : "TapChanger.normalStep";
  if (const Object* solved = solved_steps_.only(&changer, "SvTapStep.position")) {
    const int step = solved->whole("SvTapStep.position"), scheduled = changer.whole(set, step);
    steps.position = !steps.has(scheduled)        ? step
                     : step == 0 && !steps.has(0) ? scheduled
                                                  : zeros_.choose(changer, step, scheduled);
  } else {
    steps.position = changer.whole(set);
  }
  if (!steps.has(steps.position))
    changer.fail("it is at step {}, and its steps run from {} to {}", steps.position, lowest, highest);
  if (!read_table(changer, steps)) apply_formulas(changer, reactance_ohms, steps);
  if (std::ranges::min(steps.values, {}, &Effect::ratio).ratio <= 0)
    changer.fail("its ratio should be positive at every step");
  return {changer.label(), std::move(steps)};
}

Transformer Transformers::between(Winding from, Winding to) const {
  const std::array windings{from, to};
  std::array<double, 2> rated_ratios{1, 1}, base_ohms{};
  std::array<Complex, 2> magnetising_pu{};
  Complex series_pu;  // Like those, at the rated voltages.
  for (std::size_t side = 0; side < 2 && windings.at(side).end != nullptr; ++side) {
    const Object& end = *windings.at(side).end;
    rated_ratios.at(side) = rated_kv_of(end) / windings.at(side).base_kv;
    base_ohms.at(side) = std::pow(rated_kv_of(end), 2) / base_mva_;
    series_pu += Complex{end.number("PowerTransformerEnd.r", 0), end.number("PowerTransformerEnd.x")} /
                 base_ohms.at(side);
    magnetising_pu.at(side) =
        Complex{end.number("PowerTransformerEnd.g", 0), end.number("PowerTransformerEnd.b", 0)} *
        base_ohms.at(side);
  }
  // CGMES 3.0 puts a winding's reactance before xMin, but some writers give only xMin.
  for (std::size_t side = 0; side < 2 && series_pu.imag() == 0; ++side) {
    for (const Object* changer : phase_changers_.to(windings.at(side).end))
      series_pu.imag(reactance_limit_ohms(*changer, "xMin") / base_ohms.at(side));
  }
  std::vector<Changer> changers;
  for (std::size_t side = 0; side < 2; ++side) {
    for (const Backlinks* kind : {&ratio_changers_, &phase_changers_}) {
      const auto of_kind = kind->to(windings.at(side).end);
      if (of_kind.size() > 1) of_kind[1]->fail("its winding already has such a tap changer");
      if (!of_kind.empty())
        changers.emplace_back(read_changer(*of_kind[0], series_pu.imag() * base_ohms.at(side))).side = side;
    }
  }

  const auto branch_with = [&](const Changer* moved, int step) {
    std::array ratios = rated_ratios;
    std::array shunts_pu = magnetising_pu;
    Branch branch{.circuit = "", .impedance_pu = series_pu, .transformer = true};
    for (const Changer& changer : changers) {
      const Effect& effect = changer.steps.at(&changer == moved ? step : changer.steps.position);
      ratios.at(changer.side) *= effect.ratio;
      shunts_pu.at(changer.side) = scaled(shunts_pu.at(changer.side), effect.magnetising);
      branch.shift_rad += changer.side == 0 ? effect.shift_rad : -effect.shift_rad;
      branch.impedance_pu = scaled(branch.impedance_pu, effect.series);
    }
    // Moving the second winding's ratio to the first side scales the impedance by its square.
    branch.tap = ratios[0] / ratios[1];
    branch.impedance_pu *= ratios[1] * ratios[1];
    // The core is between the windings, whichever of them lists it. ENTSO-E's models were solved so.
    const Complex core_pu = shunts_pu[0] + shunts_pu[1];
    const double first_share = to.end == nullptr ? 0 : 0.5;
    branch.from_shunt_pu = core_pu * first_share / (ratios[0] * ratios[0]);
    branch.to_shunt_pu = core_pu * (1 - first_share) / (ratios[1] * ratios[1]);
    return branch;
  };
  Transformer transformer{branch_with(nullptr, 0)};
  for (const Changer& changer : changers) {
    Tap& tap = transformer.taps.emplace_back(
        Tap{.label = changer.label, .steps = {changer.steps.lowest, changer.steps.position}});
    for (int step = changer.steps.lowest; changer.steps.has(step); ++step) {
      const Branch branch = branch_with(&changer, step);
      tap.steps.values.push_back({branch.tap, branch.shift_rad, branch.impedance_pu});
    }
  }
  return transformer;
}

}  // namespace meridian::grid::cgmes
