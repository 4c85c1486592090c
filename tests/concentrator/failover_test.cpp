#include <numeric>

#include "concentrator/region.hpp"
#include "wire/frame_audit.hpp"

namespace meridian::testing {
namespace {

using grid::Signing;
using station::Outcome;

using Fault = std::function<void(Region&)>;

void cut_from(Region& region, Role role) {
  for (world::SimulatedHost* host : region.hosts[role]) region.world.cut(region.concentrator(0), *host);
}

void heal(Region& region) {
  region.world.mend_all();
  region.concentrator(0).running() ? region.concentrator(0).thaw() : region.concentrator(0).start();
}

const std::map<std::string, Fault> faults{
    {"killed", [](Region& region) { region.concentrator(0).kill(); }},
    {"without power", [](Region& region) { region.concentrator(0).cut_power(); }},
    {"frozen", [](Region& region) { region.concentrator(0).freeze(); }},
    {"mute to stations", [](Region& region) { cut_from(region, Role::station); }},
    {"cut from stores", [](Region& region) { cut_from(region, Role::store); }},
    {"cut from estimators", [](Region& region) { cut_from(region, Role::estimator); }}};

TEST(Failover, WithTwoPathsNoFrameIsLateAndThePreferredPathIsTakenBack) {
  for (const auto& [name, fault] : faults) {
    SCOPED_TRACE(name);
    Region region({Signing::none});
    fault(region);
    EXPECT_EQ(region.count_late(1, region.run(3s)), 0U);
    EXPECT_EQ(region.station(1).sender.live_paths(), region.concentrators({1, 2}));
    heal(region);
    EXPECT_EQ(region.count_late(1, region.run(4s)), 0U);
    EXPECT_EQ(region.station(1).sender.live_paths(), region.concentrators({0, 1}));
    region.expect_all_acknowledged(1);
  }
}

TEST(Failover, WithOnePathAStationIsBackWithinASecondAndFillsTheGap) {
  for (const auto& [name, fault] : faults) {
    SCOPED_TRACE(name);
    Region region({Signing::none}, 1);
    fault(region);
    const std::vector<Slot> slots = region.run(3s);
    EXPECT_LE(region.count_late(1, slots), 60U);
    for (const Slot slot : slots)
      ASSERT_FALSE((region.estimator().copies[{1, slot}].empty())) << slot - slots[0];
    heal(region);
    EXPECT_EQ(region.count_late(1, region.run(5s)), 0U);
    EXPECT_EQ(region.station(1).sender.live_paths(), region.concentrators({0}));
    region.expect_all_acknowledged(1);
  }
}

TEST(Failover, AnAuditOfHonestAcknowledgementsResendsNothing) {
  for (const int paths : {1, 2}) {
    Region region({Signing::ed25519}, paths);
    region.run(2s);
    std::size_t vouched_for = 0, resent = 0;
    region.world.on_send = [&](const world::SimulatedHost& from, node::Peer to, ByteView message) {
      if (to.role == Role::station && kind_of(message) == wire::LinkVouched::kind)
        vouched_for += std::ranges::count(decode<wire::LinkVouched>(message).vouchers.at(2).held, 1);
      if (from.peer().role == Role::station && kind_of(message) == wire::LinkFrame::kind)
        resent += decode<wire::LinkFrame>(message).way == wire::FrameWay::resent ? 1 : 0;
    };
    region.run(30s);
    EXPECT_EQ(resent, 0U);
    EXPECT_TRUE(paths == 1 ? vouched_for > 1700 : vouched_for == 0) << vouched_for;
    EXPECT_LT(region.station(1).spool.end() - region.station(1).spool.first(), 200U);
    region.world.on_send = nullptr;
  }
}

TEST(Failover, AReplicaThatHasGivenUpItsTurnsStillGetsTheGap) {
  Region region({Signing::none}, 1);
  region.concentrator(0).freeze();
  const Slot first = rate.at_or_after(region.world.now());
  region.world.run_for(150ms);
  const Slot end = rate.at_or_before(region.world.now());
  region.estimator().wanted.turns = 0;
  const std::vector<Slot> later = region.run(3s);
  for (Slot slot = first; slot < end; ++slot) EXPECT_FALSE((region.estimator().copies[{1, slot}].empty()));
  EXPECT_TRUE((region.estimator().copies[{1, later[20]}].empty()));
}

TEST(Failover, ADrainingConcentratorSendsItsStationsElsewhereWithNoGap) {
  Region region({Signing::none}, 1);
  const auto site = std::make_shared<site::Site>(*region.site);
  std::ranges::find(site->nodes, "concentrator-1", &site::NodeSpec::name)->draining = true;
  region.concentrator(0).node().on_site(region.world.now(), site);
  EXPECT_EQ(region.count_late(1, region.run(1s)), 0U);
  EXPECT_EQ(region.station(1).sender.live_paths(), region.concentrators({1}));
}

// From a frame's leaving until both paths have acknowledged it.
std::size_t count_slower_than(Duration limit, Region& region, const std::vector<Slot>& slots) {
  std::size_t count = 0;
  for (StationId id = 1; id <= region.hosts[Role::station].size(); ++id) {
    const auto& acknowledged = region.station(id).outcomes[Outcome::acknowledged];
    count += std::ranges::count_if(slots, [&](Slot slot) {
      return !acknowledged.contains(slot) ||
             acknowledged.find(slot)->second > rate.time_of(slot) + region.station(id).delay + limit;
    });
  }
  return count;
}

std::vector<Slot> keep_pausing(Region& region, world::SimulatedHost& host, int seconds) {
  std::vector<Slot> slots(std::size_t{60} * seconds);
  std::iota(slots.begin(), slots.end(), rate.at_or_after(region.world.now()));
  for (int second = 0; second <= seconds; ++second) {
    host.freeze();
    region.world.run_for(400ms);
    host.thaw();
    region.world.run_for(607ms);
  }
  return slots;
}

TEST(Failover, NoFaultOfOneStoreDelaysAnAcknowledgementPast100Ms) {
  using Host = world::SimulatedHost;
  const std::map<std::string, std::function<void(Region&, Host&)>> store_faults{
      {"killed", [](Region&, Host& store) { store.kill(); }},
      {"without power", [](Region&, Host& store) { store.cut_power(); }},
      {"frozen", [](Region&, Host& store) { store.freeze(); }},
      {"slow disk", [](Region&, Host& store) { store.disk().sync_time = 150ms; }},
      {"deaf to one", [](Region& region, Host& store) { region.world.cut(region.concentrator(0), store); }},
      {"mute to one", [](Region& region, Host& store) { region.world.cut(store, region.concentrator(1)); }},
      {"clock ahead", [](Region&, Host& store) { store.step_clock(1h); }},
      {"clock behind", [](Region&, Host& store) { store.step_clock(-1h); }}};
  for (const auto& [name, fault] : store_faults) {
    Region region(std::vector(5, Signing::none));
    fault(region, *region.hosts[Role::store][1]);
    EXPECT_EQ(count_slower_than(100ms, region, region.run(3s)), 0U) << name;
  }
  Region region(std::vector(5, Signing::none));
  EXPECT_EQ(count_slower_than(100ms, region, keep_pausing(region, *region.hosts[Role::store][1], 8)), 0U);
}

TEST(Failover, AConcentratorThatKeepsPausingIsLeftAndLaterTakenBack) {
  Region region({Signing::none});
  region.run(1s);
  EXPECT_EQ(region.count_late(1, keep_pausing(region, region.concentrator(0), 2)), 0U);
  const std::vector<Slot> slots = keep_pausing(region, region.concentrator(0), 6);
  EXPECT_EQ(count_slower_than(100ms, region, slots), 0U);
  EXPECT_EQ(region.count_late(1, slots), 0U);
  EXPECT_EQ(region.count_late(1, region.run(90s)), 0U);
  EXPECT_EQ(region.station(1).sender.live_paths(), region.concentrators({0, 1}));
}

TEST(Failover, AConcentratorThatFailsTwiceIsTakenBackOnlyInNeed) {
  Region region({Signing::none});
  for (int round = 0; round < 2; ++round) {
    region.concentrator(0).kill();
    region.run(1s);
    region.concentrator(0).start();
    region.run(4s);
    EXPECT_EQ(region.station(1).sender.live_paths(), region.concentrators({round, round + 1}));
  }
  region.concentrator(1).kill();
  EXPECT_EQ(region.count_late(1, region.run(1s)), 0U);
  EXPECT_EQ(region.station(1).sender.live_paths().size(), 2U);
  region.expect_all_acknowledged(1);
}

TEST(Failover, SlowStoresSendNoStationToASpare) {
  Region region(std::vector(5, Signing::none));
  for (int round = 0; round < 5; ++round) {
    for (world::SimulatedHost* store : region.hosts[Role::store]) store->freeze();
    region.world.run_for(400ms);
    for (world::SimulatedHost* store : region.hosts[Role::store]) store->thaw();
    region.world.run_for(2s);
    for (StationId id = 1; id <= 5; ++id)
      EXPECT_EQ(region.station(id).sender.live_paths(), region.concentrators({0, 1}));
  }
}

TEST(Failover, NoFrameIsLateWhenAZoneIsLostOrComesBack) {
  Region region(std::vector(12, Signing::none));
  const std::set zone{&region.concentrator(0), region.hosts[Role::store][0], region.hosts[Role::store][3],
                      region.hosts[Role::estimator][1], region.hosts[Role::estimator][4]};
  for (world::SimulatedHost* inside : zone) {
    for (world::SimulatedHost& outside : region.world.hosts()) {
      if (zone.contains(&outside)) continue;
      region.world.cut(*inside, outside);
      region.world.cut(outside, *inside);
    }
  }
  const std::vector<Slot> lost = region.run(12s);
  region.world.mend_all();
  const std::vector<Slot> healing = region.run(10s);
  EXPECT_EQ(count_slower_than(100ms, region, healing), 0U);
  for (StationId id = 1; id <= 12; ++id) {
    EXPECT_EQ(region.count_late(id, lost) + region.count_late(id, healing), 0U);
    EXPECT_EQ(region.station(id).sender.live_paths(), region.concentrators({0, 1}));
    region.expect_all_acknowledged(id);
  }
}

TEST(Outage, WithTwoStoresNothingIsAcknowledgedAndEstimatorsAreStillFed) {
  Region region({Signing::none, Signing::none});
  for (int i = 0; i < 3; ++i) region.hosts[Role::store][i]->kill();
  const std::vector<Slot> slots = region.run(40s);
  EXPECT_EQ(region.count_late(1, slots), 0U);
  EXPECT_LT(region.station(1).outcomes[Outcome::acknowledged].rbegin()->first, slots[0]);
  EXPECT_LT(region.concentrator(0).node().status(region.world.now())["backlog_bytes"], 2 * 600 * 200);
  for (int i = 0; i < 3; ++i) region.hosts[Role::store][i]->start();
  EXPECT_EQ(region.count_late(1, region.run(5s)), 0U);
  region.expect_all_acknowledged(1);
}

TEST(Outage, WhenFullDisksGetRoomLiveFramesDoNotQueueBehindTheBacklog) {
  Region region(std::vector(12, Signing::none));
  for (world::SimulatedHost* store : region.hosts[Role::store]) store->disk().full = true;
  region.world.run_for(15s);
  const Slot first = rate.at_or_after(region.world.now());
  region.world.run_for(800ms);  // An operator's command takes a moment.
  for (world::SimulatedHost* store : region.hosts[Role::store]) store->disk().full = false;
  region.world.run_for(3s);
  for (StationId id = 1; id <= 12; ++id) {
    const auto& acknowledged = region.station(id).outcomes[Outcome::acknowledged];
    for (Slot slot = first; slot < first + 120; ++slot) {
      ASSERT_TRUE(acknowledged.contains(slot)) << slot - first;
      ASSERT_LT(acknowledged.find(slot)->second, rate.time_of(slot) + 1500ms) << slot - first;
    }
  }
  for (StationId id = 1; id <= 12; ++id) region.expect_all_acknowledged(id);
}

TEST(Outage, TwoMinutesAreBackfilledBehindLiveFrames) {
  Region region({Signing::none});
  for (int i = 0; i < 3; ++i) region.world.cut(*region.hosts[Role::station][0], region.concentrator(i));
  const std::vector<Slot> missed = region.run(2min);
  region.world.mend_all();
  ASSERT_TRUE(region.world.run_until([&] { return region.station(1).sender.live_paths().size() == 2; }, 5s));
  EXPECT_EQ(region.count_late(1, region.run(5s)), 0U);
  EXPECT_LT(region.station(1).sender.unsettled(), 10U);
  EXPECT_TRUE((region.estimator().copies[{1, missed[100]}].empty()));
  region.expect_all_acknowledged(1);
}

TEST(Outage, BackfillGoesStationByStationAndAShortGapDoesNotWaitForLongOnes) {
  Region region(std::vector(12, Signing::none));
  const auto cut_off = [&](StationId id) {
    for (int i = 0; i < 3; ++i)
      region.world.cut(*region.hosts[Role::station][id - 1], region.concentrator(i));
  };
  for (StationId id = 1; id < 12; ++id) cut_off(id);
  region.world.run_for(50s);
  cut_off(12);
  region.world.run_for(400ms);
  std::map<Slot, std::set<std::uint32_t>> resenders;  // In each tenth of a second.
  region.world.on_send = [&](const world::SimulatedHost& from, node::Peer to, ByteView message) {
    if (to == region.concentrator(0).peer() && from.peer().role == Role::station &&
        kind_of(message) == wire::LinkFrame::kind && from.self() != 12 &&
        decode<wire::LinkFrame>(message).way == wire::FrameWay::resent) {
      resenders[region.world.now().time_since_epoch() / 100ms].insert(from.self());
    }
  };
  region.world.mend_all();
  const Instant end = region.world.now() + 4s;
  EXPECT_TRUE(region.world.run_until([&] { return region.station(12).sender.unsettled() < 10; }, 4s));
  for (StationId id = 1; id < 12; ++id) EXPECT_GT(region.station(id).sender.unsettled(), 1000U);
  region.world.run_for(end - region.world.now());
  EXPECT_LT(region.station(12).sender.unsettled(), 10U);
  ASSERT_GT(resenders.size(), 5U);
  for (const auto& [time, stations] : resenders) EXPECT_LE(stations.size(), 8U);
  for (StationId id = 1; id <= 12; ++id) region.expect_all_acknowledged(id);
}

TEST(Outage, ARegionsBacklogDrainsAtOverTwiceTheLiveRate) {
  constexpr int stations = 80;
  Region region(std::vector(stations, Signing::none));
  for (world::SimulatedHost* station : region.hosts[Role::station]) {
    for (int i = 0; i < 3; ++i) region.world.cut(*station, region.concentrator(i));
  }
  region.world.run_for(20s);
  region.world.mend_all();
  region.world.run_for(5s);
  const auto backlog = [&] {
    std::size_t frames = 0;
    for (StationId id = 1; id <= stations; ++id) frames += region.station(id).sender.unsettled();
    return frames;
  };
  const std::size_t before = backlog();
  const std::vector<Slot> slots = region.run(1s);
  EXPECT_GT(before - backlog(), 2 * stations * rate.slots_in(2s));
  for (StationId id = 1; id <= stations; ++id) EXPECT_EQ(region.count_late(id, slots), 0U);
}

TEST(Outage, AfterARestartOfAllConcentratorsNoSpareIsDialled) {
  Region region(std::vector(12, Signing::none));
  for (int i = 0; i < 3; ++i) region.concentrator(i).kill();
  region.world.run_for(10s);
  int greetings = 0;
  region.world.on_send = [&](const world::SimulatedHost& from, node::Peer, ByteView message) {
    greetings += from.peer().role == Role::station && kind_of(message) == wire::LinkHello::kind ? 1 : 0;
  };
  for (int i = 0; i < 3; ++i) region.concentrator(i).start();
  region.world.run_for(10s);
  EXPECT_EQ(greetings, 2 * 12);
  for (StationId id = 1; id <= 12; ++id) region.expect_all_acknowledged(id);
}

TEST(Datagrams, LossDoublingAndDisorderLoseNothing) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Region region({Signing::none}, 1 + static_cast<int>(seed % 2), seed);
    region.world.network.datagram_trouble = 0.03 * static_cast<double>(seed);
    for (const Slot slot : region.run(5s)) ASSERT_FALSE((region.estimator().copies[{1, slot}].empty()));
    region.expect_all_acknowledged(1);
  }
}

