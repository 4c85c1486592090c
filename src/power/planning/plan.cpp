#include "planning/plan.hpp"

#include <algorithm>
#include <numeric>
#include <set>

#include "grid/placement.hpp"
#include "planning/anchors.hpp"
#include "planning/loose_bounds.hpp"

namespace meridian::planning {
namespace {

using grid::Model;

std::vector<std::int32_t> first_indices(std::size_t count) {
  std::vector<std::int32_t> indices(count);
  std::iota(indices.begin(), indices.end(), 0);
  return indices;
}

// New stations take the ids that follow the highest in use, or if those run out, the gaps.
void append_stations(Model& model, const Model& source, const std::vector<StationIndex>& stations) {
  std::set<StationId> used;
  for (const grid::Station& station : model.stations) used.insert(station.id);
  if (used.size() + stations.size() > grid::station_id_max) {
    throw Error("a plan can weigh at most {} stations and places for them", grid::station_id_max);
  }
  StationId id = used.empty() ? 0 : *used.rbegin();
  for (const StationIndex index : stations) {
    while (id == 0 || !used.insert(id).second) id = id % grid::station_id_max + 1;
    grid::Station station = source.stations[index];
    for (grid::Channel channel :
         std::span(source.channels).subspan(station.first_channel, station.channel_count)) {
      channel.station = static_cast<StationIndex>(model.stations.size());
      model.channels.push_back(std::move(channel));
    }
    station.id = id;
    station.first_channel = static_cast<grid::ChannelIndex>(model.channels.size()) - station.channel_count;
    model.stations.push_back(std::move(station));
  }
}

// Puts the stations in order of id, and gives each one's former position.
std::vector<StationIndex> sort_stations(Model& model) {
  std::vector<StationIndex> former = first_indices(model.stations.size());
  std::ranges::sort(former, {}, [&](StationIndex index) { return model.stations[index].id; });
  std::vector<StationIndex> position(former.size());
  for (StationIndex index = 0; index < std::ssize(former); ++index) position[former[index]] = index;
  std::ranges::sort(model.stations, {}, &grid::Station::id);
  for (grid::Channel& channel : model.channels) channel.station = position[channel.station];
  for (grid::Breaker& breaker : model.breakers) breaker.station = position[breaker.station];
  std::ranges::stable_sort(model.channels, {}, &grid::Channel::station);
  return former;
}

// The equations can determine a bus too roughly for the estimator to give it a value. Each such bus gets a
// station that sees it, and then the next if need be. Returns those that stay dark.
std::vector<BusIndex> light_dark_buses(const Model& existing, const Model& candidates,
                                       std::vector<StationIndex>& added) {
  const Observer observer(candidates);
  for (;;) {
    Model fleet = existing;
    append_stations(fleet, candidates, added);
    sort_stations(fleet);
    std::vector<BusIndex> dark = AnchorForecast(fleet).dark_with(first_indices(fleet.stations.size()));
    Flags is_chosen = observer.only(added);
    std::fill_n(is_chosen.begin(), existing.stations.size(), 1);
    std::set<BusIndex> newly_seen;
    for (const BusIndex bus : dark) {
      const std::vector<StationIndex>& seers = observer.seers_of(bus);
      const auto seer = std::ranges::find(seers, 0, [&](StationIndex station) { return is_chosen[station]; });
      if (seer == seers.end() || newly_seen.contains(bus)) continue;
      added.push_back(*seer);
      newly_seen.insert(observer.sight_of(*seer).begin(), observer.sight_of(*seer).end());
    }
    if (newly_seen.empty()) return dark;
  }
}

Model add_stations(const Model& existing, Plan& plan) {
  const grid::Network& network = existing.network;
  std::vector<grid::BusSet> places = grid::buses_by_substation(network);
  if (plan.options.station_per_bus) {
    places.clear();
    for (const BusIndex bus : first_indices(network.buses.size())) places.push_back({bus});
  }
  std::vector<BusIndex> targets = first_indices(network.buses.size());
  const auto isolated = [&](BusIndex bus) { return network.buses[bus].type == grid::BusType::isolated; };
  std::erase_if(targets, isolated);
  for (grid::BusSet& buses : places) std::erase_if(buses, isolated);
  std::erase(places, grid::BusSet{});

  Model candidates = existing;
  append_stations(candidates, grid::equip_stations(network, places), first_indices(places.size()));
  const auto fewest_of = [&](const Model& model) {
    return fewest_stations(model, first_indices(existing.stations.size()), targets, plan.options.time_limit);
  };
  plan.placement = fewest_of(candidates);
  std::vector<StationIndex>& added = plan.placement.added;
  const std::size_t unlit_count = added.size();
  plan.dark = light_dark_buses(existing, candidates, added);
  if (added.size() > unlit_count) {
    // Lighting what zero injections leave dark can take more stations than those saved.
    Model measured = candidates;
    for (grid::Bus& bus : measured.network.buses) bus.zero_injection = false;
    std::vector<StationIndex> direct = fewest_of(measured).added;
    if (direct.size() < added.size()) {
      std::vector<BusIndex> dark = light_dark_buses(existing, candidates, direct);
      if (direct.size() < added.size() && dark.size() <= plan.dark.size()) {
        added = std::move(direct);
        plan.dark = std::move(dark);
      }
    }
  }
  Model fleet = existing;
  append_stations(fleet, candidates, plan.placement.added);
  for (const StationIndex former : sort_stations(fleet))
    plan.is_new.push_back(former >= std::ssize(existing.stations) ? 1 : 0);
  return *grid::seal(std::move(fleet));
}

// The same stations, but that plain devices, which can't sign, are unsigned and measure nothing.
grid::ModelPtr signable_part(Model fleet) {
  std::erase_if(fleet.channels, [&](const grid::Channel& channel) {
    return !fleet.stations[channel.station].address.empty();
  });
  for (grid::Station& station : fleet.stations) {
    if (!station.address.empty()) station.signing = grid::Signing::none;
  }
  return grid::seal(std::move(fleet));
}

void choose_signed(const grid::ModelPtr& signable, AnchorForecast& anchors, Plan& plan) {
  const PlanOptions& options = plan.options;
  const Model& fleet = *signable;
  const auto can_sign = [&](StationIndex station) { return fleet.stations[station].address.empty(); };
  plan.signable = std::ranges::count_if(first_indices(fleet.stations.size()), can_sign);
  std::vector<StationIndex> first =
      options.sign_afresh ? std::vector<StationIndex>{} : signed_stations(fleet);
  if (options.budget && *options.budget < first.size()) {
    throw Error("the budget is {} stations, and {} are signed already; raise it, or plan with --afresh",
                *options.budget, first.size());
  }
  if (options.budget && *options.budget > fleet.stations.size()) {
    throw Error("the budget is {} stations, and the plan has only {}", *options.budget,
                fleet.stations.size());
  }
  std::vector<StationIndex> with_strategic = first;
  std::ranges::copy(fewest_stations(fleet, first, options.strategic, options.time_limit).added,
                    std::back_inserter(with_strategic));
  anchors.complete(with_strategic, options.strategic);
  plan.strategic_signing.assign(with_strategic.begin() + std::ssize(first), with_strategic.end());
  plan.budget =
      std::min(plan.signable,
               options.budget.value_or(std::max(with_strategic.size(), (fleet.stations.size() + 5) / 10)));

  // A strategic bus outweighs any number of others, so it comes first also if the budget is too small for
  // all.
  std::vector<double> worth = grid::backbone_worth(fleet.network);
  const double all_others = std::reduce(worth.begin(), worth.end());
  for (const BusIndex bus : options.strategic) worth[bus] = 100 * all_others;
  if (with_strategic.size() <= plan.budget) first = with_strategic;
  if (options.shrink_loose_bounds) LooseBoundForecast(signable).extend(first, plan.budget);
  anchors.extend(first, worth);
  plan.signing_order = grid::signing_order(fleet, worth, fleet.stations.size(), first);
  std::ranges::stable_partition(plan.signing_order, can_sign);
}

void sign_as_planned(const Plan& plan, Model& fleet) {
  for (std::size_t rank = 0; rank < plan.signing_order.size(); ++rank) {
    grid::Station& station = fleet.stations[plan.signing_order[rank]];
    if (rank >= plan.budget) station.signing = grid::Signing::none;
    if (rank < plan.budget && !station.is_signed()) station.signing = grid::Signing::ed25519;
  }
}

void weigh_budgets(AnchorForecast& anchors, Plan& plan) {
  const std::vector<grid::Bus>& buses = plan.model->network.buses;
  plan.backbone_kv = std::min(345.0, std::ranges::max(buses, {}, &grid::Bus::base_kv).base_kv);
  plan.backbone_buses =
      std::ranges::count_if(buses, [&](const grid::Bus& bus) { return bus.base_kv >= plan.backbone_kv; });
  std::set<std::size_t> sizes{0, plan.budget};
  for (const std::size_t percent : {1, 2, 5, 10, 15, 20, 30, 40, 50, 60, 70, 80, 90, 100}) {
    sizes.insert(std::min(plan.signable, (plan.signing_order.size() * percent + 50) / 100));
  }
  Observer observer(*plan.model);
  LooseBoundForecast forecast(plan.model);
  for (const std::size_t size : sizes) {
    const std::vector<StationIndex> stations(plan.signing_order.begin(),
                                             plan.signing_order.begin() + static_cast<std::ptrdiff_t>(size));
    const Flags is_signed = observer.only(stations);
    const Flags anchored = anchors.anchored_by(stations);
    BudgetStep& step = plan.budgets.emplace_back(BudgetStep{size});
    for (std::size_t bus = 0; bus < buses.size(); ++bus) {
      step.anchored += anchored[bus];
      if (buses[bus].base_kv >= plan.backbone_kv) step.backbone_anchored += anchored[bus];
    }
    for (const BusIndex bus : plan.options.strategic) step.strategic_anchored += anchored[bus];
    std::vector<double> bounds_pu = forecast.bounds_pu(anchored);
    if (size == plan.budget) plan.anchored = anchored;
    if (size == plan.budget) plan.loose_bounds_pu = bounds_pu;
    std::ranges::sort(bounds_pu);
    step.bound_median_pu = bounds_pu[bounds_pu.size() / 2];
    step.bound_90_pu = bounds_pu[bounds_pu.size() * 9 / 10];
    const auto seen_twice = [&](BusIndex bus) {
      return std::ranges::count_if(observer.seers_of(bus),
                                   [&](StationIndex seer) { return is_signed[seer] != 0; }) > 1;
    };
    for (const StationIndex station : stations)
      step.backed += std::ranges::any_of(observer.sight_of(station), seen_twice) ? 1 : 0;
  }
}

}  // namespace

Plan make_plan(Model existing, const PlanOptions& options) {
  for (grid::Bus& bus : existing.network.buses) bus.zero_injection &= options.zero_injections;
  const grid::ModelPtr sealed = grid::seal(std::move(existing));
  Plan plan{.options = options, .existing_stations = sealed->stations.size()};
  Observer observer(*sealed);
  plan.observable_before = std::ranges::count(observer.determined_by(observer.every_station()), 1);

  Model fleet = add_stations(*sealed, plan);
  const grid::ModelPtr signable = signable_part(fleet);
  AnchorForecast anchors(*signable);
  choose_signed(signable, anchors, plan);
  sign_as_planned(plan, fleet);
  plan.model = grid::seal(std::move(fleet));
  weigh_budgets(anchors, plan);
  plan.exposure = assess_exposure(*plan.model, options.time_limit);
  for (const BusIndex bus : plan.dark) plan.exposure.buses[bus] = {};
  return plan;
}

}  // namespace meridian::planning
