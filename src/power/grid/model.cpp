#include "grid/model.hpp"

#include <cmath>
#include <numeric>
#include <set>
#include <unordered_set>

#include "grid/cell_model.hpp"
#include "grid/equipment/equipment.hpp"
#include "grid/injection_ranges.hpp"
#include "grid/model_codec.hpp"
#include "grid/topology.hpp"

namespace meridian::grid {
namespace {

bool finite(Complex value) { return std::isfinite(value.real()) && std::isfinite(value.imag()); }

bool is_ordered(const std::optional<Range>& range) {
  return !range || (std::isfinite(range->most - range->least) && range->least <= range->most);
}

template <class T>
bool indexes(std::int32_t index, const std::vector<T>& items) {
  return index >= 0 && index < std::ssize(items);
}

void check_buses(const Network& network) {
  std::unordered_set<std::int32_t> numbers;
  for (const Bus& bus : network.buses) {
    if (!numbers.insert(bus.number).second) throw Error("two buses have the number {}", bus.number);
    const bool sound = bus.type >= BusType::load && bus.type <= BusType::isolated && bus.base_kv >= 0 &&
                       std::isfinite(bus.base_kv) && finite(bus.load_pu) && finite(bus.shunt_pu) &&
                       finite(bus.voltage_pu) && indexes(bus.substation, network.buses) &&
                       !std::isinf(bus.latitude_deg) && !std::isinf(bus.longitude_deg) &&
                       is_ordered(bus.shunt_range_pu);
    if (!sound) throw Error("bus {} has a value out of range", bus.number);
  }
}

void check_branch(const Network& network, const Branch& branch) {
  if (!indexes(branch.from, network.buses) || !indexes(branch.to, network.buses) ||
      branch.from == branch.to) {
    throw Error("a branch doesn't join two buses of the network");
  }
  const auto sound = [&branch] {
    const BranchAdmittance y = admittance_of(branch);
    return finite(branch.impedance_pu) && finite(y.ff) && finite(y.ft) && finite(y.tf) && finite(y.tt) &&
           is_ordered(branch.tap_range) && (!branch.tap_range || branch.tap_range->least > 0) &&
           is_ordered(branch.shift_range_rad);
  };
  if (!(branch.tap > 0) || !std::isfinite(branch.tap) || !std::isfinite(branch.shift_rad) || !sound()) {
    throw Error("the branch from bus {} to bus {} has an impedance or tap out of range",
                network.buses[branch.from].number, network.buses[branch.to].number);
  }
}

void index_stations(Model& model) {
  model.by_id.clear();
  for (StationIndex index = 0; index < std::ssize(model.stations); ++index) {
    Station& station = model.stations[index];
    if (station.id == 0 || station.id > station_id_max || station.id < model.by_id.size()) {
      throw Error("station {} is out of range, out of order or listed twice", station.id);
    }
    if (station.signing > Signing::mac || station.rate < 0 || station.rate > station_rate_max ||
        station.paths < 1 || station.paths > station_paths_max) {
      throw Error("station {} has a rate, a number of paths or a way to sign out of range", station.id);
    }
    model.by_id.resize(station.id, -1);
    model.by_id.push_back(index);
    station.channel_count = 0;
  }
}

bool is_branch_end(const Network& network, BranchIndex branch, End end) {
  return indexes(branch, network.branches) && end <= End::to;
}

bool is_at_its_node(const Network& network, const Channel& channel) {
  return channel.node == -1 || (network.equipment && indexes(channel.node, network.equipment->nodes) &&
                                network.equipment->nodes[channel.node].bus == channel.bus);
}

void index_channels(Model& model) {
  const Network& network = model.network;
  StationIndex current = 0;
  std::set<std::string_view> names;
  for (const Channel& channel : model.channels) {
    if (!indexes(channel.station, model.stations) || channel.station < current) {
      throw Error("channels aren't grouped in the order of their stations");
    }
    if (std::exchange(current, channel.station) != channel.station) names.clear();
    Station& station = model.stations[current];
    ++station.channel_count;
    const bool placed =
        channel.kind == ChannelKind::voltage
            ? indexes(channel.bus, network.buses) && channel.branch == -1 && is_at_its_node(network, channel)
            : channel.kind == ChannelKind::current && is_branch_end(network, channel.branch, channel.end) &&
                  bus_at(network.branches[channel.branch], channel.end) == channel.bus;
    const bool weighted = channel.sigma_pu > 0 && channel.sigma_rel >= 0 &&
                          std::isfinite(channel.sigma_pu + channel.sigma_rel) && finite(channel.correction);
    if (!placed || !weighted || !names.insert(channel.name).second) {
      throw Error("channel {} of station {} {}", channel.name, station.id,
                  !placed     ? "isn't at a bus or branch end of the network"
                  : !weighted ? "has a sigma or correction out of range"
                              : "is listed twice");
    }
  }
  ChannelIndex first = 0;
  for (Station& station : model.stations) {
    station.first_channel = first;
    first += station.channel_count;
  }
}

void note_listed_loads(Network& network) {
  for (Bus& bus : network.buses) bus.lists_load = false;
  if (!network.equipment) return;
  for (const Load& load : network.equipment->loads)
    network.buses[network.equipment->nodes[load.node].bus].lists_load = true;
}

void check_limits(const Model& model) {
  BusIndex last = -1;
  for (const InjectionLimit& limit : model.limits) {
    if (!indexes(limit.bus, model.network.buses) || std::exchange(last, limit.bus) >= limit.bus) {
      throw Error("a limit on an injection has no bus, is out of order or is listed twice");
    }
    if (const auto fault = fault_in(limit, model.network)) throw Error("{}", *fault);
  }
}

}  // namespace

void check_network(const Network& network) {
  if (network.buses.empty()) throw Error("the network has no buses");
  if (!(network.base_mva > 0) || !(network.nominal_hz > 0) ||
      !std::isfinite(network.base_mva + network.nominal_hz)) {
    throw Error("the network's base power and frequency must be positive");
  }
  check_buses(network);
  for (const Branch& branch : network.branches) check_branch(network, branch);
  for (const Generator& generator : network.generators) {
    if (!indexes(generator.bus, network.buses) || !finite(generator.power_pu) ||
        !std::isfinite(generator.power_max_pu) || !std::isfinite(generator.voltage_setpoint_pu)) {
      throw Error("a generator has a value out of range");
    }
  }
  if (network.equipment) check_equipment(*network.equipment, network);
}

ModelPtr seal(Model model) {
  check_network(model.network);
  for (Channel& channel : model.channels) {
    if (!model.network.equipment || channel.node == channel.bus) channel.node = -1;
  }
  if (!model.part) note_listed_loads(model.network);
  index_stations(model);
  index_channels(model);
  lift_limits_of_free_buses(model);
  check_limits(model);
  for (const Breaker& breaker : model.breakers) {
    if (!indexes(breaker.station, model.stations) ||
        !is_branch_end(model.network, breaker.branch, breaker.end)) {
      throw Error("breaker bit {} has no station or no branch end", breaker.bit_name);
    }
  }
  model.breakers_by_station.resize(model.breakers.size());
  std::iota(model.breakers_by_station.begin(), model.breakers_by_station.end(), 0);
  std::ranges::stable_sort(model.breakers_by_station, {},
                           [&](BreakerIndex i) { return model.breakers[i].station; });
  model.cells = CellMap(model.network);
  note_cells_of_stations(model);
  model.tap_changers = model.part ? tap_changers_on(model.part->branches, model.part->whole->tap_changers)
                                  : find_tap_changers(model.network);
  Bytes content = encode_model(model);
  // The same rows under another whole are another model: its estimates name that whole, by its positions.
  if (model.part) Writer{content}(model.part->whole->hash, model.part->cell);
  model.hash = sha256(content);
  model.older_hash = !model.part && needs_format_3(model) ? sha256(encode_older_part(model)) : model.hash;
  content.clear();
  Writer{content}(model.stations, model.channels, model.breakers, model.network.base_mva,
                  model.network.nominal_hz);
  for (const Bus& bus : model.network.buses) Writer{content}(bus.base_kv);
  for (const Channel& channel : model.channels) {
    if (!channel.terms.empty()) Writer{content}(channel.station, channel.name, channel.terms);
  }
  model.wiring = sha256(content);
  return std::make_shared<const Model>(std::move(model));
}

}  // namespace meridian::grid
