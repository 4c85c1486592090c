// What the stores claim of their copies, held against what is on their disks.

#include "store/oracle.hpp"

namespace meridian::testing {
namespace {

TEST(Copies, AStandInCopiesAgainWhatItHasGivenUp) {
  Rig rig;
  rig.shelve_past(6);
  Oracle oracle(rig);
  oracle.watch(20s);
  for (const int store : {0, 3}) rig.stores[store]->kill();
  rig.stores[3]->start();
  oracle.watch(5s);
  rig.stores[0]->start();
  oracle.watch(30s);
  ASSERT_GT(rig.stores[3]->metric_value("meridian_store_surplus_bytes_total"), 0);
  oracle.destroy(rig.stores[0]);
  oracle.watch(20s);
  oracle.await_claim();
}

TEST(Copies, AreNotClaimedWhileTheOnlyOneIsAway) {
  Rig rig;
  rig.shelve_past(3);
  rig.stores[0]->kill();
  for (const int store : {1, 2}) Rig::destroy(rig.stores[store]);
  for (const int store : {1, 2}) rig.stores[store]->start();
  Oracle oracle(rig);
  oracle.watch(40s);
  rig.stores[0]->start();
  oracle.await_claim();
}

// Each round troubles one or two stores, which come back in any order, or stay away while the others repair.
void run_sequence(std::uint64_t seed) {
  Rig rig(seed);
  world::Random& random = rig.world.random();
  rig.shelve_past(8, random.pick<archive::Window>({1, 200}));
  for (SimulatedHost* store : rig.stores) store->job_time = random.pick<Duration>({0ms, 5ms, 60ms});
  Oracle oracle(rig);
  const auto some_time = [&] { return random.between(100ms, random.pick<Duration>({1s, 8s, 40s})); };
  SimulatedHost* frail =
      random.pick(rig.stores);  // A note of past work misleads when its circumstances recur.
  for (int round = 0; round < 8 && !::testing::Test::HasFailure(); ++round) {
    std::vector<SimulatedHost*> troubled{random.pick(rig.stores)};
    if (troubled[0] != frail) troubled.insert(troubled.begin() + (random.chance(0.7) ? 1 : 0), frail);
    for (SimulatedHost* store : troubled) random.chance(0.4) ? oracle.destroy(store) : store->kill();
    for (SimulatedHost* store : troubled) {
      oracle.watch(some_time());
      store->start();
    }
    oracle.await_claim();
    oracle.watch(random.chance(0.6) ? 20s : some_time());
  }
  ASSERT_TRUE(rig.wait_all_saved());
  rig.expect_exactly_the_saved();
}

TEST(Copies, AreThreeWheneverClaimedThroughRestartsOutagesAndRepairs) {
  for (std::uint64_t seed = 1; seed <= seed_count(16) && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    run_sequence(seed);
  }
}

}  // namespace
}  // namespace meridian::testing
