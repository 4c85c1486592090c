#include "simulation/world/casting.hpp"

#include <numeric>
#include <ranges>
#include <set>

#include "base/error.hpp"
#include "grid/power_flow.hpp"
#include "grid/topology.hpp"
#include "simulation/world/circuit.hpp"
#include "simulation/world/grid_truth.hpp"

namespace meridian::simulation {
namespace {

using grid::BranchIndex;
using grid::BusIndex;
using grid::StationIndex;

// A random choice is made again if the power flow can't bear it.
constexpr int attempts_max = 30;

std::span<const grid::Channel> channels_of(const grid::Model& model, StationIndex station) {
  return std::span(model.channels)
      .subspan(model.stations[station].first_channel, model.stations[station].channel_count);
}

class Caster {
 public:
  Caster(Plot& plot, const grid::Model& model, const grid::Network& network,
         std::span<const Complex> voltages_pu)
      : plot_(plot),
        event_(plot.event),
        model_(model),
        network_(network),
        voltages_pu_(voltages_pu),
        topology_(network) {}

  void cast() {
    if (is_of_scada(event_.what) || event_.what == What::bus_split) {
      cast_switches();
    } else if (changes_grid(event_.what)) {
      cast_grid_event();
      if (model_.network.equipment && event_.what != What::tap_move) list_opened_switches();
    } else if (event_.what == What::own_concentrator) {
      cast_concentrator();
    } else if (event_.what == What::blame) {
      cast_blame();
    } else {
      plot_.stations = select_stations();
    }
  }

 private:
  [[noreturn]] void refuse(std::string_view cause) const { throw Error("{}: {}", event_.origin, cause); }

  [[nodiscard]] BusIndex named_bus(int number) const {
    const BusIndex bus = topology_.find_bus(number);
    if (bus < 0) refuse(fmt::format("the model has no bus {}", number));
    return bus;
  }

  // Breadth first, so nearest first.
  [[nodiscard]] std::vector<BusIndex> buses_around(BusIndex centre) const {
    std::vector<BusIndex> order{centre};
    std::vector<bool> seen(network_.buses.size());
    seen[centre] = true;
    for (std::size_t next = 0; next < order.size(); ++next) {
      for (const grid::BranchEnd& end : topology_.ends_at(order[next])) {
        if (seen[end.far_bus] || !network_.branches[end.branch].in_service) continue;
        seen[end.far_bus] = true;
        order.push_back(end.far_bus);
      }
    }
    return order;
  }

  void choose_region() {
    std::set<std::string> regions;
    for (const grid::Station& station : model_.stations) {
      if (!station.concentrators.empty()) regions.insert(station.concentrators.front());
    }
    plot_.concentrator = event_.selection.region;
    if (plot_.concentrator == "any" && !regions.empty()) {
      plot_.concentrator = *std::next(regions.begin(), plot_.dice(1).bits() % regions.size());
    }
    if (!regions.contains(plot_.concentrator)) {
      refuse(fmt::format("no station has {} as its first concentrator", plot_.concentrator));
    }
  }

  void put_nearest_first(std::vector<StationIndex>& stations, int bus_number) const {
    const auto bus_of = [&](StationIndex station) { return channels_of(model_, station).front().bus; };
    const std::vector<BusIndex> order =
        buses_around(bus_number == 0 ? bus_of(stations.front()) : named_bus(bus_number));
    std::vector<std::size_t> rank(network_.buses.size(), order.size());
    for (std::size_t i = 0; i < order.size(); ++i) rank[order[i]] = i;
    std::ranges::stable_sort(stations, {}, [&](StationIndex station) { return rank[bus_of(station)]; });
  }

