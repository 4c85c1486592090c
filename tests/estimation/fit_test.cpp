#include "estimation/full/fit.hpp"

#include <random>

#include "estimation/fixtures.hpp"

namespace meridian::estimation {
namespace {

bool is_same_fit(const Fit& a, const Fit& b) {
  const auto same = [](const auto& x, const auto& y) {
    return std::ranges::equal(std::as_bytes(std::span(x)), std::as_bytes(std::span(y)));
  };
  return same(a.problem().variances, b.problem().variances) &&
         same(a.problem().values_pu, b.problem().values_pu) &&
         same(a.solution().voltages_pu, b.solution().voltages_pu) &&
         same(a.solution().variances, b.solution().variances) &&
         same(a.solution().residuals_pu, b.solution().residuals_pu) &&
         same(a.solution().redundancies, b.solution().redundancies);
}

TEST(Fit, DependsOnNoGuessAndNoTapThatWasHeld) {
  const Layout layout(testing::trial_grid());
  const simulation::World world = testing::world_of(testing::trial_grid(), "[[event]]\nwhat='swing'");
  std::vector<std::pair<BranchIndex, Complex>> taps;
  for (const solver::InnerNode& inner : layout.rows->inner_nodes()) taps.emplace_back(inner.branch, 1.01);
  Team team(1);
  Fit running(layout, 0.02, team);
  std::mt19937 random(1);
  const auto take_some_out = [&](Selection& selection) {
    for (int count = 0; count < 20; ++count)
      selection.demote(random() % layout.rows->size(), Standing::excluded, Reason::residual);
    for (const BranchState state : {BranchState::open, BranchState::in_doubt})
      selection.set_branch(random() % layout.rows->branch_count(), state);
  };
  const Selection all(layout);
  Selection first = all;
  for (int turn = 0; turn < 24; ++turn) {
    SCOPED_TRACE(turn);
    const auto values_pu = take_snapshot(world, testing::trial_start + turn).readings.values_pu;
    const auto expect_as_fresh = [&](const Selection& selection) {
      Fit fresh(layout, 0.02, team);
      fresh.weigh(values_pu, selection);
      fresh.solve(values_pu, selection);
      EXPECT_TRUE(is_same_fit(running, fresh));
    };
    // So that there are runs of right guesses, and wrong ones after them.
    if (turn % 12 == 0) first = all;
    if (turn % 12 == 6) take_some_out(first);
    running.weigh(values_pu, all);
    if (turn % 7 != 3) running.guess_ahead(values_pu, all);
    running.solve_first(values_pu, first);
    expect_as_fresh(first);

    running.centre_taps(taps);
    ASSERT_TRUE(running.holds_taps());
    if (turn % 3 == 0) continue;
    Selection second = first;
    if (turn % 3 == 1) take_some_out(second);
    running.solve(values_pu, second);
    expect_as_fresh(second);
  }
}

}  // namespace
}  // namespace meridian::estimation
