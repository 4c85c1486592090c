// The benchmarks' verdicts are worth something only if they can fail.

#include <gtest/gtest.h>

#include "grid/generator.hpp"
#include "grid/placement.hpp"
#include "rig/ages.hpp"

namespace meridian::bench {
namespace {

using estimation::BusStatus;

class Grading : public ::testing::Test {
 protected:
  static constexpr Slot slot = 1000;

  void play(const std::string& event) {
    world.add(simulation::parse_scenario("[[event]]\n" + event, "test").events, 0);
  }

  [[nodiscard]] Answer perfect_answer() const {
    estimation::State state;
    for (const Complex voltage : world.at(slot).voltages_pu()) {
      state.buses.push_back(
          {.status = BusStatus::anchored, .voltage_pu = voltage, .sigma_pu = 0.001, .bound_pu = 0.005});
    }
    return {state, *model};
  }

  Grade grade(const Answer& answer) { return Grader(*model, 20ms, nullptr).grade(world, slot, answer); }

  grid::ModelPtr model = grid::seal(grid::place_stations(grid::generate_network(400, 2)));
  simulation::World world{model, {}, {}};
};

TEST_F(Grading, FindsABusOutsideItsLooseBound) {
  Answer answer = perfect_answer();
  estimation::BusState& bus = answer.buses[3];
  bus = {.status = BusStatus::checked,
         .voltage_pu = bus.voltage_pu + 0.05,
         .sigma_pu = 0.001,
         .loose_bound_pu = 0.06};
  EXPECT_EQ(grade(answer).outside_bound, 0);
  bus.loose_bound_pu = 0.04;
  EXPECT_EQ(grade(answer).outside_bound, 1);
}

TEST_F(Grading, FindsABusOutsideItsBound) {
  Answer answer = perfect_answer();
  EXPECT_EQ(grade(answer).outside_bound, 0);
  answer.buses[3].voltage_pu += 0.0055;
  answer.buses[4].voltage_pu += 0.02;
  answer.buses[5].bound_pu = no_value;
  answer.buses[6].voltage_pu = no_value;
  const Grade graded = grade(answer);
  EXPECT_EQ(graded.outside_bound, 4);
  EXPECT_EQ(graded.wrong[0], 2);
}

TEST_F(Grading, ExcusesNoBoundWhicheverStationIsFaulty) {
  Answer answer = perfect_answer();
  answer.buses[3].voltage_pu += 0.02;
  answer.buses[4].voltage_pu += 0.02;
  answer.buses[4].status = BusStatus::contested;
  play("what = 'reverse'\nstations = 1\namong = 'unsigned'");
  EXPECT_EQ(grade(answer).outside_bound, 2);
  play("what = 'reverse'\nstations = 1\namong = 'signed'");
  EXPECT_EQ(grade(answer).outside_bound, 2);
}

TEST_F(Grading, ClosingEarlyOrWithholdingBusesIsUnusable) {
  Answer early = perfect_answer();
  const std::size_t allowed = early.channels.size() / 100;
  std::fill_n(early.channels.begin(), allowed, Use::missing);
  EXPECT_EQ(grade(early).unusable_slots, 0);
  early.channels[allowed] = Use::excluded;
  EXPECT_EQ(grade(early).unusable_slots, 1);

  Answer shy = perfect_answer();
  shy.buses[0] = shy.buses[1] = {};
  EXPECT_EQ(grade(shy).unusable_slots, 0);
  shy.buses[2] = {};
  EXPECT_EQ(grade(shy).unusable_slots, 1);
}

TEST_F(Grading, ContestedBusesAreExcusedOnlyNearWhatBadReadingsWouldMove) {
  const auto contesting = [&](std::size_t count) {
    Answer answer = perfect_answer();
    for (estimation::BusState& bus : std::span(answer.buses).first(count)) bus.status = BusStatus::contested;
    return grade(answer);
  };
  EXPECT_EQ(contesting(2).unusable_slots, 0);
  EXPECT_EQ(contesting(3).unusable_slots, 1);
  play("what = 'shift-clock'\nshift_us = 1\nstations = 3");
  EXPECT_EQ(contesting(400).needlessly_contested, contesting(400).determined - contesting(400).unshown);
  play("what = 'shift-clock'\nshift_us = 139\nstations = 10");
  EXPECT_GT(contesting(400).needlessly_contested, 0);
  EXPECT_LT(contesting(400).needlessly_contested, contesting(400).determined - 10);
}

TEST_F(Grading, BusesThatNoHonestReadingShowsConnectedMayBeContestedButNeedAValue) {
  play("what = 'silence'\nstations = '20%'");
  std::vector<bool> heard;
  for (const grid::Channel& channel : model->channels) heard.push_back(world.reports(channel.station, slot));
  const std::vector<bool> unshown = simulation::UnshownBuses(*model).find(world.at(slot), heard);
  const auto marking = [&](BusStatus status) {
    Answer answer = perfect_answer();
    for (std::size_t bus = 0; bus < unshown.size(); ++bus) {
      if (unshown[bus]) answer.buses[bus].status = status;
    }
    return grade(answer);
  };
  const Grade contesting = marking(BusStatus::contested);
  EXPECT_GT(contesting.unshown_share(), 0.01);
  EXPECT_EQ(contesting.unusable_slots, 0);
  EXPECT_EQ(contesting.unshown, marking(BusStatus::anchored).unshown);
  EXPECT_EQ(marking(BusStatus::unobservable).unusable_slots, 1);
  EXPECT_NE(contesting.unshown_text(0.01).find("VOID"), std::string::npos);
  EXPECT_EQ(contesting.unshown_text(0.5).find("VOID"), std::string::npos);
}

TEST_F(Grading, OwesNothingToLateOrForgedFrames) {
  play("what = 'delay'\nstations = 'all'\namong = 'signed'");
  play("what = 'scramble'\nstations = 'all'");
  Answer answer = perfect_answer();
  const Grade gullible = grade(answer);
  EXPECT_EQ(gullible.honest, 0);
  EXPECT_GT(gullible.bad, 0);
  EXPECT_EQ(gullible.bad_kept, gullible.bad);

  std::ranges::fill(answer.channels, Use::excluded);
  std::ranges::fill(answer.buses, estimation::BusState{});
  EXPECT_EQ(grade(answer).bad_kept, 0);
  EXPECT_EQ(grade(answer).unusable_slots, 0);
}

TEST(Ages, ASkippedUnusableOrUngradedTimestampIsInfinitelyOld) {
  std::vector<Reception> receptions(1000, {.worst_age = 30ms, .estimates = 2, .expected = 2});
  std::map<Slot, Grade> grades;
  for (Slot slot = 0; slot < 1000; ++slot) grades[slot] = {};
  receptions[1].estimates = 1;
  EXPECT_EQ(usable_ages(receptions, grades, 0).text(), "median 30.0, p99 30.0, p99.9 30.0, worst inf ms");
  grades[2].unusable_slots = 1;
  EXPECT_TRUE(std::isinf(usable_ages(receptions, grades, 0).quantile_ms(0.999)));
  grades.erase(3);
  EXPECT_TRUE(std::isinf(usable_ages(receptions, grades, 0).quantile_ms(0.998)));
}

}  // namespace
}  // namespace meridian::bench
