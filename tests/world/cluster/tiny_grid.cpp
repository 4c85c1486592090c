#include "world/cluster/tiny_grid.hpp"

#include <fmt/core.h>

namespace meridian::world {

grid::Model make_ring(int buses) {
  grid::Model model;
  for (int bus = 0; bus < buses; ++bus) {
    model.network.buses.push_back({.number = bus + 1,
                                   .type = bus == 0 ? grid::BusType::reference : grid::BusType::load,
                                   .base_kv = 230,
                                   .load_pu = {0.5, 0.1},
                                   .substation = bus});
    model.network.branches.push_back({.from = bus, .to = (bus + 1) % buses, .impedance_pu = {0.01, 0.1}});
    model.stations.push_back({.id = static_cast<StationId>(bus + 1), .name = fmt::format("S{}", bus + 1)});
    using enum grid::ChannelKind;
    model.channels.push_back({bus, "V", voltage, bus});
    model.channels.push_back({bus, "I_NEXT", current, bus, bus, grid::End::from});
    model.channels.push_back({bus, "I_BACK", current, bus, (bus + buses - 1) % buses, grid::End::to});
  }
  model.network.generators.push_back({.bus = 0, .power_pu = {0.5 * buses, 0}});
  model.stations[0].signing = grid::Signing::ed25519;
  model.stations[1].signing = grid::Signing::mac;
  return model;
}

Complex true_voltage(grid::BusIndex bus, Slot slot) {
  return std::polar(1.0, to_radians(static_cast<double>(slot % 360) - 3.0 * bus));
}

Complex true_reading(const grid::Model& model, const grid::Channel& channel, Slot slot) {
  if (channel.kind == grid::ChannelKind::voltage) return true_voltage(channel.bus, slot);
  const grid::Branch& branch = model.network.branches[channel.branch];
  const grid::BranchAdmittance y = admittance_of(branch);
  const Complex from = true_voltage(branch.from, slot);
  const Complex to = true_voltage(branch.to, slot);
  return channel.end == grid::End::from ? y.ff * from + y.ft * to : y.tf * from + y.tt * to;
}

}  // namespace meridian::world
