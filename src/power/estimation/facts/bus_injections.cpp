#include "estimation/facts/bus_injections.hpp"

#include "estimation/limits.hpp"
#include "solver/vectors.hpp"

namespace meridian::estimation {
namespace {

// The compiler would load the halves, and stall as it joins them on the stack.
solver::Pair load_whole(const Complex& value) {
  solver::Pair pair;
  std::memcpy(&pair, &value, sizeof pair);
  return pair;
}

BusInjections::Narrow narrowed(solver::Pair pair) {
  return {static_cast<float>(pair[0]), static_cast<float>(pair[1])};
}

}  // namespace

BusInjections::BusInjections(const Layout& layout, const InjectionModel& model, Team& team)
    : team_(team), entries_(layout.bus_count), is_in_excess_(layout.bus_count) {
  legs_.reserve(layout.end_models.size());
  buses_.reserve(layout.bus_count);
  for (BusIndex bus = 0; bus < layout.bus_count; ++bus) {
    for (const grid::BranchEnd& end : layout.topology.ends_at(bus)) {
      const EndModel& here = layout.end_model(end.branch, end.end);
      legs_.push_back(
          {end.branch, here.node, here.far_node, bus, Narrow(here.mutual), Narrow(here.own + here.mutual)});
    }
    const auto& [least_pu, most_pu] = model.buses[bus].range;
    buses_.push_back({static_cast<std::int32_t>(legs_.size()),
                      Narrow(layout.model->network.buses[bus].shunt_pu), Narrow(least_pu), Narrow(most_pu)});
  }
}

// One loop over all the legs, as the end of each bus's own would be mispredicted.
void BusInjections::sum_currents(BusIndex begin, BusIndex end, std::span<const Complex> voltages_pu,
                                 const Selection& selection) {
  Entry* const entries = entries_.data();
  std::fill(entries + begin, entries + end, Entry{});
  const Leg* const last = legs_.data() + buses_[end - 1].last_leg;
  for (const Leg* leg = legs_.data() + (begin == 0 ? 0 : buses_[begin - 1].last_leg); leg != last; ++leg) {
    solver::fetch_ahead(leg, 1);
    const solver::Pair near_pu = load_whole(voltages_pu[leg->node]);
    const Narrow rise_pu = narrowed(load_whole(voltages_pu[leg->far_node]) - near_pu);
    Entry& entry = entries[leg->bus];
    if (selection.closed(leg->branch) && !std::isnan(rise_pu.real())) {
      entry.current_pu += leg->shunt * narrowed(near_pu) + leg->mutual * rise_pu;
    } else if (selection.branch(leg->branch) != BranchState::open) {
      const std::uint32_t mixed = static_cast<std::uint32_t>(leg->branch + 1) * 0x9E3779B1U;
      entry.gaps += (mixed * mixed >> 10) + 1;
    }
  }
}

void BusInjections::update(const solver::Solution& solution, const Selection& selection) {
  std::vector<std::pair<BranchIndex, BranchState>> switched;
  selection.for_each_switched(
      [&](BranchIndex branch) { switched.emplace_back(branch, selection.branch(branch)); });
  if (switched == switched_) return;
  switched_ = std::move(switched);

  const std::span<const Complex> voltages_pu = solution.voltages_pu;
  const auto beyond = [](float value, float least, float most) {
    return value - std::min(std::max(value, least), most);
  };
  team_.run_ranges(static_cast<int>(buses_.size()), 512, [&](BusIndex begin, BusIndex end) {
    solver::prefetch(&voltages_pu[begin], 0, end - begin);
    sum_currents(begin, end, voltages_pu, selection);
    for (BusIndex bus = begin; bus < end; ++bus) {
      solver::fetch_ahead(&buses_[bus], 1);
      Entry& entry = entries_[bus];
      const auto& [last_leg, shunt_pu, least_pu, most_pu] = buses_[bus];
      const Narrow voltage_pu = narrowed(load_whole(voltages_pu[bus]));
      const float per_size = 1 / std::sqrt(std::norm(voltage_pu) + std::numeric_limits<float>::min());
      const Narrow injection_pu = per_size * voltage_pu * std::conj(entry.current_pu + shunt_pu * voltage_pu);
      entry.injection_pu = injection_pu;
      const Narrow excess_pu{beyond(injection_pu.real(), least_pu.real(), most_pu.real()),
                             beyond(injection_pu.imag(), least_pu.imag(), most_pu.imag())};
      is_in_excess_[bus] = static_cast<int>(std::norm(excess_pu) > square(listed_excess_pu)) &
                           static_cast<int>(entry.gaps == 0);
    }
  });
  in_excess_.clear();
  solver::for_each_flag(is_in_excess_, 1, [&](BusIndex bus) { in_excess_.push_back(bus); });
}

}  // namespace meridian::estimation
