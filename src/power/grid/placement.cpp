#include "grid/placement.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

#include "grid/arrangement.hpp"
#include "grid/coverage.hpp"
#include "grid/topology.hpp"

namespace meridian::grid {
namespace {

constexpr std::size_t wire_name_bytes = 16;

// I7_3 is the current from bus 7 into the case's third branch.
std::string name_at_end(char letter, const Network& network, BranchIndex branch, End end) {
  std::string name =
      fmt::format("{}{}_{}", letter, network.buses[bus_at(network.branches[branch], end)].number, branch + 1);
  if (name.size() > wire_name_bytes)
    name = fmt::format("{}{}_{}", letter, end == End::from ? 'F' : 'T', branch + 1);
  return name;
}

// Buses are often named after their substation, with a number: "FORKS 1" and "FORKS 2".
std::string station_name(const Network& network, const BusSet& buses) {
  const Bus& first = network.buses[buses.front()];
  const std::size_t blank = first.name.rfind(' ');
  const bool numbered = blank != std::string::npos && first.name.substr(blank) == " 1";
  if (first.name.empty() || first.name.size() > name_bytes_max) return fmt::format("Bus {}", first.number);
  return numbered ? first.name.substr(0, first.name.find_last_not_of(' ', blank) + 1) : first.name;
}

// Transformers join hundreds of buses in some cases, which is more than one device's configuration can list.
std::vector<BusSet> split_large(const Network& network, const std::vector<BusSet>& substations) {
  constexpr std::size_t channels_max = 500;
  const Topology topology(network);
  std::vector<BusSet> parts;
  for (const BusSet& buses : substations) {
    parts.emplace_back();
    std::size_t channels = 0;
    for (const BusIndex bus : buses) {
      const std::size_t own = 1 + topology.ends_at(bus).size();
      if (channels > 0 && channels + own > channels_max) {
        parts.emplace_back();
        channels = 0;
      }
      parts.back().push_back(bus);
      channels += own;
    }
  }
  return parts;
}

std::vector<BusSet> choose_substations(const Network& network, const PlacementOptions& options) {
  std::vector<BusSet> substations = buses_by_substation(network);
  if (!options.whole_substations) {
    substations.clear();
    for (BusIndex bus = 0; bus < std::ssize(network.buses); ++bus) substations.push_back({bus});
  }
  for (BusSet& buses : substations) {
    std::erase_if(buses, [&](BusIndex bus) { return network.buses[bus].type == BusType::isolated; });
  }
  substations = split_large(network, substations);
  const std::vector<BusSet> sights = sights_of_groups(network, substations);
  const std::size_t most = options.stations > 0 ? options.stations : station_id_max;
  const std::size_t least =
      options.stations > 0
          ? most
          : std::min(station_count_for(static_cast<int>(network.buses.size())), station_id_max);

  Coverage coverage(network);
  std::vector<int> chosen;
  const auto unknown = [&](BusIndex bus) { return coverage.known(bus) ? 0.0 : 1.0; };
  choose_greedily(sights, unknown, most, options.seed, coverage, chosen);
  // The rest go where the fewest stations see a bus, so that one lost link hides little.
  const auto seldom_seen = [&](BusIndex bus) { return std::pow(0.25, coverage.times_seen(bus)); };
  choose_greedily(sights, seldom_seen, least - std::min(least, chosen.size()), options.seed, coverage,
                  chosen);

  std::ranges::sort(chosen);
  std::vector<BusSet> groups;
  groups.reserve(chosen.size());
  for (const int substation : chosen) groups.push_back(substations[substation]);
  return groups;
}

// By bus: its bus bars other than its anchor, but for those that are cut off at import.
std::vector<std::vector<NodeIndex>> further_bars(const Network& network) {
  std::vector<std::vector<NodeIndex>> bars(network.buses.size());
  if (!network.equipment) return bars;
  const std::vector<Node>& nodes = network.equipment->nodes;
  DisjointSets sections = sections_at_import(*network.equipment);
  for (auto node = static_cast<NodeIndex>(bars.size()); node < std::ssize(nodes); ++node) {
    if (nodes[node].is_bus_bar && sections.find(node) == nodes[node].bus)
      bars[nodes[node].bus].push_back(node);
  }
  return bars;
}

std::size_t share_of_stations(const Model& model, double share) {
  return std::lround(std::clamp(share, 0.0, 1.0) * static_cast<double>(model.stations.size()));
}

// Signed stations come first: they are the backbone's, and only their word on a breaker can keep an anchor.
void add_breakers(Model& model, const PlacementOptions& options) {
  std::vector<StationIndex> order(model.stations.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::shuffle(order, std::mt19937_64(options.seed));
  std::ranges::stable_partition(order,
                                [&](StationIndex station) { return model.stations[station].is_signed(); });
  order.resize(share_of_stations(model, options.breaker_share));
  std::ranges::sort(order);
  for (const Channel& channel : model.channels) {
    if (channel.kind != ChannelKind::current || !std::ranges::binary_search(order, channel.station)) continue;
    model.breakers.push_back({channel.station, name_at_end('B', model.network, channel.branch, channel.end),
                              channel.branch, channel.end});
  }
}

}  // namespace

int station_count_for(int buses) {
  return std::clamp(static_cast<int>(std::lround(buses * 3200.0 / 11000)), 1, station_id_max);
}

int concentrator_count_for(int stations) { return std::max(3, (stations + 40) / 80); }

Model equip_stations(Network network, const std::vector<BusSet>& groups) {
  if (groups.size() > station_id_max) throw Error("a site can have at most {} stations", station_id_max);
  Model model{.network = std::move(network)};
  const Topology topology(model.network);
  const std::vector<std::vector<NodeIndex>> bars = further_bars(model.network);
  for (const BusSet& buses : groups) {
    const auto station = static_cast<StationIndex>(model.stations.size());
    const auto first_channel = static_cast<ChannelIndex>(model.channels.size());
    for (const BusIndex bus : buses) {
      model.channels.push_back(
          {station, fmt::format("V{}", model.network.buses[bus].number), ChannelKind::voltage, bus});
      for (const NodeIndex bar : bars[bus]) {
        model.channels.push_back({.station = station,
                                  .name = fmt::format("V{}", model.network.equipment->nodes[bar].number),
                                  .bus = bus,
                                  .node = bar});
      }
      for (const BranchEnd& end : topology.ends_at(bus)) {
        model.channels.push_back({station, name_at_end('I', model.network, end.branch, end.end),
                                  ChannelKind::current, bus, end.branch, end.end});
      }
    }
    model.stations.push_back(
        {.id = static_cast<StationId>(station + 1),
         .name = station_name(model.network, buses),
         .first_channel = first_channel,
         .channel_count = static_cast<ChannelIndex>(model.channels.size()) - first_channel});
  }
  return model;
}

std::vector<double> backbone_worth(const Network& network) {
  std::vector<double> worth;
  worth.reserve(network.buses.size());
  for (const Bus& bus : network.buses)
    worth.push_back(std::pow(std::clamp(bus.base_kv, 100.0, 345.0) / 100, 4));
  return worth;
}

std::vector<StationIndex> signing_order(const Model& model, const std::vector<double>& worth,
                                        std::size_t count, std::vector<StationIndex> first) {
  constexpr double second_view_worth = 0.05;
  constexpr double further_view_worth = 1e-4;
  const std::vector<BusSet> sights = sights_of_stations(model);
  Coverage coverage(model.network);
  for (const StationIndex station : first) coverage.add(sights[station]);
  const auto gain = [&](BusIndex bus) {
    if (!coverage.known(bus)) return worth[bus];
    return worth[bus] * (coverage.times_seen(bus) == 1 ? second_view_worth : further_view_worth);
  };
  choose_greedily(sights, gain, count - std::min(count, first.size()), 1, coverage, first);
  // Stations that measure only currents see nothing alone, and come last.
  for (StationIndex station = 0; station < std::ssize(sights) && first.size() < count; ++station) {
    if (sights[station].empty() && std::ranges::count(first, station) == 0) first.push_back(station);
  }
  return first;
}

Model place_stations(Network network, const PlacementOptions& options) {
  const std::vector<BusSet> groups = choose_substations(network, options);
  Model model = equip_stations(std::move(network), groups);
  for (Channel& channel : model.channels) channel.sigma_rel = calibrated_sigma_rel;
  for (const StationIndex station :
       signing_order(model, backbone_worth(model.network), share_of_stations(model, options.signed_share))) {
    model.stations[station].signing = options.signing;
  }
  add_breakers(model, options);
  return model;
}

}  // namespace meridian::grid