  std::vector<StationIndex> select_stations() {
    const Selection& selection = event_.selection;
    std::vector<StationIndex> stations(selection.ids.empty() ? model_.stations.size() : 0);
    std::iota(stations.begin(), stations.end(), 0);
    for (const StationId id : std::set(selection.ids.begin(), selection.ids.end())) {
      stations.push_back(model_.find_station(id));
      if (stations.back() < 0) refuse(fmt::format("the model has no station {}", id));
    }
    if (!selection.region.empty()) choose_region();
    std::erase_if(stations, [&](StationIndex index) {
      const grid::Station& station = model_.stations[index];
      const bool in_region = plot_.concentrator.empty() || (!station.concentrators.empty() &&
                                                            station.concentrators[0] == plot_.concentrator);
      const bool of_kind =
          selection.among == Among::any || station.is_signed() == (selection.among == Among::signed_only);
      if (!of_kind && !selection.ids.empty()) {
        refuse(fmt::format("station {} is {}, so this can't touch it", station.id,
                           station.is_signed() ? "signed" : "unsigned"));
      }
      return !in_region || !of_kind || station.channel_count == 0;
    });
    if (stations.empty()) refuse("no station fits");

    plot_.dice(2).shuffle(stations);
    if (selection.near) put_nearest_first(stations, *selection.near);
    std::size_t count = selection.count.value_or(stations.size());
    if (selection.share) count = std::max(1L, std::lround(*selection.share * model_.stations.size()));
    stations.resize(std::min(count, stations.size()));
    return stations;
  }

  void cast_concentrator() {
    choose_region();
    for (StationIndex index = 0; index < std::ssize(model_.stations); ++index) {
      const grid::Station& station = model_.stations[index];
      const auto position = std::ranges::find(station.concentrators, plot_.concentrator);
      if (position != station.concentrators.end() &&
          position - station.concentrators.begin() < station.paths) {
        plot_.stations.push_back(index);
      }
    }
  }

  // The liars are the unsigned stations within three branches of what a victim measures: enough to cover
  // everyone who could speak up for it.
  void cast_blame() {
    plot_.victims = select_stations();
    std::set<BusIndex> ring;
    for (const StationIndex victim : plot_.victims) {
      for (const grid::Channel& channel : channels_of(model_, victim)) ring.insert(channel.bus);
    }
    for (int step = 0; step < 3; ++step) {
      for (const BusIndex bus : std::vector(ring.begin(), ring.end())) {
        for (const grid::BranchEnd& end : topology_.ends_at(bus)) ring.insert(end.far_bus);
      }
    }
    std::set<StationIndex> liars;
    for (const grid::Channel& channel : model_.channels) {
      if (ring.contains(channel.bus) && !model_.stations[channel.station].is_signed()) {
        liars.insert(channel.station);
      }
    }
    for (const StationIndex victim : plot_.victims) liars.erase(victim);
    plot_.stations.assign(liars.begin(), liars.end());
  }

  // Loaded branches that the selected stations measure. A reported trip needs one with a breaker bit.
  std::vector<BranchIndex> candidate_branches() {
    constexpr double loaded_pu = 0.1;
    const bool tripping = event_.what == What::line_trip;
    std::set<BranchIndex> measured;
    for (const StationIndex station : select_stations()) {
      for (const grid::Channel& channel : channels_of(model_, station)) {
        if (channel.kind != grid::ChannelKind::current) continue;
        const grid::Branch& branch = network_.branches[channel.branch];
        if (branch.transformer != tripping &&
            std::abs(current_into(branch, channel.end, voltages_pu_)) > loaded_pu) {
          measured.insert(channel.branch);
        }
      }
    }
    std::set<BranchIndex> with_breaker;
    for (const grid::Breaker& breaker : model_.breakers) {
      if (measured.contains(breaker.branch)) with_breaker.insert(breaker.branch);
    }
    if (tripping && event_.reported && std::ssize(with_breaker) >= event_.branches) measured = with_breaker;
    return {measured.begin(), measured.end()};
  }

  [[nodiscard]] std::vector<BusIndex> candidate_buses() const {
    if (event_.bus != 0) return {named_bus(event_.bus)};
    std::set<BusIndex> buses;
    if (event_.what == What::fault) {
      for (const grid::Channel& channel : model_.channels) buses.insert(channel.bus);
    } else {
      double total_pu = 0;
      for (const grid::Generator& generator : network_.generators) total_pu += generator.power_pu.real();
      for (const grid::Generator& generator : network_.generators) {
        if (generator.in_service && generator.power_pu.real() * network_.generators.size() >= total_pu) {
          buses.insert(generator.bus);
        }
      }
    }
    return {buses.begin(), buses.end()};
  }