TEST(Datagrams, OnesLostDuringABackfillAreResentAheadOfIt) {
  Region region({Signing::none});
  for (int i = 0; i < 3; ++i) region.world.cut(*region.hosts[Role::station][0], region.concentrator(i));
  region.world.run_for(2min);
  region.world.mend_all();
  ASSERT_TRUE(region.world.run_until([&] { return region.station(1).sender.live_paths().size() == 2; }, 5s));
  region.world.run_for(600ms);
  const Slot first = rate.at_or_after(region.world.now());
  region.station(1).datagrams_blocked = true;
  region.world.run_for(3 * 17ms);
  region.station(1).datagrams_blocked = false;
  region.world.run_for(300ms);
  EXPECT_GT(region.station(1).sender.unsettled(), 1000U);
  for (Slot slot = first; slot < first + 3; ++slot) {
    const auto& copies = region.estimator().copies[{1, slot}];
    ASSERT_FALSE(copies.empty());
    EXPECT_LT(copies[0].arrived, rate.time_of(slot) + 170ms);
  }
  EXPECT_GT((region.estimator().copies[{1, first + 1}][0].arrived), rate.time_of(first + 1) + 20ms);
}

TEST(Datagrams, AFirewallThatBlocksThemOnlyCostsAMoment) {
  Region region({Signing::none});
  region.station(1).datagrams_blocked = true;
  region.run(5s);
  EXPECT_EQ(region.count_late(1, region.run(60s)), 0U);
  region.expect_all_acknowledged(1);
}

}  // namespace
}  // namespace meridian::testing
