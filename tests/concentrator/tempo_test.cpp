#include "concentrator/save/tempo.hpp"

#include "concentrator/region.hpp"

namespace meridian::testing {
namespace {

using concentrator::Tempo;

// `slow` of each interval's hundred frames wait for a stand-in.
void run(Tempo& tempo, Duration span, Duration answer, Duration latest_wake, int slow = 0) {
  for (auto left = span / wire::link_receipt_interval; left > 0; --left) {
    for (int frame = 0; frame < 100; ++frame)
      tempo.note_save(tempo.stores_tick() + answer + (frame < slow ? 30ms : 0ms));
    tempo.end_interval(latest_wake, false);
  }
}

TEST(Tempo, HurriesOnlyWhileStoresAreSlowToAnswer) {
  Tempo tempo;
  run(tempo, 10s, 10ms, 1ms);
  EXPECT_EQ(tempo.stores_tick(), 50ms);
  run(tempo, 50ms, 10ms, 1ms, 60);
  EXPECT_EQ(tempo.stores_tick(), 25ms);
  run(tempo, 10s, 200ms, 1ms);
  EXPECT_EQ(tempo.stores_tick(), 25ms);
  EXPECT_FALSE(tempo.sheds());
  run(tempo, 20s, 10ms, 10ms);
  EXPECT_EQ(tempo.stores_tick(), 50ms);
  EXPECT_FALSE(tempo.sheds()) << "late wakes do no harm while frames and saves are prompt";
}

// All concentrators and stores get the processor only now and then.
void starve(Region& region, Duration span) {
  std::vector<world::SimulatedHost*> hosts = region.hosts[Role::store];
  std::ranges::copy(region.hosts[Role::concentrator], std::back_inserter(hosts));
  for (const Instant end = region.world.now() + span; region.world.now() < end;) {
    for (world::SimulatedHost* host : hosts) host->freeze();
    region.world.run_for(37ms);
    for (world::SimulatedHost* host : hosts) host->thaw();
    region.world.run_for(1ms);
  }
}

TEST(Tempo, AStarvedRegionShedsReceiptsKeepsItsPathsAndRecovers) {
  Region region(std::vector(3, grid::Signing::none));
  const auto receipts_during = [&](const auto& action) {
    const int before = region.station(1).messages;
    action();
    return region.station(1).messages - before;
  };
  const int in_calm = receipts_during([&] { region.run(4s); });
  starve(region, 3s);
  const Slot first = rate.at_or_after(region.world.now());
  EXPECT_LT(receipts_during([&] { starve(region, 5s); }), in_calm / 2);
  for (Slot slot = first; slot < first + 280; ++slot)
    ASSERT_GE((region.estimator().copies[{1, slot}].size()), 2U);
  EXPECT_EQ(region.station(1).sender.live_paths(), region.concentrators({0, 1}));
  EXPECT_LT(region.station(1).sender.unsettled(), 30U);

  region.run(4s);
  std::vector<Slot> slots;
  EXPECT_GT(receipts_during([&] { slots = region.run(4s); }), in_calm * 3 / 4);
  EXPECT_EQ(region.count_late(1, slots), 0U);
  region.expect_all_acknowledged(1);
}

TEST(Tempo, AStoreThatFreezesAfterALongCalmDelaysNoAcknowledgementPast100Ms) {
  for (const Duration phase : {0ms, 13ms, 26ms, 39ms}) {
    Region region({grid::Signing::none});
    region.world.run_for(10s + phase);
    region.hosts[Role::store][1]->freeze();
    for (const Slot slot : region.run(500ms)) {
      const auto& acknowledged = region.station(1).outcomes[station::Outcome::acknowledged];
      ASSERT_TRUE(acknowledged.contains(slot));
      EXPECT_LE(acknowledged.find(slot)->second - rate.time_of(slot), region.station(1).delay + 100ms);
    }
  }
}

TEST(Tempo, AReplicaThatFallsBehindIsSentNothingTwice) {
  Region region({grid::Signing::none});
  const Slot first = rate.at_or_before(region.world.now() - 300ms);
  region.hosts[Role::estimator][0]->freeze();
  region.world.run_for(250ms);
  region.hosts[Role::estimator][0]->thaw();
  region.world.run_for(1s);
  for (Slot slot = first; slot < first + 60; ++slot)
    EXPECT_EQ((region.estimator().copies[{1, slot}].size()), 2U);
}

}  // namespace
}  // namespace meridian::testing
