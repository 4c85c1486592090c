// One store takes another's place in a shard.

#include "site/roster.hpp"
#include "store/oracle.hpp"

namespace meridian::testing {
namespace {

// One shard, on the first five of seven stores.
site::Site with_spare_stores(std::size_t shards = 1) {
  site::Site site = sample_site(Rig::station_count, {}, 7);
  const std::vector<NodeId> ids = site.nodes_with(Role::store);
  site.shards.assign(shards, {{ids.begin(), ids.begin() + 5}});
  return site;
}

void hand_over(Rig& rig, const SimulatedHost* from, const SimulatedHost* to, std::size_t shard = 0) {
  rig.change_site([&](site::Site& site) {
    std::vector<NodeId> stores = site.shards[shard].stores;
    std::ranges::replace(stores, from->self(), to->self());
    site.shards[shard] = site::with_stores(site.shards[shard], stores);
  });
}

// The first store is left with the only copy of the past, and the sixth takes its place.
void lose_two_as_the_third_hands_over(Rig& rig) {
  rig.shelve_past(4);
  for (const int store : {0, 5}) rig.stores[store]->kill();
  hand_over(rig, rig.stores[0], rig.stores[5]);
  for (const int store : {1, 2}) Rig::destroy(rig.stores[store]);
  for (const int store : {1, 2, 5}) rig.stores[store]->start();
}

TEST(Handover, AnEmptyNewcomerProvesNothing) {
  Rig rig(1, with_spare_stores());
  lose_two_as_the_third_hands_over(rig);
  rig.world.run_for(30s);
  EXPECT_FALSE(rig.read_all().completeness.complete());
  for (const int store : {1, 2, 5}) EXPECT_EQ(Rig::status(rig.stores[store])["caught_up"], false);
  rig.stores[0]->start();
  Oracle(rig).await_claim();
  rig.stores[0]->kill();
  EXPECT_EQ(rig.count_with_fewer_than_three_copies(20s), 0U);
  ASSERT_TRUE(rig.wait_all_saved());
  rig.expect_exactly_the_saved_after_a_break();
}

TEST(Handover, AReadAsksTheStoreThatHasLeft) {
  Rig rig(1, with_spare_stores());
  lose_two_as_the_third_hands_over(rig);
  for (const int store : {1, 2, 3, 4, 5}) rig.stores[store]->disk().full = true;
  rig.stores[0]->start();
  rig.world.run_for(3s);
  rig.expect_exactly_the_saved_after_a_break();
}

// As release 0.2 could leave an archive: the members all lack frames that one outside the shard has.
TEST(Handover, AFullerBlockOutsideTheShardIsTakenBack) {
  Rig rig(1, with_spare_stores());
  ASSERT_EQ(rig.save(0, rig.station(1).frame(rig.slot_now() - 2000)), Outcome::saved);
  rig.world.run_for(20s);
  std::vector<world::SimulatedDisk::Image> earlier;
  earlier.reserve(rig.stores.size());
  for (SimulatedHost* store : rig.stores) earlier.push_back(store->disk().image());
  const Slot first = std::get<Slot>(rig.offered[0].identity);
  ASSERT_EQ(rig.save(0, rig.station(1).frame(first ^ 1)), Outcome::saved);
  rig.world.run_for(20s);
  earlier[5] = rig.stores[0]->disk().image();
  for (SimulatedHost* store : rig.stores) store->kill();
  for (std::size_t store = 0; store < earlier.size(); ++store)
    rig.stores[store]->disk().restore(earlier[store]);
  for (const int store : {0, 1, 2, 3, 4}) rig.stores[store]->start();
  ASSERT_TRUE(rig.wait_for("caught_up"));
  rig.stores[5]->start();
  rig.world.run_for(10s);
  rig.stores[5]->kill();
  EXPECT_EQ(rig.count_with_fewer_than_three_copies(), 0U);
}

TEST(Handover, TheNewcomerWaitsUntilItsForerunnerTakesNoMoreWrites) {
  Rig rig(1, with_spare_stores());
  const auto next = std::make_shared<site::Site>(*rig.site);
  std::vector<NodeId> stores = next->shards[0].stores;
  stores[0] = rig.stores[5]->self();
  next->shards[0] = site::with_stores(next->shards[0], stores);
  for (SimulatedHost* store : std::span(rig.stores).subspan(1))
    store->post([=](Instant now) { store->node().on_site(now, next); });
  rig.flow(5s, 30);
  EXPECT_EQ(Rig::status(rig.stores[5])["caught_up"], false);
  rig.change_site([&](site::Site& site) { site = *next; });
  rig.world.run_for(100ms);
  ASSERT_TRUE(rig.wait_for("caught_up") && rig.wait_all_saved());
  for (const int store : {0, 1, 2}) Rig::destroy(rig.stores[store]);
  rig.expect_exactly_the_saved();
}

TEST(Handover, ANewcomerThatHasCaughtUpCountsAmongThreeEmptyDisks) {
  Rig rig(1, with_spare_stores(2));
  rig.shelve_past(4);
  hand_over(rig, rig.stores[0], rig.stores[5]);
  rig.world.run_for(40s);
  for (const int store : {5, 1, 2}) Rig::destroy(rig.stores[store]);
  for (const int store : {5, 1, 2}) rig.stores[store]->start();
  ASSERT_TRUE(rig.wait_for("caught_up"));
  const Rig::Contents contents = rig.read_all();
  EXPECT_LT(contents.frames.size(), rig.saved().size());
  EXPECT_FALSE(contents.completeness.complete());
}

TEST(Handover, TwoLostMachinesAreNoLossThoughOneHadBothStores) {
  site::Site site = with_spare_stores(2);
  const std::vector<NodeId> ids = site.nodes_with(Role::store);
  std::ranges::find(site.nodes, ids[5], &site::NodeSpec::id)->machine = site.find_node(ids[0])->machine;
  Rig rig(1, site);
  rig.shelve_past(4);
  hand_over(rig, rig.stores[0], rig.stores[5]);
  rig.world.run_for(40s);
  for (const int store : {0, 5, 1}) Rig::destroy(rig.stores[store]);
  for (const int store : {0, 5, 1}) rig.stores[store]->start();
  ASSERT_TRUE(rig.wait_for("caught_up"));
  EXPECT_TRUE(rig.wait_for("three_copies"));
  rig.expect_exactly_the_saved();
}

TEST(Handover, AStoreThatStaysInTheSiteGivesUpWhatItHandedOver) {
  Rig rig(1, with_spare_stores(2));
  rig.shelve_past(4);
  hand_over(rig, rig.stores[0], rig.stores[5]);
  rig.world.run_for(40s);
  for (const auto& [frame, copies] : rig.sealed_copies()) ASSERT_EQ(copies, 3);
  rig.expect_exactly_the_saved();
}

std::array<std::vector<SimulatedHost*>, 2> others_and_members(const Rig& rig, std::size_t shard) {
  std::array<std::vector<SimulatedHost*>, 2> by_membership;
  for (SimulatedHost* store : rig.stores)
    by_membership[std::ranges::count(rig.site->shards[shard].stores, store->self())].push_back(store);
  return by_membership;
}

// Each round hands a shard over, and troubles two stores at any moment of the copying.
void run_handovers(std::uint64_t seed) {
  Rig rig(seed, with_spare_stores(2));
  world::Random& random = rig.world.random();
  rig.shelve_past(8, random.pick<archive::Window>({1, 200}));
  for (SimulatedHost* store : rig.stores) store->job_time = random.pick<Duration>({0ms, 5ms, 60ms});
  Oracle oracle(rig);
  const auto expect_whole_or_in_doubt = [&] {
    const auto saved = rig.saved();
    const Rig::Contents contents = rig.read_all();
    EXPECT_TRUE(!contents.completeness.complete() || std::ranges::includes(contents.frames, saved));
  };
  for (int round = 0; round < 4 && !::testing::Test::HasFailure(); ++round) {
    const std::size_t shard = random.below(2);
    const auto by_membership = others_and_members(rig, shard);
    SimulatedHost* from = random.pick(by_membership[1]);
    SimulatedHost* to = random.pick(by_membership[0]);
    if (random.chance(0.5)) to->kill();
    hand_over(rig, from, to, shard);
    rig.world.run_for(random.between(1ms, random.pick<Duration>({50ms, 2s, 15s})));
    if (random.chance(0.5)) from->kill();
    for (SimulatedHost* store : {random.pick(by_membership[1]), random.pick(by_membership[1])})
      oracle.destroy(store);
    for (SimulatedHost* store : rig.stores) {
      if (store != from && !store->running()) store->start();
    }
    oracle.watch(random.between(100ms, 20s));
    expect_whole_or_in_doubt();
    if (!from->running()) from->start();
    oracle.await_claim();
    expect_whole_or_in_doubt();
  }
  ASSERT_TRUE(rig.wait_all_saved());
  rig.expect_exactly_the_saved_after_a_break();
}

TEST(Handover, WithTwoMachinesLostMeanwhileLeavesNoDoubt) {
  Rig rig(1, with_spare_stores());
  rig.flow(20s, 30);
  hand_over(rig, rig.stores[0], rig.stores[5]);
  for (const int store : {1, 2}) Rig::destroy(rig.stores[store]);
  for (const int store : {1, 2}) rig.stores[store]->start();
  ASSERT_TRUE(rig.wait_for("caught_up") && rig.wait_all_saved());
  rig.expect_exactly_the_saved();
}

TEST(Handover, RandomOnesLoseNothingThoughTwoDisksGoWithEach) {
  for (std::uint64_t seed = 1; seed <= seed_count(12) && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    run_handovers(seed);
  }
}

// Retention eats into the past meanwhile, and holds come and go.
void run_mixed(std::uint64_t seed) {
  site::Site site = with_spare_stores(2);
  site.settings.retention = 40s;
  Rig rig(seed, site);
  world::Random& random = rig.world.random();
  Oracle oracle(rig);
  oracle.watch(25s);
  for (int round = 0; round < 6 && !::testing::Test::HasFailure(); ++round) {
    const Slot from = rig.slot_now() - rig.site->settings.rate.slots_in(random.between(5s, 35s));
    rig.change_site([&](site::Site& changed) {
      if (!changed.holds.empty() && random.chance(0.3)) changed.holds.erase(changed.holds.begin());
      changed.holds.push_back({fmt::format("hold-{}", round), from, from + 300});
    });
    if (random.chance(0.5)) {
      const std::size_t shard = random.below(2);
      const auto by_membership = others_and_members(rig, shard);
      hand_over(rig, random.pick(by_membership[1]), random.pick(by_membership[0]), shard);
    }
    const std::set<SimulatedHost*> chosen{random.pick(rig.stores), random.pick(rig.stores)};
    std::vector<SimulatedHost*> troubled = rig.stores;
    std::erase_if(troubled, [&](SimulatedHost* store) { return !chosen.contains(store); });
    for (SimulatedHost* store : troubled) random.chance(0.5) ? oracle.destroy(store) : store->kill();
    for (SimulatedHost* store : troubled) {
      oracle.watch(random.between(100ms, random.pick<Duration>({2s, 30s})));
      store->start();
    }
    oracle.await_claim();
  }
  oracle.watch(20s);
  for (const site::Hold& hold : rig.site->holds)
    EXPECT_TRUE(rig.reader().read_frames({hold.from_slot, hold.until_slot}, {}, [](auto) {}).complete());
  EXPECT_LT(rig.sealed_copies().size(), rig.saved().size()) << "retention has deleted nothing";
}

TEST(Copies, AreThreeWheneverClaimedThroughOutagesHoldsAndHandovers) {
  for (std::uint64_t seed = 1; seed <= seed_count(6) && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    run_mixed(seed);
  }
}

}  // namespace
}  // namespace meridian::testing
