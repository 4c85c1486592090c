#include "analytics/fault_place.hpp"

#include "analytics/network_fit.hpp"

namespace meridian::analytics {

FaultImprint::FaultImprint(const Tick& before, Ticks since, BusIndex lowest)
    : before_(before),
      during_(&*std::ranges::min_element(
          since, {}, [&](const Tick& tick) { return std::fmin(tick.vm_pu[lowest], INFINITY); })),
      lowest_(lowest),
      faulted_share_((before.vm_pu[lowest] - during_->vm_pu[lowest]) /
                     (before.vm_pu[lowest] - during_->vm_least_pu[lowest])) {}

BusIndex FaultImprint::faulted_bus(const Equipment& equipment) const {
  constexpr std::size_t suspects_max = 60;
  constexpr double machine_admittance = 5;  // Per unit of its rating.
  std::vector<BusIndex> suspects = equipment.around({lowest_}, 5);
  suspects.resize(std::min(suspects.size(), suspects_max));
  const std::vector<BusIndex> buses = equipment.around(suspects, 1);
  std::vector<Complex> changes_pu(buses.size());
  std::ranges::transform(buses, changes_pu.begin(), [&](BusIndex bus) { return change_pu(bus); });

  // The currents into a sound bus change by no more than its machines, its load and the model's errors allow.
  NetworkFit fit(changes_pu);
  for (int row = 0; row < std::ssize(suspects); ++row) {
    const BusIndex bus = suspects[row];
    const grid::Bus& one = equipment.network.buses[bus];
    double allowance = 0.01 + machine_admittance * equipment.capacity_pu[bus] + std::abs(one.load_pu) +
                       std::abs(one.shunt_pu);
    std::vector<std::pair<int, Complex>> terms;
    for (const grid::BranchEnd& end : equipment.topology.ends_at(bus)) {
      if (before_.state_of(end.branch) == branch_flag::open) continue;
      const grid::Branch& branch = equipment.network.branches[end.branch];
      const grid::BranchAdmittance y = grid::admittance_of(branch);
      const bool is_from = end.end == grid::End::from;
      terms.emplace_back(row, is_from ? y.ff : y.tt);
      terms.emplace_back(std::ranges::find(buses, end.far_bus) - buses.begin(), is_from ? y.ft : y.tf);
      allowance += (branch.transformer ? 0.05 : 0.01) * std::abs(y.ft);
    }
    for (const auto& [value, admittance] : terms)
      fit.add(row, value, admittance / allowance / std::abs(changes_pu[0]));
  }

  // Several buses may explain it equally well. The one that would then be nearest to no voltage is taken.
  const double misfit = fit.solve().misfit;
  BusIndex best = lowest_;
  double cost_least = INFINITY;
  for (int row = 0; misfit > 25 && row < std::ssize(suspects); ++row) {
    const NetworkFit::Result without = fit.solve(row);
    const double vm_pu = std::abs(Complex(before_.voltage_pu[suspects[row]]) + without.values[row]);
    const double cost = without.misfit / misfit + 0.1 * vm_pu;
    if (without.misfit < misfit / 4 && vm_pu < 0.85 && cost < cost_least)
      std::tie(best, cost_least) = std::pair(suspects[row], cost);
  }
  return best;
}

}  // namespace meridian::analytics
