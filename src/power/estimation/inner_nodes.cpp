#include "estimation/inner_nodes.hpp"

#include <map>

#include "estimation/limits.hpp"

namespace meridian::estimation {
namespace {

// Units in parallel have the same. Three-winding ones each have a star, so those of a substation count as
// one.
std::pair<std::int32_t, std::int32_t> bank_of(const grid::Network& network, const grid::TapChanger& changer) {
  const auto name_of = [&](grid::BusIndex bus) {
    return network.buses[bus].is_star() ? -1 - network.buses[bus].substation : bus;
  };
  const grid::Branch& branch = network.branches[changer.branch];
  return std::minmax({name_of(branch.from), name_of(branch.to)});
}

}  // namespace

double reach_of(const grid::TapChanger& changer, const grid::Branch& branch) {
  const double ratio = std::max(branch.tap / changer.tap.least, changer.tap.most / branch.tap);
  const double turn_rad = std::min(changer.shift_rad.reach_from(branch.shift_rad), std::numbers::pi);
  return std::abs(std::polar(ratio, turn_rad) - 1.0);
}

double sigma_for_reach(double reach) {
  constexpr double high_voltage_pu = 1.1;
  return high_voltage_pu * reach / alarm_sigmas;
}

std::vector<solver::InnerNode> inner_nodes_of(const grid::Model& model) {
  // Units in parallel move together, so their weak rows must together say no more than one would.
  std::map<std::pair<std::int32_t, std::int32_t>, int> units;
  for (const grid::TapChanger& changer : model.tap_changers) ++units[bank_of(model.network, changer)];
  // So do all those that hang on one bus, as they answer to its voltage. The ones with a sensor behind them
  // speak of that bus. The others only give their own far bus a value.
  std::vector<bool> is_read(model.network.buses.size());
  for (const grid::Channel& channel : model.channels) {
    if (channel.kind == grid::ChannelKind::voltage) is_read[channel.bus] = true;
  }
  std::vector<int> speakers(is_read.size());
  for (const grid::TapChanger& changer : model.tap_changers) {
    const grid::Branch& branch = model.network.branches[changer.branch];
    if (is_read[branch.to]) ++speakers[branch.from];
    if (is_read[branch.from]) ++speakers[branch.to];
  }
  const auto count_at = [&](grid::BusIndex bus, grid::BusIndex behind) {
    return is_read[behind] ? speakers[bus] : 1;
  };
  std::vector<solver::InnerNode> nodes;
  for (const grid::TapChanger& changer : model.tap_changers) {
    const grid::Branch& branch = model.network.branches[changer.branch];
    const int in_step = std::max({units[bank_of(model.network, changer)], count_at(branch.from, branch.to),
                                  count_at(branch.to, branch.from)});
    nodes.push_back({changer.branch, in_step * square(sigma_for_reach(reach_of(changer, branch)))});
  }
  return nodes;
}

}  // namespace meridian::estimation
