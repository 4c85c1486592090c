#include "base/disk.hpp"
#include "estimation/fixtures.hpp"

namespace meridian::estimation {
namespace {

TEST(Recompute, GivesTheSameClaimsAfterTapsHaveMoved) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    const grid::ModelPtr model =
        testing::trial_model(grid::generate_network(200, seed), seed, {.signed_share = 0.2});
    const simulation::World world =
        testing::world_of(model, read_file(MERIDIAN_SOURCE_DIR "/scenarios/tap-moves.toml"), seed);
    StateEstimator live(model, {});
    StateEstimator replay(model, {});
    for (Slot slot = testing::trial_start + 108; slot < testing::trial_start + 200; slot += 6) {
      const Readings readings = take_snapshot(world, slot).readings;
      const State state = live.estimate(readings);
      State again = replay.recompute(readings, state.findings);
      const State unsteady = replay.recompute(readings, state.findings, false);
      for (std::size_t bus = 0; bus < again.buses.size(); ++bus) {
        EXPECT_TRUE(testing::same_bits(state.buses[bus].voltage_pu, again.buses[bus].voltage_pu)) << bus;
        if (!live.signed_state().circles[bus].is_steady) again.buses[bus] = unsteady.buses[bus];
      }
      testing::expect_same_but_for_moves(state, again);
    }
  }
}

}  // namespace
}  // namespace meridian::estimation
