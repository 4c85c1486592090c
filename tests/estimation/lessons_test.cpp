#include "estimation/fixtures.hpp"
#include "estimation/memory/quarantine.hpp"

namespace meridian::estimation {
namespace {

// Five solvers take the timestamps of a bend's start in turn, and hear of each two timestamps later.
struct Onset {
  int dear_timestamps = 0;  // With more than one round of tests.
  testing::Score score;

  Onset(std::uint64_t seed, bool are_told) {
    const simulation::World world = testing::world_of(
        testing::trial_grid(),
        "[[event]]\nwhat='bend'\nat_s=0.25\nstations='5%'\nnear='any'\nconsistent_with='unsigned'", seed);
    std::array<std::optional<StateEstimator>, 5> solvers;
    for (auto& solver : solvers) solver.emplace(testing::trial_grid(), testing::steady);
    std::vector<Lesson> lessons;
    for (int frame = 0; frame < 30; ++frame) {
      const simulation::Snapshot snapshot = take_snapshot(world, testing::trial_start + frame);
      StateEstimator& solver = *solvers.at(frame % solvers.size());
      for (int told = 0; are_told && told <= frame - 2; ++told) solver.hear(lessons[told]);
      score.add(world.model(), snapshot, *solver.conclude(snapshot.readings));
      lessons.push_back(solver.lesson());
      dear_timestamps += solver.solves() > 1 ? 1 : 0;
    }
  }
};

TEST(Lessons, SpareTheOtherSolversTheRoundsOfAnAttacksStart) {
  int dear_alone = 0;
  int dear_told = 0;
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    const Onset alone(seed, false), told(seed, true);
    dear_alone += alone.dear_timestamps;
    dear_told += told.dear_timestamps;
    EXPECT_LE(told.score.honest_excluded, alone.score.honest_excluded) << seed;
    for (std::size_t status = 0; status < told.score.wrong.size(); ++status)
      EXPECT_LE(told.score.wrong.at(status), alone.score.wrong.at(status)) << seed;
    EXPECT_GE(told.score.bad_named, 0.99 * alone.score.bad_named) << seed;
  }
  EXPECT_GE(dear_alone, 20);
  EXPECT_LE(dear_told, 0.6 * dear_alone);
}

TEST(Lessons, HoldOnlyUnsignedRowsThatTwoTimestampsConvicted) {
  const grid::ModelPtr& model = testing::trial_grid();
  const simulation::World world(model, {}, {.start = testing::trial_start});
  const int signed_row = std::ranges::find_if(model->stations, &grid::Station::is_signed)->first_channel;
  const int row = std::ranges::find_if_not(model->stations, &grid::Station::is_signed)->first_channel;
  const Readings readings = take_snapshot(world, testing::trial_start).readings;
  const auto findings_after = [&](std::initializer_list<Duration> ages) {
    StateEstimator solver(model, testing::steady);
    for (const Duration age : ages) {
      Lesson lesson{readings.time - age, {}, {-1, 1 << 30}, {-1, 1 << 30}};
      for (const int any : {row, signed_row, -1, 1 << 30}) lesson.rows.push_back({any, Reason::residual});
      lesson.rows.push_back({row + 1, Reason::impossible_injection});
      solver.hear(lesson);
    }
    return solver.estimate(readings).findings;
  };
  const std::vector<Finding> usual = findings_after({});
  EXPECT_EQ(findings_after({30ms, 30ms}), usual);
  EXPECT_EQ(findings_after({31ms + conviction_memory, 30ms}), usual);
  EXPECT_EQ(findings_after({3050ms, 3030ms}), usual) << "its term is over";
  std::vector<Finding> held = findings_after({50ms, 30ms});
  EXPECT_EQ(std::erase(held, Finding{Subject::channel, row, Verdict::excluded, Reason::quarantined}), 1);
  EXPECT_EQ(held, usual);
}

}  // namespace
}  // namespace meridian::estimation
