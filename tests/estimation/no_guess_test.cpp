#include <random>

#include "estimation/fixtures.hpp"
#include "estimation/layout.hpp"
#include "solver/observability.hpp"

namespace meridian::estimation {
namespace {

// Buses with a value that a reader can't account for from the findings: what they don't call excluded or
// missing leaves the bus free, both with the branches that they name and with the model's.
std::vector<BusIndex> guessed_buses(const Layout& layout, const State& state) {
  Flags accepted(layout.rows->size(), 1);
  Flags open = layout.rows->out_of_service();
  for (const Finding& finding : state.findings) {
    if (finding.subject == Subject::branch)
      open[finding.index] = finding.reason == Reason::branch_closed ? 0 : 1;
    if (finding.verdict == Verdict::flagged) continue;
    if (finding.subject == Subject::station) {
      const auto [first, last] = layout.channels_of(finding.index);
      std::fill(accepted.begin() + first, accepted.begin() + last, 0);
    }
    if (finding.subject == Subject::channel) accepted[finding.index] = 0;
    if (finding.subject == Subject::zero_injection)
      accepted[layout.rows->zero_injection_row(finding.index)] = 0;
  }
  solver::Observability observability(layout.rows);
  const Flags as_named = observability.analyse(accepted, open);
  const Flags& as_modelled = observability.analyse(accepted, layout.rows->out_of_service());
  std::vector<BusIndex> guessed;
  for (BusIndex bus = 0; bus < layout.bus_count; ++bus) {
    if (state.buses[bus].status != BusStatus::unobservable && as_named[bus] == 0 && as_modelled[bus] == 0)
      guessed.push_back(bus);
  }
  return guessed;
}

TEST(NoGuess, EveryValueFollowsFromWhatIsNotExcludedOrMissingAndCanBeRecomputed) {
  const grid::ModelPtr& model = testing::trial_grid();
  const Layout layout(model);
  StateEstimator later(model, {});
  for (const std::string attack :
       {"what='bend'\nstations='10%'\nnear='any'\ndegrees=3\nconsistent_with='everyone'",
        "what='replay'\nstations='10%'\nnear='any'\nage_s=2", "what='scramble'\nstations='20%'\npercent=10",
        "what='line-trip'\nbranches=20\nreported=false"}) {
    for (std::uint64_t seed = 1; seed <= 6; ++seed) {
      SCOPED_TRACE(attack + "\nseed " + std::to_string(seed));
      const simulation::World world =
          testing::world_of(model, "[[event]]\nwhat='silence'\nstations='15%'\n[[event]]\n" + attack, seed);
      StateEstimator estimator(model, testing::steady);
      for (Slot slot = testing::trial_start + 180; slot < testing::trial_start + 185; ++slot) {
        const Readings readings = take_snapshot(world, slot).readings;
        const State state = estimator.estimate(readings);
        EXPECT_EQ(guessed_buses(layout, state), std::vector<BusIndex>{});
        testing::expect_same_but_for_moves(state, later.recompute(readings, state.findings));
      }
    }
  }
}

// The signed solve cuts a branch whose flow is lost in its noise, and it knew that flow from zero injections.
TEST(NoGuess, ACutBranchGivesNoValueOnceTheZeroInjectionThatShowedItIdleIsExcluded) {
  const grid::ModelPtr& model = testing::trial_grid();
  const Layout layout(model);
  const simulation::World world(model, {}, {.start = testing::trial_start});
  const Readings readings = take_snapshot(world, testing::trial_start).readings;
  StateEstimator estimator(model, testing::steady);
  std::mt19937 random(1);
  for (int draw = 0; draw < 20; ++draw) {
    std::vector<Finding> findings;
    for (StationIndex station = 0; station < std::ssize(model->stations); ++station) {
      if (!layout.is_signed(station) && random() % 4 != 0)
        findings.push_back({Subject::station, station, Verdict::excluded, Reason::contradicts_neighbours});
    }
    for (BusIndex bus = 0; bus < layout.bus_count; ++bus) {
      if (layout.rows->zero_injection_row(bus) >= 0 && random() % 4 == 0)
        findings.push_back({Subject::zero_injection, bus, Verdict::excluded, Reason::contradicts_neighbours});
    }
    EXPECT_EQ(guessed_buses(layout, estimator.recompute(readings, findings)), std::vector<BusIndex>{})
        << draw;
  }
}

}  // namespace
}  // namespace meridian::estimation
