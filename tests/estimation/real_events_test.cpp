#include <set>

#include "estimation/fixtures.hpp"
#include "estimation/layout.hpp"

namespace meridian::estimation {
namespace {

using testing::trial_grid;
using testing::trial_start;

// Where an estimate claims less than is true. These are counted at each timestamp, never summed.
struct Shortfalls {
  int unmetered_branches_unnamed = 0;
  int branches_in_doubt = 0;
  int dead_buses_unmarked = 0;
  int voltages_flagged = 0;
  int stations_flagged = 0;
};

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

  void expect_at_most(const Shortfalls& allowed) const {
    EXPECT_LE(found_.unmetered_branches_unnamed, allowed.unmetered_branches_unnamed);
    EXPECT_LE(found_.branches_in_doubt, allowed.branches_in_doubt);
    EXPECT_LE(found_.dead_buses_unmarked, allowed.dead_buses_unmarked);
    EXPECT_LE(found_.voltages_flagged, allowed.voltages_flagged);
    EXPECT_LE(found_.stations_flagged, allowed.stations_flagged);
  }

 private:
  void check_branches(const State& state) {
    std::set<BranchIndex> unnamed = opened_;
    for (const Finding& finding : state.findings) {
      if (finding.subject != Subject::branch) continue;
      unnamed.erase(finding.index);
      if (finding.reason == Reason::branch_in_doubt) in_doubt_.insert(finding.index);
    }
    for (const BranchIndex branch : unnamed)
      EXPECT_TRUE(layout_.currents_on[branch].empty()) << "branch " << branch;
    found_.unmetered_branches_unnamed = static_cast<int>(unnamed.size());
    found_.branches_in_doubt = static_cast<int>(in_doubt_.size());
  }

  void check_buses(const simulation::Snapshot& truth, const State& state) {
    int live = 0;
    for (BusIndex bus = 0; bus < layout_.bus_count; ++bus) {
      const BusState& estimate = state.buses[bus];
      if (truth.voltages_pu[bus] != 0.0) {
        ++live;
        EXPECT_FALSE(estimate.dead) << "bus " << bus;
      } else if (!estimate.dead) {
        ++found_.dead_buses_unmarked;
        EXPECT_TRUE(estimate.status == BusStatus::unobservable && touches(bus, in_doubt_)) << "bus " << bus;
      }
    }
    testing::Score score;
    score.add(*layout_.model, truth, state);
    EXPECT_LE(score.live_lost, live / 200);
    EXPECT_EQ(score.outside_bound + score.contested_outside + score.far_checked, 0);
    EXPECT_EQ(score.wrong, decltype(score.wrong){});
  }

  bool explain(const Finding& finding) {
    const bool flagged = finding.verdict == Verdict::flagged;
    if (finding.subject == Subject::station) {
      ++found_.stations_flagged;
      return flagged && finding.reason == Reason::sudden_change;
    }
    if (finding.reason != Reason::branch_open && finding.reason != Reason::branch_in_doubt) return false;
    if (finding.subject == Subject::branch) return opened_.contains(finding.index);
    if (finding.subject == Subject::zero_injection) return touches(finding.index, in_doubt_);
    if (finding.subject != Subject::channel) return false;
    // An open branch's currents say nothing of any voltage, and are named with it.
    const Meter& meter = layout_.meters[finding.index];
    if (meter.is_current()) return opened_.contains(meter.branch);
    ++found_.voltages_flagged;
    return flagged && touches(meter.bus, opened_);
  }

  [[nodiscard]] bool touches(BusIndex bus, const std::set<BranchIndex>& branches) const {
    return std::ranges::any_of(layout_.topology.ends_at(bus),
                               [&](const grid::BranchEnd& end) { return branches.contains(end.branch); });
  }

  const Layout& layout_;
  std::set<BranchIndex> opened_, in_doubt_;
  Shortfalls found_;
};

// As one replica, which sees two timestamps in five, through the event's first half second.
void follow(const std::string& file, const Shortfalls& allowed = {}) {
  const Layout layout(trial_grid());
  const simulation::World world(trial_grid(),
                                simulation::read_scenario(MERIDIAN_SOURCE_DIR "/scenarios/" + file + ".toml"),
                                {.start = trial_start});
  const simulation::Plot& plot = *world.plots().front();
  StateEstimator estimator(trial_grid(), {});
  for (Slot slot = plot.from - 15; slot < plot.from + 30; ++slot) {
    if (slot % 5 >= 2) continue;
    const simulation::Snapshot snapshot = take_snapshot(world, slot);
    const State state = estimator.estimate(snapshot.readings);
    SCOPED_TRACE(file + ", frame " + std::to_string(slot - plot.from));
    if (slot >= plot.from) Examination(layout, plot, snapshot, state).expect_at_most(allowed);
  }
}

TEST(RealEvents, TripsAndFaultsAreFollowedAndOnlyTheOpenedBranchesAreNamed) {
  for (const char* file : {"line-trip", "generator-trip", "fault", "unreported-trips"}) follow(file);
}

// Many of the branches have no breaker bit. docs/estimation.md gives the cause of each shortfall.
TEST(RealEvents, AnIslandIsFollowedWithNoWrongBus) {
  follow("island", {.unmetered_branches_unnamed = 1,
                    .branches_in_doubt = 2,
                    .dead_buses_unmarked = 1,
                    .voltages_flagged = 5,
                    .stations_flagged = 1});
}

}  // namespace
}  // namespace meridian::estimation
