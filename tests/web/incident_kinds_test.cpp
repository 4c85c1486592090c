// What the real estimator makes of each scenario, and what the operator is then told.

#include <gtest/gtest.h>

#include "estimation/state_estimator.hpp"
#include "estimation/trial.hpp"
#include "gateway/delivery.hpp"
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

}  // namespace
}  // namespace meridian::web
