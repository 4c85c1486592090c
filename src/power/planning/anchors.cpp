#include "planning/anchors.hpp"

#include <algorithm>

#include "estimation/topology/branch_states.hpp"
#include "estimation/topology/hidden_faults.hpp"
#include "grid/power_flow.hpp"

namespace meridian::planning {
namespace {

grid::ModelPtr solved_and_all_signed(grid::Model model) {
  if (const grid::PowerFlowResult flow = grid::PowerFlow().solve(model.network); flow.converged) {
    for (std::size_t bus = 0; bus < flow.voltages_pu.size(); ++bus)
      model.network.buses[bus].voltage_pu = flow.voltages_pu[bus];
  }
  for (grid::Station& station : model.stations) station.signing = grid::Signing::ed25519;
  return grid::seal(std::move(model));
}

}  // namespace

AnchorForecast::AnchorForecast(const grid::Model& model)
    : model_(solved_and_all_signed(model)), layout_(model_), estimator_(model_, {}), readings_(*model_) {
  std::vector<Complex> voltages_pu;
  voltages_pu.reserve(layout_.bus_count);
  for (const grid::Bus& bus : model_->network.buses) voltages_pu.push_back(bus.voltage_pu);
  for (grid::ChannelIndex channel = 0; channel < layout_.channel_count; ++channel)
    readings_.values_pu[channel] =
        layout_.rows->evaluate(channel, voltages_pu, layout_.rows->out_of_service());
}

estimation::StatePtr AnchorForecast::estimate_with(const std::vector<StationIndex>& stations) {
  std::ranges::fill(readings_.stations, estimation::StationReading{});
  for (const StationIndex station : stations) readings_.stations[station].unusable.reset();
  const estimation::Remembered nothing;
  return estimator_.solve_ahead(readings_, &nothing);  // This leaves no history.
}

std::vector<BusIndex> AnchorForecast::dark_with(const std::vector<StationIndex>& stations) {
  const estimation::StatePtr state = estimate_with(stations);
  std::vector<BusIndex> dark;
  for (BusIndex bus = 0; bus < layout_.bus_count; ++bus) {
    if (state->buses[bus].status == estimation::BusStatus::unobservable &&
        model_->network.buses[bus].voltage_pu != 0.0)
      dark.push_back(bus);
  }
  return dark;
}

Flags AnchorForecast::anchored_by(const std::vector<StationIndex>& stations) {
  const estimation::StatePtr state = estimate_with(stations);
  Flags anchored(layout_.bus_count);
  std::ranges::transform(state->buses, anchored.begin(), [](const estimation::BusState& bus) {
    return bus.status == estimation::BusStatus::anchored;
  });
  return anchored;
}

void AnchorForecast::complete(std::vector<StationIndex>& given, const std::vector<BusIndex>& buses) {
  for (std::ptrdiff_t before = -1; !buses.empty() && before < std::ssize(given);) {
    before = std::ssize(given);
    const Flags anchored = anchored_by(given);
    for (const BusIndex bus : buses) {
      if (anchored[bus] != 0) continue;
      for (const grid::ChannelIndex viewer : layout_.viewers_of[bus]) {  // Voltages come first.
        const auto place = std::ranges::find(given, layout_.meters[viewer].station) - given.begin();
        if (place < before) continue;
        if (place == std::ssize(given)) given.push_back(layout_.meters[viewer].station);
        break;
      }
    }
  }
}

// The estimator's rule for circles, less what zero injections add.
std::vector<std::vector<AnchorForecast::View>> AnchorForecast::views_by_station() const {
  const std::vector<std::int32_t> spurs = estimation::spur_widths(layout_);
  std::vector<std::vector<View>> views(model_->stations.size());
  for (grid::ChannelIndex channel = 0; channel < layout_.channel_count; ++channel) {
    const estimation::Meter& meter = layout_.meters[channel];
    if (!meter.is_current()) views[meter.station].push_back({meter.bus, true});
    if (!meter.is_current() || meter.voltage < 0) continue;
    const Complex voltage_pu = readings_.values_pu[meter.voltage];
    const Complex current_pu = readings_.values_pu[channel];
    if (!estimation::clearly_flows(layout_, channel, current_pu, voltage_pu)) continue;
    const grid::BranchEnd way{meter.branch, meter.end, meter.seen_bus};
    const estimation::HiddenFault fault =
        hidden_fault_on(layout_, spurs, {&way, 1}, {voltage_pu, current_pu, 0, std::abs(voltage_pu), true});
    views[meter.station].push_back({meter.seen_bus, fault == estimation::HiddenFault::ruled_out});
  }
  return views;
}

void AnchorForecast::extend(std::vector<StationIndex>& order, const std::vector<double>& worth) const {
  constexpr int enough = 2;
  constexpr std::array<double, enough + 1> shares{0, 0.3, 1};  // Of a bus's worth, by its views.
  const std::vector<std::vector<View>> views = views_by_station();
  std::vector<int> seen(layout_.bus_count);
  const auto add = [&](StationIndex station, int sign) {
    double gain = 0;
    for (const auto [bus, is_enough] : views[station]) {
      const int before = std::exchange(seen[bus], seen[bus] + sign * (is_enough ? enough : 1));
      gain += worth[bus] * (shares.at(std::min(seen[bus], enough)) - shares.at(std::min(before, enough)));
    }
    return gain;
  };
  Flags taken(views.size());
  std::vector<double> gains(views.size());
  const auto weigh = [&](StationIndex station) {
    gains[station] = 0;
    if (taken[station] != 0) return;
    gains[station] = add(station, 1);
    add(station, -1);
  };
  for (const StationIndex station : order) {
    taken[station] = 1;
    add(station, 1);
  }
  for (StationIndex station = 0; station < std::ssize(views); ++station) weigh(station);
  for (auto best = std::ranges::max_element(gains); best != gains.end() && *best > 0;
       best = std::ranges::max_element(gains)) {
    const StationIndex station = order.emplace_back(best - gains.begin());
    taken[station] = 1;
    add(station, 1);
    for (const View& view : views[station]) {
      for (const grid::ChannelIndex viewer : layout_.viewers_of[view.bus])
        weigh(layout_.meters[viewer].station);
    }
  }
}

}  // namespace meridian::planning
