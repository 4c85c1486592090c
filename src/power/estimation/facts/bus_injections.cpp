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

BusInjections::BusInjections(const Layout& layout, const InjectionModel& model)
    : layout_(layout), entries_(layout.bus_count) {
  branches_.reserve(layout.branches.size());
  for (BranchIndex branch = 0; branch < std::ssize(layout.branches); ++branch) {
    const EndModel& from = layout.end_model(branch, grid::End::from);
    const EndModel& to = layout.end_model(branch, grid::End::to);
    branches_.push_back({layout.branches[branch].from, to.node, from.node, Narrow(from.mutual),
                         Narrow(from.own + from.mutual), Narrow(to.mutual), Narrow(to.own + to.mutual)});
  }
  buses_.reserve(layout.bus_count);
  for (BusIndex bus = 0; bus < layout.bus_count; ++bus) {
    const auto& [least_pu, most_pu] = model.buses[bus].range;
    buses_.push_back({Narrow(layout.model->network.buses[bus].shunt_pu), Narrow(least_pu), Narrow(most_pu)});
  }
}

void BusInjections::update(const solver::Solution& solution, const Selection& selection) {
  std::vector<std::pair<BranchIndex, BranchState>> switched;
  selection.for_each_switched(
      [&](BranchIndex branch) { switched.emplace_back(branch, selection.branch(branch)); });
  if (switched == switched_) return;
  switched_ = std::move(switched);

  const std::span<const Complex> voltages_pu = solution.voltages_pu;
  solver::prefetch(voltages_pu.data(), 0, static_cast<int>(voltages_pu.size()));
  std::ranges::fill(entries_, Entry{});
  for (BranchIndex index = 0; index < std::ssize(branches_); ++index) {
    const Branch& branch = branches_[index];
    solver::fetch_ahead(&branch, 1);
    if (selection.branch(index) == BranchState::open) continue;
    const solver::Pair from_pu = load_whole(voltages_pu[branch.from_node]);
    const solver::Pair to_pu = load_whole(voltages_pu[branch.to]);
    const Narrow rise_pu = narrowed(to_pu - from_pu);
    if (std::isnan(rise_pu.real()) || !selection.closed(index)) {
      const std::uint32_t mixed = static_cast<std::uint32_t>(index + 1) * 0x9E3779B1U;
      const std::uint32_t mark = (mixed * mixed >> 10) + 1;
      entries_[branch.from].gaps += mark;
      entries_[branch.to].gaps += mark;
      continue;
    }
    entries_[branch.from].current_pu += branch.from_shunt * narrowed(from_pu) + branch.from_mutual * rise_pu;
    entries_[branch.to].current_pu += branch.to_shunt * narrowed(to_pu) - branch.to_mutual * rise_pu;
  }

  in_excess_.clear();
  for (BusIndex bus = 0; bus < layout_.bus_count; ++bus) {
    solver::fetch_ahead(&buses_[bus], 1);
    const auto& [shunt_pu, least_pu, most_pu] = buses_[bus];
    Entry& entry = entries_[bus];
    const Narrow voltage_pu(voltages_pu[bus]);
    const float per_size = 1 / std::sqrt(std::norm(voltage_pu) + std::numeric_limits<float>::min());
    const Narrow injection_pu = per_size * voltage_pu * std::conj(entry.current_pu + shunt_pu * voltage_pu);
    entry.injection_pu = injection_pu;
    const auto beyond = [](float value, float least, float most) {
      return std::max(std::max(least - value, value - most), 0.0F);
    };
    const Narrow excess_pu{beyond(injection_pu.real(), least_pu.real(), most_pu.real()),
                           beyond(injection_pu.imag(), least_pu.imag(), most_pu.imag())};
    if (std::norm(excess_pu) > square(listed_excess_pu) && entry.gaps == 0) in_excess_.push_back(bus);
  }
}

}  // namespace meridian::estimation