  void choose_branches(Dice dice) {
    if (event_.bus != 0) {
      const auto end = topology_.find_end(named_bus(event_.bus), named_bus(event_.to_bus), event_.circuit);
      if (!end) {
        refuse(fmt::format("no single branch joins bus {} to bus {}; check to_bus and circuit", event_.bus,
                           event_.to_bus));
      }
      plot_.branches = {end->branch};
      return;
    }
    plot_.branches = candidate_branches();
    if (std::ssize(plot_.branches) < event_.branches) refuse("too few loaded, measured branches fit");
    dice.shuffle(plot_.branches);
    plot_.branches.resize(event_.branches);
  }

  void choose_buses(Dice dice) {
    const std::vector<BusIndex> candidates = candidate_buses();
    if (candidates.empty()) refuse("no bus fits");
    const BusIndex bus = candidates[dice.bits() % candidates.size()];
    plot_.buses = {bus};
    if (event_.what == What::generator_trip &&
        std::ranges::count(network_.generators, bus, &grid::Generator::bus) == 0) {
      refuse(fmt::format("bus {} has no generator", event_.bus));
    }
    if (event_.what != What::island) return;
    plot_.buses = buses_around(bus);
    plot_.buses.resize(std::min<std::size_t>(event_.buses, plot_.buses.size()));
    const std::set inside(plot_.buses.begin(), plot_.buses.end());
    plot_.branches.clear();
    for (const BusIndex member : plot_.buses) {
      for (const grid::BranchEnd& end : topology_.ends_at(member)) {
        if (!inside.contains(end.far_bus)) plot_.branches.push_back(end.branch);
      }
    }
  }

  void cast_grid_event() {
    if (event_.what >= What::wrong_impedances) return;
    for (int attempt = 0; attempt < attempts_max; ++attempt) {
      if (event_.what == What::line_trip || event_.what == What::tap_move) {
        choose_branches(plot_.dice(3, attempt));
      } else {
        choose_buses(plot_.dice(3, attempt));
      }
      if (event_.bus != 0 || event_.what == What::fault) return;
      grid::Network changed = network_;
      apply(plot_, changed);
      if (grid::PowerFlow().solve(changed, voltages_pu_).converged) return;
    }
    refuse(fmt::format("the power flow has no solution for any of {} choices", attempts_max));
  }

  void list_opened_switches() {
    const grid::Equipment& equipment = *model_.network.equipment;
    std::set<grid::NodeIndex> ends;
    for (const BranchIndex branch : plot_.branches)
      ends.insert({equipment.branches[branch].from, equipment.branches[branch].to});
    ends.erase(ends.begin(), ends.lower_bound(static_cast<grid::NodeIndex>(network_.buses.size())));
    for (grid::SwitchIndex index = 0; index < std::ssize(equipment.switches); ++index) {
      const grid::Switch& device = equipment.switches[index];
      if (device.closed && (ends.contains(device.from) || ends.contains(device.to)))
        plot_.switches.push_back(index);
    }
  }

  // No operator splits a bus so that the grid parts or collapses.
  [[nodiscard]] bool is_bearable(const Switches& cut) const {
    grid::Network changed = network_;
    const Wiring wiring = rewire(changed, cut);
    return std::ranges::max(find_islands(changed)) == std::ranges::max(find_islands(network_)) &&
           grid::PowerFlow()
               .solve(changed, wiring.spread(std::vector(voltages_pu_.begin(), voltages_pu_.end())))
               .converged;
  }

