#include "simulation/world/operation.hpp"

#include <map>
#include <ranges>

#include "grid/controls.hpp"
#include "grid/power_flow.hpp"

namespace meridian::simulation {
namespace {

constexpr double tap_step = 0.00625;  // The usual changer has 32 steps over ±10%.
constexpr double shift_step_rad = to_radians(0.5);
constexpr double shunt_bank_max_mvar = 25;

// Each area's generators follow its loads, so that no large grid has to carry a whole area's change.
void redispatch(grid::Network& network, Dice dice, double share) {
  const auto factor = [share](Dice own, double least, double most) {
    return 1 + share * (own.between(least, most) - 1);
  };
  const auto level_at = [&](grid::BusIndex bus) {
    return factor(dice(0), 0.75, 0.95) * factor(dice(1, network.buses[bus].area), 0.92, 1.08);
  };
  for (grid::BusIndex bus = 0; bus < std::ssize(network.buses); ++bus) {
    Complex& load_pu = network.buses[bus].load_pu;
    load_pu *= level_at(bus) * factor(dice(2, bus), 0.75, 1.25);
    load_pu.imag(load_pu.imag() * factor(dice(3, bus), 0.8, 1.2));
  }
  struct Output {
    double due_pu = 0, drawn_pu = 0;
  };
  std::map<std::int32_t, Output> areas;
  std::vector<std::pair<grid::Generator*, double>> running;
  for (grid::Generator& generator : network.generators) {
    const double due_pu = generator.power_pu.real() * level_at(generator.bus);
    if (!generator.in_service || due_pu <= 0) {
      generator.power_pu.real(due_pu);
      continue;
    }
    running.emplace_back(&generator, due_pu * factor(dice(4, running.size()), 0.75, 1.25));
    Output& area = areas[network.buses[generator.bus].area];
    area.due_pu += due_pu;
    area.drawn_pu += running.back().second;
  }
  for (const auto& [generator, drawn_pu] : running) {
    const Output& area = areas[network.buses[generator->bus].area];
    const double most_pu = std::max(generator->power_max_pu, generator->power_pu.real());
    generator->power_pu.real(std::min(drawn_pu * area.due_pu / area.drawn_pu, most_pu));
  }
}

}  // namespace

Controls::Controls(const grid::Model& model, Dice dice) {
  add_transformers(model, dice(0));
  add_shunts(model.network, dice(1));
}

// In a mesh, a change of ratio drives a current round the loop. No operator lets that overload a unit, so one
// with next to no impedance, such as the middle leg of a star, stays where it is.
void Controls::add_transformers(const grid::Model& model, Dice dice) {
  constexpr double rating_min_mva = 200;  // Many cases give none.
  const grid::Network& network = model.network;
  const auto dice_of_bank = [&](const grid::Branch& branch) {
    const grid::Bus& from = network.buses[branch.from];
    const grid::Bus& to = network.buses[branch.to];
    return dice(std::min(from.substation, to.substation), std::lround(from.base_kv + to.base_kv));
  };
  auto regulating = model.tap_changers | std::views::filter([](const auto& one) { return !one.is_step_up; });
  std::map<std::uint64_t, double> reaches;
  for (const grid::TapChanger& changer : regulating) {
    const grid::Branch& branch = network.branches[changer.branch];
    const double own =
        std::abs(branch.impedance_pu) * std::max(branch.rating_mva, rating_min_mva) / network.base_mva;
    double& reach = reaches.emplace(dice_of_bank(branch).bits(), own).first->second;
    reach = std::min(reach, own);
  }
  for (const grid::TapChanger& changer : regulating) {
    const grid::Branch& branch = network.branches[changer.branch];
    const Dice bank = dice_of_bank(branch);
    const auto rank_of = [&](grid::BusIndex bus) { return std::pair(network.buses[bus].base_kv, bus); };
    const double sign = rank_of(branch.from) > rank_of(branch.to) ? 1 : -1;
    const auto add = [&](Kind kind, grid::Range range, double step) {
      if (range.is_fixed()) return;
      controls_.push_back(
          {kind, changer.branch, range, sign * step, std::floor(reaches[bank.bits()] / step), bank(kind)});
    };
    add(Kind::tap, changer.tap, tap_step);
    add(Kind::shift, changer.shift_rad, shift_step_rad);
  }
}

void Controls::add_shunts(const grid::Network& network, Dice dice) {
  constexpr double banks_min = 4;
  constexpr double voltage_step_pu = 0.01;  // If the bus's neighbours held theirs.
  std::vector<double> strengths_pu(network.buses.size());
  for (const grid::Branch& branch : network.branches) {
    for (const grid::BusIndex bus : {branch.from, branch.to})
      strengths_pu[bus] += 1 / std::abs(branch.impedance_pu);
  }
  for (grid::BusIndex bus = 0; bus < std::ssize(network.buses); ++bus) {
    const grid::Range range = grid::susceptance_range_pu(network.buses[bus]);
    if (range.is_fixed()) continue;
    const double bank_pu =
        std::min({(range.most - range.least) / banks_min, shunt_bank_max_mvar / network.base_mva,
                  voltage_step_pu * strengths_pu[bus]});
    controls_.push_back({Kind::shunt, bus, range, bank_pu, 1, dice(bus)});
  }
}

// A setting that a scenario or a second case has put outside its range goes no further out.
void Controls::Control::move(grid::Network& network, double steps) const {
  const auto moved = [&](double setting) {
    return std::clamp(setting + step * std::clamp(std::round(steps), -steps_max, steps_max),
                      std::min(range.least, setting), std::max(range.most, setting));
  };
  if (kind == Kind::shunt) {
    Complex& shunt_pu = network.buses[index].shunt_pu;
    shunt_pu.imag(moved(shunt_pu.imag()));
  } else {
    double& setting = kind == Kind::tap ? network.branches[index].tap : network.branches[index].shift_rad;
    setting = moved(setting);
  }
}

// Most stand within five steps of the case, and one in eight anywhere within fourteen.
void Controls::displace(grid::Network& network, double share) const {
  for (const Control& control : controls_) {
    const double steps_max = control.dice(0).uniform() < 0.125 ? 14 : 5;
    control.move(network, share * control.dice(1).between(-steps_max, steps_max));
  }
}

// Up four steps and down again. A real changer takes 10 to 30 steps a day. These take about ten times as
// many, so that a run of a minute on a small grid meets some.
void Controls::step(grid::Network& network, double time_s) const {
  constexpr double steps_per_round = 8;
  for (const Control& control : controls_) {
    const double taken =
        time_s / control.dice(2).between(150, 450) + control.dice(3).between(0, steps_per_round);
    control.move(network, std::abs(std::remainder(taken, steps_per_round)) - steps_per_round / 4);
  }
}

grid::Network at_another_hour(const grid::Network& network, const Controls& controls, Dice dice) {
  constexpr double voltage_change_max_pu = 0.15;
  constexpr double voltage_min_pu = 0.9;  // No operator lets a bus sink further.
  grid::PowerFlow power_flow;
  const grid::PowerFlowResult usual = power_flow.solve(network);
  if (!usual.converged) return network;
  const auto is_near = [](Complex now_pu, Complex usual_pu) {
    return std::abs(std::abs(now_pu) - std::abs(usual_pu)) <= voltage_change_max_pu &&
           std::abs(now_pu) >= std::fmin(voltage_min_pu, 0.95 * std::abs(usual_pu));
  };
  for (const double share : {1.0, 0.7, 0.5, 0.25, 0.1}) {
    grid::Network other = network;
    redispatch(other, dice, share);
    controls.displace(other, share);
    const grid::PowerFlowResult flow = power_flow.solve(other, usual.voltages_pu);
    if (!flow.converged || !std::ranges::equal(flow.voltages_pu, usual.voltages_pu, is_near)) continue;
    for (std::size_t bus = 0; bus < other.buses.size(); ++bus)
      other.buses[bus].voltage_pu = flow.voltages_pu[bus];
    return other;
  }
  return network;
}

}  // namespace meridian::simulation
