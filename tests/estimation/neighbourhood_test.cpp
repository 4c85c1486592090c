#include "estimation/status/neighbourhood.hpp"

#include "estimation/fixtures.hpp"
#include "estimation/full/weights.hpp"

namespace meridian::estimation {
namespace {

// A test from some rows is never sharper than the one from all, and with all of them it is the same.
TEST(Neighbourhood, GrowsIntoTheWholeGridsTest) {
  const Layout layout(testing::trial_model(grid::generate_network(120, 3), 3, {}));
  solver::Problem problem = usual_problem(layout, 0.02);
  for (RowIndex row = 0; row < layout.channel_count; row += 7) problem.variances[row] = solver::absent;
  Team team(1);
  solver::Solver solver(layout.rows, {}, team);
  const solver::Solution& solution = solver.solve(problem);
  Neighbourhood nearby(layout);
  int tested = 0;
  for (ChannelIndex channel = 0; channel < layout.channel_count; ++channel) {
    if (solution.used[channel] == 0) continue;
    const double redundancy = solution.redundancies[channel];
    std::vector<std::pair<NodeIndex, Complex>> along;
    for (const solver::Term& term : layout.rows->terms(channel))
      along.emplace_back(term.node, std::conj(term.coefficient));
    EXPECT_NEAR(solver.covariance_along(along) / problem.variances[channel], 1 - redundancy, 1e-5);

    const Fault fault{.channel = channel};
    FaultSize size;
    for (bool fits = nearby.begin({&layout.owners[channel], 1}); fits; fits = nearby.grow()) {
      std::vector<Neighbourhood::Reading> readings;
      for (const RowIndex row : nearby.rows()) {
        readings.push_back(
            {solution.used[row] != 0 ? problem.variances[row] : solver::absent, solution.residuals_pu[row]});
      }
      size = nearby.measure({&fault}, readings, problem.branch_open).front();
      EXPECT_LE(problem.variances[channel] / size.variance, redundancy + 1e-4) << channel;
    }
    if (redundancy < 10 * solver::redundancy_min) continue;
    ++tested;
    EXPECT_NEAR(problem.variances[channel] / size.variance, redundancy, 1e-4) << channel;
    EXPECT_LT(std::abs(size.error * redundancy / solution.residuals_pu[channel] - 1.0), 0.01) << channel;
  }
  EXPECT_GT(tested, 100);
}

}  // namespace
}  // namespace meridian::estimation