  void choose_splits() {
    const std::vector<Switches> switches = switches_by_bus(model_.network);
    std::vector<BusIndex> buses(switches.size());
    std::iota(buses.begin(), buses.end(), 0);
    plot_.dice(4).shuffle(buses);
    if (event_.bus != 0) buses.assign(attempts_max, named_bus(event_.bus));
    const std::size_t wanted = event_.bus != 0 ? 1 : event_.splits;
    for (std::size_t at = 0; at < buses.size() && plot_.buses.size() < wanted; ++at) {
      const Switches cut = draw_split(model_.network, buses[at], switches[buses[at]], plot_.dice(5, at));
      if (cut.empty() || (event_.what == What::bus_split && !is_bearable(cut))) continue;
      plot_.buses.push_back(buses[at]);
      plot_.switches.insert(plot_.switches.end(), cut.begin(), cut.end());
    }
    if (plot_.buses.size() < wanted)
      refuse("too few buses have two bars that can be parted with the grid left whole");
  }

  void cast_switches() {
    if (!model_.network.equipment) refuse("the model has no switches; `init --substations` gives it some");
    const grid::Equipment& equipment = *model_.network.equipment;
    const bool is_routine = event_.what == What::switching;
    plot_.switches = is_routine ? spare_switches(equipment) : Switches(equipment.switches.size());
    if (!is_routine) std::iota(plot_.switches.begin(), plot_.switches.end(), 0);
    plot_.dice(6).shuffle(plot_.switches);
    if (is_routine && plot_.switches.empty())
      refuse("the model has no open switch that can close to no effect");
    if (is_routine) return;
    plot_.switches.resize(
        event_.what == What::bus_split ? 0 : std::min<std::size_t>(event_.switches, plot_.switches.size()));
    choose_splits();
  }

  Plot& plot_;
  const Event& event_;
  const grid::Model& model_;
  const grid::Network& network_;
  std::span<const Complex> voltages_pu_;
  grid::Topology topology_;
};

}  // namespace

void cast(Plot& plot, const grid::Model& model, const grid::Network& network,
          std::span<const Complex> voltages_pu) {
  Caster(plot, model, network, voltages_pu).cast();
}

void design_bend(Plot& plot, const grid::Model& model, const grid::Network& network,
                 std::span<const Complex> voltages_pu) {
  std::vector<bool> owned(model.stations.size());
  for (const StationIndex station : plot.stations) owned[station] = !model.stations[station].is_signed();
  std::vector<bool> heeded(model.stations.size());
  for (std::size_t i = 0; i < heeded.size(); ++i) {
    heeded[i] = !owned[i] && (plot.event.heed == Heed::everyone || !model.stations[i].is_signed());
  }
  for (const StationIndex victim : plot.victims) heeded[victim] = false;

  std::vector<Complex> change(voltages_pu.begin(), voltages_pu.end());
  for (Complex& value : change) value *= std::polar(1.0, to_radians(plot.event.degrees)) - 1.0;
  if (plot.event.heed != Heed::nobody) {
    std::vector<bool> watching;
    watching.reserve(model.channels.size());
    for (const grid::Channel& channel : model.channels) watching.push_back(heeded[channel.station]);
    change = unseen_change(network, model.channels, watching, std::move(change));
    if (plot.event.within_limits) {
      // Sections that have split off come after the model's buses, and go by their own equipment.
      std::vector<grid::InjectionRange> ranges = grid::injection_ranges({.network = network});
      std::ranges::copy(grid::injection_ranges(model) | std::views::take(ranges.size()), ranges.begin());
      change = plausible_change(network, model.channels, watching, std::move(ranges), voltages_pu, change);
    }
  }

  constexpr double unnoticeable_sigmas = 0.02;
  plot.bend_pu.resize(model.channels.size());
  std::vector<bool> moved(model.stations.size());
  for (std::size_t i = 0; i < model.channels.size(); ++i) {
    const grid::Channel& channel = model.channels[i];
    if (!owned[channel.station]) continue;
    const Complex bend = channel.kind == grid::ChannelKind::voltage
                             ? change[channel.bus]
                             : current_into(network.branches[channel.branch], channel.end, change);
    if (std::abs(bend) <= unnoticeable_sigmas * channel.sigma_pu) continue;
    plot.bend_pu[i] = bend;
    moved[channel.station] = true;
  }
  if (plot.event.what == What::own_concentrator) return;
  std::erase_if(plot.stations, [&](StationIndex station) { return !moved[station]; });
}

}  // namespace meridian::simulation
