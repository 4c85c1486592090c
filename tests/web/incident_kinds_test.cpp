// What the real estimator makes of each scenario, and what the operator is then told.

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "estimation/state_estimator.hpp"
#include "estimation/trial.hpp"
#include "gateway/delivery.hpp"
#include "grid/power_flow.hpp"
#include "site/small_site.hpp"
#include "web/incidents.hpp"

namespace meridian::web {
namespace {

using namespace meridian::testing;

std::set<std::string> kinds_in(const std::string& scenario) {
  static const grid::ModelPtr model = trial_model(grid::generate_network(2000, 1), 1);
  static const site::SitePtr site = with_history(small_site());
  const simulation::World world(
      model, simulation::read_scenario(MERIDIAN_SOURCE_DIR "/scenarios/" + scenario + ".toml"),
      {.start = trial_start});
  estimation::StateEstimator estimator(model, {});
  Incidents incidents;
  // The files start their trouble at 2 s.
  for (Slot slot = trial_start + 108; slot < trial_start + 160; slot += 4) {
    wire::EstimateRecord record = wire::pack_state(estimator.estimate(take_snapshot(world, slot).readings));
    record.slot = slot;
    incidents.observe(gateway::make_delivery(record, {}, *model, *site), model);
  }
  std::set<std::string> kinds;
  for (const Json& incident : incidents.describe(*site)) kinds.insert(incident["kind"]);
  return kinds;
}

TEST(IncidentKinds, FailingEquipmentIsNoAttack) {
  EXPECT_TRUE(kinds_in("bad-sensors").contains("sensor or forgery"));
  for (const char* scenario : {"bad-sensors", "bad-clocks", "tap-moves"})
    EXPECT_FALSE(kinds_in(scenario).contains("likely attack")) << scenario;
}

TEST(IncidentKinds, ForgeryInOnePlaceOrAllOverIsALikelyAttack) {
  for (const char* scenario : {"replay", "blame", "scrambled"})
    EXPECT_TRUE(kinds_in(scenario).contains("likely attack")) << scenario;
}

// Three of five have just restarted, and wait for the stores to tell them what the silent stations last said.
TEST(IncidentKinds, SilentStationsAreOnlyLostLinksToEstimatorsThatHaveRestarted) {
  const site::SitePtr site = with_history(small_site());
  const grid::ModelPtr model = trial_model(grid::generate_network(2000, 1), 1);
  const simulation::World world(
      model, simulation::parse_scenario("[[event]]\nwhat='silence'\nstations='15%'", "test"),
      {.start = trial_start});
  estimation::StateEstimator estimator(model, {});
  Incidents incidents;
  std::ptrdiff_t doubted_max = 0;
  for (Slot slot = trial_start; slot < trial_start + 60; slot += 3) {
    const estimation::Remembered remembered{.may_lack_some = slot % 5 < 3};
    const estimation::StatePtr state = estimator.conclude(take_snapshot(world, slot).readings, &remembered);
    const auto doubted =
        std::ranges::count(state->findings, estimation::Subject::branch, &estimation::Finding::subject);
    doubted_max = std::max(doubted_max, doubted);
    wire::EstimateRecord record = wire::pack_state(*state);
    record.slot = slot;
    incidents.observe(gateway::make_delivery(record, {}, *model, *site), model);
  }
  EXPECT_GT(doubted_max, 100);
  const Json list = incidents.describe(*site);
  EXPECT_FALSE(list.empty());
  for (const Json& incident : list)
    EXPECT_EQ(incident["kind"], "link") << incident["others"].size() << " are named";
}

// Estimators start anew while stations come and go and the grid swings. A line whose flow comes to nothing
// reads as an open one does, so that one may be in doubt.
TEST(IncidentKinds, NoneNamesALoadedLineThroughRestartsAndLostLinks) {
  constexpr double idle_max_pu = 0.02;
  const site::SitePtr site = with_history(small_site());
  std::vector<std::uint64_t> seeds(20);
  std::iota(seeds.begin(), seeds.end(), 1);
  seeds.insert(seeds.end(), {1363, 2151, 2526});  // A load swings while one estimator isn't looking.
  for (const std::uint64_t seed : seeds) {
    const grid::ModelPtr model = trial_model(grid::generate_network(200, seed), seed);
    const simulation::World world(
        model,
        simulation::parse_scenario("[[event]]\nwhat='swing'\ndegrees=2\nhz=0.4\n[[event]]\nwhat='loads'\n"
                                   "[[event]]\nwhat='flap'\nstations='20%'\nperiod_s=1\ndown_s=0.5",
                                   "test"),
        {.seed = seed, .start = trial_start});
    std::mt19937_64 dice(seed);
    std::array<std::optional<estimation::StateEstimator>, 5> estimators;
    Incidents incidents;
    std::set<std::string> idle;
    for (Slot slot = trial_start; slot < trial_start + 180; slot += 6) {
      const simulation::Snapshot snapshot = take_snapshot(world, slot);
      for (grid::BranchIndex index = 0; index < std::ssize(model->network.branches); ++index) {
        const grid::Branch& branch = model->network.branches[index];
        const auto is_idle = [&](grid::End end) {
          return std::abs(current_into(branch, end, snapshot.voltages_pu)) < idle_max_pu;
        };
        if (is_idle(grid::End::from) || is_idle(grid::End::to))
          idle.insert(estimation::name_of(*model, {estimation::Subject::branch, index}).channel);
      }
      auto& estimator = estimators.at(dice() % estimators.size());
      if (!estimator || dice() % 4 == 0) estimator.emplace(model, estimation::EstimatorOptions{});
      wire::EstimateRecord record = wire::pack_state(estimator->estimate(snapshot.readings));
      record.slot = slot;
      incidents.observe(gateway::make_delivery(record, {}, *model, *site), model);
      for (const Json& incident : incidents.describe(*site)) {
        for (const std::string name : incident["others"])
          EXPECT_TRUE(name.find('/') == std::string::npos || idle.contains(name))
              << "seed " << seed << ": " << incident.dump();
      }
    }
  }
}

}  // namespace
}  // namespace meridian::web
