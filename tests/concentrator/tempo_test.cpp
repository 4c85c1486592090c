#include "concentrator/save/tempo.hpp"

#include "archive/messages.hpp"
#include "concentrator/region.hpp"
#include "concentrator/save/resend_budget.hpp"

namespace meridian::testing {
namespace {

using concentrator::Tempo;

void run(Tempo& tempo, Duration span, Duration answer, Duration latest_wake) {
  for (auto left = span / wire::link_receipt_interval; left > 0; --left) {
    tempo.note_save(Tempo::stores_tick + answer);
    tempo.end_interval(latest_wake, false, wire::Pressure::calm);
  }
}

TEST(Tempo, NeitherSlowStoresNorLateWakesAloneMakeItShed) {
  Tempo tempo;
  run(tempo, 10s, 200ms, 1ms);
  EXPECT_FALSE(tempo.sheds());
  run(tempo, 20s, 10ms, 10ms);
  EXPECT_FALSE(tempo.sheds());
}

struct StoreTraffic {
  double writes = 0, parcels = 0, copies = 0;
};

StoreTraffic store_traffic_during(Region& region, const std::function<void()>& action) {
  StoreTraffic traffic;
  std::set<std::pair<NodeId, std::uint64_t>> parcels;
  region.world.on_send = [&](const world::SimulatedHost& from, node::Peer, ByteView message) {
    if (from.peer().role != Role::concentrator || kind_of(message) != archive::Write::kind) return;
    ++traffic.writes;
    for (const archive::Parcel& parcel : decode<archive::Write>(message).parcels) {
      ++traffic.copies;
      traffic.parcels += parcels.emplace(from.self(), parcel.id).second ? 1 : 0;
    }
  };
  action();
  region.world.on_send = nullptr;
  return traffic;
}

TEST(Tempo, StoresThatAreSlowInTurnGetNoMoreWork) {
  Region region(std::vector(10, grid::Signing::none));
  region.run(10s);
  const StoreTraffic calm = store_traffic_during(region, [&] { region.world.run_for(20s); });
  const auto strain = [&] {
    for (int turn = 0; turn < 200; ++turn) {
      for (world::SimulatedHost* store : region.hosts[Role::store])
        store->disk().sync_time = region.world.random().chance(0.15) ? 150ms : 2ms;
      region.world.run_for(100ms);
    }
  };
  strain();
  const StoreTraffic strained = store_traffic_during(region, strain);
  EXPECT_LT(strained.writes, 1.1 * calm.writes);
  EXPECT_LT(strained.copies, 3.1 * strained.parcels);
  for (StationId id = 1; id <= 10; ++id) region.expect_all_acknowledged(id);
}

TEST(Tempo, StoresThatAreAllBehindGetFewerAndLargerWrites) {
  Region region(std::vector(10, grid::Signing::none));
  region.run(10s);
  const StoreTraffic calm = store_traffic_during(region, [&] { region.run(5s); });
  for (world::SimulatedHost* store : region.hosts[Role::store]) store->disk().sync_time = 300ms;
  EXPECT_LT(store_traffic_during(region, [&] { region.run(5s); }).writes, calm.writes / 2);
  EXPECT_LT(region.station(1).sender.unsettled(), 90U);
  for (StationId id = 1; id <= 10; ++id) region.expect_all_acknowledged(id);
}

TEST(Tempo, LiveFramesThatAreAllLateAreSavedAsFastAsTheyCome) {
  constexpr StationId stations = 60;
  Region region(std::vector(stations, grid::Signing::none));
  for (StationId id = 1; id <= stations; ++id) region.station(id).delay = 500ms;
  region.run(8s);
  for (StationId id = 1; id <= stations; ++id) ASSERT_LT(region.station(id).sender.unsettled(), 10U);
}

TEST(Tempo, BackfillFollowsTheReplicasPressureDownToAFloor) {
  constexpr StationId stations = 60;
  Region region(std::vector(stations, grid::Signing::none));
  const auto report = [&](wire::Pressure pressure) {
    for (const int replica : {0, 1}) region.estimator(replica).wanted.pressure = pressure;
  };
  const auto resent_share_of_live = [&] {
    const auto resent = [&] {
      return region.concentrator(0).metric_value("meridian_concentrator_frames_total", R"(arrival="resent")");
    };
    const double before = resent();
    region.world.run_for(1s);
    return (resent() - before) / (stations * rate.per_second);
  };
  for (world::SimulatedHost* station : region.hosts[Role::station]) {
    for (int i = 0; i < 3; ++i) region.world.cut(*station, region.concentrator(i));
  }
  region.run(30s);
  report(wire::Pressure::shedding);
  region.world.mend_all();
  region.run(18s);  // What was on its way at the cut comes first, without credit.
  EXPECT_NEAR(resent_share_of_live(), 0.05, 0.01);
  for (const int path : {0, 1})
    EXPECT_EQ(region.concentrator(path).metric_value("meridian_concentrator_shedding"), 1);
  report(wire::Pressure::calm);
  region.run(3s);
  EXPECT_GT(resent_share_of_live(), 2);
}

TEST(Tempo, ACellThatIsShortOfTimeIsSentNoLateFrames) {
  Region region({grid::Signing::none});
  region.station(1).delay = 600ms;
  region.run(1s);
  EXPECT_FALSE((region.estimator().copies[{1, region.run(100ms)[0]}].empty()));
  for (const int replica : {0, 1}) region.estimator(replica).wanted.pressure = wire::Pressure::strained;
  EXPECT_TRUE((region.estimator().copies[{1, region.run(100ms)[0]}].empty()));
  region.expect_all_acknowledged(1);
}

TEST(ResendBudget, ASpoolThatIsOverHalfFullGoesFasterUnderAnyPressureAndShutsNobodyOut) {
  Region region({grid::Signing::none});
  concentrator::Stations stations;
  concentrator::ResendBudget budget(rate, 80ms);
  for (const StationId id : {1, 2})
    stations.emplace_back(std::make_unique<concentrator::Station>(id, rate))
        ->link.emplace(region.concentrator(3), id, id);
  std::map<StationId, int> credit;
  for (int interval = 0; interval < 40; ++interval) {
    budget.note_wanted(*stations[0]->link, wire::link_wish_max);
    budget.note_wanted(*stations[1]->link, wire::link_urgent_wish);
    budget.begin_interval({.pressure = wire::Pressure::shedding}, stations, true);
    for (const auto& station : stations) {
      station->link->asked_for_clock = true;
      credit[station->id] += station->link->resends.credit;
      for (int frame = 0; frame < station->link->resends.credit; ++frame) station->link->pace.note_resent();
    }
  }
  EXPECT_GT(credit[1], 500);
  EXPECT_GT(credit[2], 1800);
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
