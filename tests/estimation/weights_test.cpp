#include "estimation/full/weights.hpp"

#include <random>

#include "estimation/fixtures.hpp"

namespace meridian::estimation {
namespace {

TEST(Weights, AnUpdateGivesTheSameBitsAsAFreshStartAndMarksAllThatItChanges) {
  const Layout layout(testing::trial_grid());
  const simulation::World world = testing::world_of(testing::trial_grid(), "[[event]]\nwhat='swing'");
  const auto values_pu = take_snapshot(world, testing::trial_start).readings.values_pu;
  const auto weigh = [&](Weights& weights, const Selection& selection) {
    solver::Problem problem(*layout.rows);
    weights.measure_flows(selection, values_pu);
    weights.fill(selection, values_pu, problem);
    return problem;
  };
  Weights running(layout, {.flow = 0.02});
  solver::Problem updated = weigh(running, Selection(layout));
  std::mt19937 random(1);
  for (int round = 0; round < 40; ++round) {
    Selection selection(layout);
    for (int count = 0; count < 10 * round; ++count)
      selection.demote(random() % layout.rows->size(), Standing::excluded, Reason::residual);
    for (const BranchState state : {BranchState::open, BranchState::in_doubt})
      selection.set_branch(random() % layout.rows->branch_count(), state);
    const solver::Problem before = updated;
    Flags changed(layout.rows->size());
    EXPECT_TRUE(running.update(selection, values_pu, updated, changed));
    EXPECT_FALSE(running.update(selection, values_pu, updated, changed));

    Weights fresh(layout, {.flow = 0.02});
    const solver::Problem expected = weigh(fresh, selection);
    ASSERT_TRUE(updated.variances == expected.variances && updated.values_pu == expected.values_pu &&
                updated.branch_open == expected.branch_open)
        << round;
    for (RowIndex row = 0; row < layout.rows->size(); ++row)
      ASSERT_EQ(changed[row] == 0, before.variances[row] == updated.variances[row]) << round;
  }
}

}  // namespace
}  // namespace meridian::estimation
