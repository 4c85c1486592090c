#include "grid/restructured.hpp"

#include "grid/cell_model.hpp"
#include "grid/equipment/anchors.hpp"
#include "grid/topology.hpp"

namespace meridian::grid {
namespace {

void apply_setting(const Structure::Setting& setting, Model& model) {
  if (setting.device == Device::shunt) return model.network.buses[setting.index].shunt_pu.imag(setting.value);
  Branch& branch = model.network.branches[setting.index];
  const bool is_ratio = setting.device == Device::tap;
  const double step = setting.value - std::exchange(is_ratio ? branch.tap : branch.shift_rad, setting.value);
  for (TapChanger& changer :
       std::ranges::equal_range(model.tap_changers, setting.index, {}, &TapChanger::branch)) {
    Range& range = is_ratio ? changer.tap : changer.shift_rad;
    const bool is_stated = (is_ratio ? branch.tap_range : branch.shift_range_rad) && !range.is_fixed();
    range = is_stated ? Range{std::min(range.least, setting.value), std::max(range.most, setting.value)}
                      : Range{range.least + step, range.most + step};
  }
}

// A cell's model lacks the generators at its rim.
void move_generator(Generator generator, const Structure::Move& move, Network& network) {
  generator.bus = move.from;
  const auto found = std::ranges::find_if(
      network.generators, [&](const Generator& other) { return other.fields() == generator.fields(); });
  if (found != network.generators.end()) found->bus = move.to;
}

void move_shunt(const Shunt& shunt, bool was_connected, Bus& from, Bus& to) {
  const Complex value_pu = shunt.sections.at(shunt.sections.position);
  Range own;
  for (const Complex step_pu : shunt.sections.values)
    own = {std::min(own.least, step_pu.imag()), std::max(own.most, step_pu.imag())};
  const Range before = susceptance_range_pu(to);
  to.shunt_range_pu = {before.least + own.least, before.most + own.most};
  to.shunt_pu += value_pu;
  if (!was_connected) return;
  const Range all = susceptance_range_pu(from);
  from.shunt_range_pu = {all.least - std::max(0.0, value_pu.imag()),
                         all.most - std::min(0.0, value_pu.imag())};
  from.shunt_pu -= value_pu;
}

// The operator's limits are for a bus as the model has it, and say nothing of its parts.
void lift_limits(const Structure::Move& move, Model& model) {
  const auto is_touched = [&](const InjectionLimit& limit) {
    return limit.bus == move.from || limit.bus == move.to;
  };
  if (std::erase_if(model.limits, is_touched) == 0) return;
  for (const BusIndex bus : {move.from, move.to}) {
    model.network.buses[bus].zero_injection = false;
    model.limits.push_back(InjectionLimit::none(bus));
  }
  std::ranges::sort(model.limits, {}, &InjectionLimit::bus);
}

void apply_moves(const Network& whole, std::span<const Structure::Move> moves, Model& model) {
  using enum Structure::Item;
  const Equipment& equipment = *whole.equipment;
  Network& network = model.network;
  const std::vector<bool> was_on_bus = nodes_on_their_buses(whole);
  for (const Structure::Move& move : moves) {
    Bus& from = network.buses[move.from];
    Bus& to = network.buses[move.to];
    lift_limits(move, model);
    switch (move.item) {
      case from_end:
        network.branches[move.index].from = move.to;
        break;
      case to_end:
        network.branches[move.index].to = move.to;
        break;
      case voltage_channel:
        model.channels[move.index].bus = move.to;
        break;
      case generator:
        move_generator(whole.generators[move.index], move, network);
        to.zero_injection = false;
        break;
      case load:
        from.load_pu -= equipment.loads[move.index].power_pu;
        to.load_pu += equipment.loads[move.index].power_pu;
        to.zero_injection = false;
        break;
      case shunt:
        move_shunt(equipment.shunts[move.index], was_on_bus[equipment.shunts[move.index].node], from, to);
    }
  }
  for (Channel& channel : model.channels) {
    if (channel.branch >= 0) channel.bus = bus_at(network.branches[channel.branch], channel.end);
  }
}

}  // namespace

Model restructured(const Model& model, const Structure& structure) {
  constexpr Complex tie_impedance_pu{0, 1e-3};
  Model result = model;
  Network& network = result.network;
  network.equipment.reset();
  for (const Structure::Section& section : structure.sections) {
    Bus bus = network.buses[section.bus];
    bus.number = section.number;
    bus.type = BusType::load;
    bus.load_pu = bus.shunt_pu = 0;
    bus.shunt_range_pu.reset();
    bus.zero_injection = false;  // An estimate has no row to name it by, if it fails.
    network.buses.push_back(std::move(bus));
  }
  for (const Structure::Setting& setting : structure.settings) apply_setting(setting, result);
  if (!structure.moves.empty()) apply_moves(whole_of(model).network, structure.moves, result);
  for (const auto* pairs : {&structure.said_joined, &structure.said_apart}) {
    for (const auto& [from, to] : *pairs)
      network.branches.push_back(
          {.from = from, .to = to, .impedance_pu = tie_impedance_pu, .in_service = false});
  }
  return result;
}

}  // namespace meridian::grid
