#include "estimation/topology/fault_feeds.hpp"

#include <algorithm>

#include "solver/solver.hpp"

namespace meridian::estimation {
namespace {

constexpr double machine_reactance = 0.25;  // On its own rating.
constexpr double rating_min_pu = 0.1;
// For whatever lies beyond a bus with no limits, such as the rest of the grid at the rim of a cell.
constexpr double unknown_source_pu = 20;
constexpr double leak_pu = 1e-3;  // So that an island with no source has a solution too.

// By bus: the size of the admittance from there to a source or to ground.
std::vector<double> source_admittances_pu(const grid::Model& model) {
  std::vector<double> admittances(model.network.buses.size(), leak_pu);
  for (const grid::Generator& generator : model.network.generators) {
    if (!generator.in_service) continue;
    admittances[generator.bus] +=
        std::max({generator.power_max_pu, std::abs(generator.power_pu), rating_min_pu}) / machine_reactance;
  }
  for (const grid::InjectionLimit& limit : model.limits) {
    if (std::isinf(limit.p_max_mw)) admittances[limit.bus] += unknown_source_pu;
  }
  return admittances;
}

// A voltage channel at each bus, and then a current channel on each branch, which is a bare impedance.
solver::RowsPtr resistor_rows(const grid::Network& network) {
  grid::Model model;
  model.network.buses.resize(network.buses.size());
  for (BusIndex bus = 0; bus < std::ssize(network.buses); ++bus)
    model.channels.push_back({.kind = grid::ChannelKind::voltage, .bus = bus});
  for (const grid::Branch& branch : network.branches) {
    model.channels.push_back({.kind = grid::ChannelKind::current,
                              .bus = branch.from,
                              .branch = static_cast<BranchIndex>(model.network.branches.size())});
    model.network.branches.push_back(
        {.from = branch.from, .to = branch.to, .impedance_pu = 1, .in_service = branch.in_service});
  }
  return std::make_shared<solver::Rows>(model);
}

}  // namespace

// Impedances have much the same angle, so a fault's current divides as in a network of resistors. With each
// one's conductance for a weight, the normal equations are that network's, and the covariances are its
// impedance matrix.
std::vector<double> fault_feeds(const Layout& layout) {
  const grid::Network& network = layout.model->network;
  const solver::RowsPtr rows = resistor_rows(network);
  solver::Problem problem(*rows);
  std::ranges::transform(source_admittances_pu(*layout.model), problem.variances.begin(),
                         [](double admittance) { return 1 / admittance; });
  std::ranges::transform(network.branches, problem.variances.begin() + layout.bus_count,
                         [](const grid::Branch& branch) { return std::abs(branch.impedance_pu); });
  Team alone(1);
  solver::Solver solver(rows, {}, alone);
  const solver::Solution& solution = solver.solve(problem, solver::Want::buses_only);

  std::vector<double> feeds;
  feeds.reserve(2 * network.branches.size());
  for (BranchIndex index = 0; index < std::ssize(network.branches); ++index) {
    const grid::Branch& branch = network.branches[index];
    for (const BusIndex bus : {branch.from, branch.to}) {
      const double drop = solution.variances[bus] - solver.covariance_across(index).real();
      // Where rounding leaves no answer, it may be all of it.
      feeds.push_back(branch.in_service ? std::max(0.0, std::fmin(drop / std::abs(branch.impedance_pu), 1))
                                        : 0);
    }
  }
  return feeds;
}

}  // namespace meridian::estimation
