#include <set>

#include "estimation/fixtures.hpp"
#include "estimation/layout.hpp"

namespace meridian::estimation {
namespace {

using testing::trial_grid;
using testing::trial_start;

// One estimate during an event in which every station is honest.
class Examination {
 public:
  Examination(const Layout& layout, const simulation::Plot& plot, const simulation::Snapshot& truth,
              const State& state)
      : layout_(layout), opened_(plot.branches.begin(), plot.branches.end()) {
    check_branches(state);
    check_buses(truth, state);
    for (const Finding& finding : state.findings) {
      EXPECT_TRUE(explain(finding)) << "subject " << static_cast<int>(finding.subject) << ", index "
                                    << finding.index << ": " << to_string(finding.verdict) << ", "
                                    << to_string(finding.reason);
    }
  }

 private:
  // A branch with no meter, no breaker bit and no zero injection at its ends is in no equation, so the
  // readings are the same whether it is open or closed.
  void check_branches(const State& state) {
    std::set<BranchIndex> unnamed = opened_;
    for (const Finding& finding : state.findings) {
      if (finding.subject == Subject::branch) unnamed.erase(finding.index);
    }
    for (const BranchIndex branch : unnamed) {
      EXPECT_TRUE(layout_.currents_on[branch].empty() &&
                  std::ranges::count(layout_.model->breakers, branch, &grid::Breaker::branch) == 0 &&
                  layout_.rows->zero_injection_row(layout_.branches[branch].from) < 0 &&
                  layout_.rows->zero_injection_row(layout_.branches[branch].to) < 0)
          << "branch " << branch;
    }
  }

  void check_buses(const simulation::Snapshot& truth, const State& state) {
    int live = 0;
    for (BusIndex bus = 0; bus < layout_.bus_count; ++bus) {
      live += truth.voltages_pu[bus] != 0.0 ? 1 : 0;
      EXPECT_EQ(state.buses[bus].dead, truth.voltages_pu[bus] == 0.0) << "bus " << bus;
    }
    testing::Score score;
    score.add(*layout_.model, truth, state);
    EXPECT_LE(score.live_lost, live / 200);
    EXPECT_EQ(score.outside_bound + score.contested_outside + score.far_checked, 0);
    EXPECT_EQ(score.wrong, decltype(score.wrong){});
  }

  // An open branch's currents and open bits are named with it. One with no meter is named as a mismatch.
  [[nodiscard]] bool explain(const Finding& finding) const {
    if (finding.subject == Subject::branch && finding.reason == Reason::model_mismatch)
      return opened_.contains(finding.index) && layout_.currents_on[finding.index].empty();
    if (finding.subject == Subject::breaker)
      return finding.reason == Reason::branch_open &&
             opened_.contains(layout_.model->breakers[finding.index].branch);
    return finding.reason == Reason::branch_open &&
           opened_.contains(finding.subject == Subject::branch ? finding.index
                                                               : layout_.meters[finding.index].branch);
  }

  const Layout& layout_;
  std::set<BranchIndex> opened_;
};

// As one replica, which sees two timestamps in five, through the event's first half second.
void follow(const std::string& file) {
  const Layout layout(trial_grid());
  const simulation::World world(trial_grid(),
                                simulation::read_scenario(MERIDIAN_SOURCE_DIR "/scenarios/" + file + ".toml"),
                                {.start = trial_start});
  const simulation::Plot& plot = *world.plots().front();
  StateEstimator estimator(trial_grid(), testing::steady);
  for (Slot slot = plot.from - 15; slot < plot.from + 30; ++slot) {
    if (slot % 5 >= 2) continue;
    const simulation::Snapshot snapshot = take_snapshot(world, slot);
    const State state = estimator.estimate(snapshot.readings);
    SCOPED_TRACE(file + ", frame " + std::to_string(slot - plot.from));
    if (slot >= plot.from) Examination{layout, plot, snapshot, state};
  }
}

TEST(RealEvents, TripsAndFaultsAreFollowedAndOnlyTheOpenedBranchesAreNamed) {
  for (const char* file : {"line-trip", "generator-trip", "fault", "unreported-trips"}) follow(file);
}

// It parts along 56 branches, many of them with no breaker bit.
TEST(RealEvents, AnIslandIsFollowedAndOnlyTheOpenedBranchesAreNamed) { follow("island"); }

}  // namespace
}  // namespace meridian::estimation
