#include "rig/recomputation.hpp"

#include <gtest/gtest.h>

#include "estimation/state_estimator.hpp"
#include "estimation/trial.hpp"
#include "simulation/script.hpp"

namespace meridian::bench {
namespace {

class Recomputing : public ::testing::Test {
 protected:
  static constexpr Slot slot = testing::trial_start + 330;

  [[nodiscard]] simulation::World world_of(const std::string& name) const {
    return {model,
            simulation::parse_scenario(simulation::scenario_text(name), name),
            {.seed = 3, .start = testing::trial_start, .grid = {.ordinary = true}}};
  }

  [[nodiscard]] Answer estimate_of(const simulation::World& world) const {
    return {estimation::StateEstimator(model, {}).estimate(take_snapshot(world, slot).readings), *model};
  }

  [[nodiscard]] Grade check(const simulation::World& world, const Answer& answer) const {
    Grade grade;
    Recomputer(*model).check(world, slot, answer, grade);
    return grade;
  }

  grid::ModelPtr model = testing::trial_model(grid::generate_network(600, 3), 3);
};

TEST_F(Recomputing, EveryValueFollowsFromTheFindings) {
  for (const char* name : {"storm", "smooth-bend", "bad-sensors", "bad-clocks", "unreported-trips",
                           "forged-breakers", "blame"}) {
    const simulation::World world = world_of(name);
    const Grade grade = check(world, estimate_of(world));
    EXPECT_GT(grade.recomputed, 400) << name;
    EXPECT_EQ(grade.recomputed_differing, 0) << name;
  }
}

// Once the operator has entered a trip, no finding tells of it.
TEST_F(Recomputing, AnEstimateIsHeldOnlyAgainstTheModelThatItNames) {
  const simulation::World world = world_of("unreported-trips");
  grid::Model edited = *model;
  for (std::size_t row = 0; row < edited.network.branches.size(); ++row)
    edited.network.branches[row].in_service = world.at(slot).flow->network.branches[row].in_service;
  const grid::ModelPtr entered = grid::seal(std::move(edited));
  Answer answer(estimation::StateEstimator(entered, {}).estimate(take_snapshot(world, slot).readings),
                *entered);
  Grade grade;
  Recomputer(*entered).check(world, slot, answer, grade);
  EXPECT_EQ(grade.recomputed_differing, 0);
  EXPECT_THROW(std::ignore = check(world, answer), Error);
  answer.model_hash = model->hash;
  EXPECT_GT(check(world, answer).recomputed_differing, 0);
}

// With no second copy to differ from, nothing accuses the concentrator that bent the first.
TEST_F(Recomputing, TheRecordSaysWhoseCopyWasUsed) {
  const simulation::World world = world_of("storm");
  const NodeId owned = simulation::snapshot_id_of(*model, world.plots().back()->concentrator);
  const auto is_honest_copy = [&](grid::StationIndex station, NodeId via) {
    return via != owned && world.find(simulation::What::own_concentrator, station, slot) != nullptr;
  };
  const estimation::Readings readings = take_snapshot(world, slot, 20ms, is_honest_copy).readings;
  const estimation::State state = estimation::StateEstimator(model, {}).estimate(readings);
  Team alone(1);
  const Bytes record =
      wire::EstimateEncoder(model).encode({}, state, alone, [] { return wire::Frequencies{}; });
  Answer answer(state, *model);
  answer.lone_copies = wire::decode_without_buses(record).lone_copies;
  EXPECT_EQ(check(world, answer).recomputed_differing, 0);
  answer.lone_copies.clear();
  EXPECT_GT(check(world, answer).recomputed_differing, 0);
}

TEST_F(Recomputing, AnOrdinaryGridsEstimatesStayUsableAndRightThroughItsSteps) {
  const simulation::World world = world_of("honest-swing");
  estimation::StateEstimator estimator(model, {});
  Grader grader(*model, 20ms, nullptr);
  Grade total;
  for (Slot now = slot; now < slot + 3600; now += 12) {
    const Answer answer(estimator.estimate(take_snapshot(world, now).readings), *model);
    total.add(grader.grade(world, now, answer));
    if (total.slots % 30 == 0) Recomputer(*model).check(world, now, answer, total);
  }
  EXPECT_EQ(total.unusable_slots, 0);
  EXPECT_EQ(total.outside_bound + total.beyond_six_sigmas, 0);
  EXPECT_GT(total.flows, 9 * std::ssize(model->tap_changers));
  EXPECT_EQ(total.wrong_flows, 0);
}

TEST_F(Recomputing, FindsAnExclusionThatIsNotNamed) {
  const simulation::World world = world_of("scrambled");
  Answer answer = estimate_of(world);
  std::erase_if(answer.findings, [&, station = answer.findings.front().station](const auto& finding) {
    return finding.station == station;
  });
  EXPECT_GT(check(world, answer).recomputed_differing, 0);
}

TEST_F(Recomputing, FindsAValueThatWasAltered) {
  const simulation::World world = world_of("honest-swing");
  Answer answer = estimate_of(world);
  answer.buses[9].voltage_pu += answer.buses[9].sigma_pu;
  EXPECT_EQ(check(world, answer).recomputed_differing, 1);
}

TEST_F(Recomputing, FindsFlowsThatGoByTheModelsTap) {
  const simulation::World world(model, {}, {.grid = {.ordinary = true}});
  const simulation::Moment moment = world.at(slot);
  estimation::State state;
  for (const Complex voltage_pu : moment.voltages_pu())
    state.buses.push_back(
        {.status = estimation::BusStatus::checked, .voltage_pu = voltage_pu, .sigma_pu = 1});
  EXPECT_GT(check(world, {state, *model}).wrong_flows, 10);

  for (const grid::TapChanger& changer : model->tap_changers) {
    const grid::Branch& modelled = model->network.branches[changer.branch];
    const grid::Branch& real = moment.flow->network.branches[changer.branch];
    state.inner_voltages_pu.push_back(
        moment.voltage_pu(real.from) *
        std::polar(modelled.tap / real.tap, modelled.shift_rad - real.shift_rad));
  }
  const Grade grade = check(world, {state, *model});
  EXPECT_EQ(grade.flows, std::ssize(model->tap_changers));
  EXPECT_EQ(grade.wrong_flows, 0);
}

}  // namespace
}  // namespace meridian::bench
