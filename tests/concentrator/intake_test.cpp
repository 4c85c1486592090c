#include "concentrator/region.hpp"
#include "concentrator/sources/range_set.hpp"
#include "support/known.hpp"
#include "wire/frame_tap.hpp"

namespace meridian::testing {
namespace {

using estimation::Reason;
using grid::Signing;
using station::Outcome;

Bytes forgery(const TestStation& station, Slot slot, int variant) {
  c37118::PmuData data = sample_data();
  data.phasors[0] += 1 + variant;
  return station.frame_of(slot, data);
}

TEST(Concentrator, FeedsOnlyWantedSlotsAndAcknowledgesSoon) {
  Region region({Signing::none, Signing::ed25519});
  for (const Slot slot : region.run(1s)) {
    for (const StationId id : {1, 2}) {
      EXPECT_EQ((region.estimator(0).copies[{id, slot}].size()), 2U);
      EXPECT_EQ((region.estimator(1).copies[{id, slot}].size()), slot % 5 == 0 ? 2U : 0U);
      EXPECT_EQ((region.estimator(1).predecessors[{id, slot}].size()), id == 2 && slot % 5 == 0 ? 2U : 0U);
      EXPECT_LT(region.station(id).outcomes[Outcome::acknowledged].find(slot)->second,
                rate.time_of(slot) + 85ms);
    }
  }
}

TEST(Concentrator, SendsTwentyReceiptsASecondWhetherOrNotFramesCome) {
  Region region({Signing::none});
  int& receipts = region.station(1).messages;
  for (const bool measuring : {true, false}) {
    region.station(1).measuring = measuring;
    receipts = 0;
    region.world.run_for(5s);
    EXPECT_NEAR(receipts, 2 * 100, 4) << measuring;
  }
}

TEST(Concentrator, ResendsRecentSlotsToAReplicaThatTakesOver) {
  Region region({Signing::none});
  const Slot current = rate.at_or_before(region.world.now() - 20ms);
  region.estimator(1).wanted.turns = 0b11111;
  region.estimator(1).host.send({Role::concentrator, region.concentrator(0).self()},
                                wire::FeedWanted{0b11111});
  region.world.run_for(2ms);
  for (Slot slot = current - 15; slot <= current; ++slot)
    EXPECT_FALSE((region.estimator(1).copies[{1, slot}].empty()));
}

TEST(Concentrator, ASlotIsCompleteWithItsLastPunctualFrame) {
  Region region({Signing::none, Signing::none, Signing::none});
  const auto completion_of = [&](Slot slot) {
    return region.estimator().completed[region.concentrator(0).self()].lower_bound(slot)->second -
           rate.time_of(slot);
  };
  region.station(3).delay = 30ms;
  region.world.run_for(100ms);
  for (const Slot slot : region.run(500ms)) EXPECT_NEAR(to_milliseconds(completion_of(slot)), 30.5, 0.5);

  // It is waited for until t + W for a while, and then no longer. Its frames still come, for corrections.
  region.station(3).delay = 2s;
  const std::vector<Slot> slots = region.run(3s);
  EXPECT_NEAR(to_milliseconds(completion_of(slots[1])), 80.5, 0.5);
  EXPECT_NEAR(to_milliseconds(completion_of(slots[30])), 5.5, 0.5);
  EXPECT_EQ((region.estimator().copies[{3, slots[30]}].size()), 2U);

  // When most are late, the wait is kept, as they may all be back at once.
  region.station(2).delay = 2s;
  EXPECT_NEAR(to_milliseconds(completion_of(region.run(1s).back())), 80.5, 0.5);
}

TEST(Concentrator, ASlowerStationIsAwaitedOnlyWhenItIsDue) {
  Region region({Signing::none, Signing::none});
  TestStation& slow = region.station(2);
  c37118::Configuration stream = sample_stream(2);
  stream.data_rate = 20;
  slow.sender.set_configuration(*configuration_of(stream));
  slow.measuring = false;
  for (Slot slot = rate.at_or_after(region.world.now()), end = slot + 120; slot < end; ++slot) {
    if (slot % 3 != 0) continue;
    region.world.at(rate.time_of(slot) + 10ms,
                    [&, slot] { slow.sender.submit(region.world.now(), slot, slow.frame_of(slot), {}); });
  }
  region.world.run_for(500ms);
  for (const Slot slot : region.run(500ms)) {
    const Instant completed = region.estimator().completed[region.concentrator(0).self()].at(slot);
    EXPECT_NEAR(to_milliseconds(completed - rate.time_of(slot)), slot % 3 == 0 ? 10.5 : 5.5, 0.5);
  }
}

TEST(Concentrator, AFasterStationsFramesBetweenSlotsAreSaved) {
  for (const int data_rate : {240, 480}) {
    Region region({Signing::none, Signing::none});
    TestStation& fast = region.station(2);
    fast.measuring = false;
    region.world.run_for(1s);
    fast.outcomes.clear();
    c37118::Configuration stream = sample_stream(2);
    stream.data_rate = static_cast<std::int16_t>(data_rate);
    fast.sender.set_configuration(*configuration_of(stream));
    const SlotRate own{data_rate};
    const Slot first = own.at_or_after(region.world.now()), count = 3 * Slot{data_rate};
    for (Slot tick = first; tick < first + count; ++tick) {
      region.world.at(own.time_of(tick) + 5ms, [&, tick] {
        fast.sender.submit(region.world.now(), tick, sample_frame(stream, own.time_of(tick)), {});
      });
    }
    region.world.run_for(200ms);
    const std::vector<Slot> slots = region.run(2500ms);
    EXPECT_EQ(std::ssize(fast.outcomes[Outcome::acknowledged]), count);
    for (const Slot slot : slots) {
      EXPECT_EQ((region.estimator().copies[{2, slot}].size()), 2U) << "one frame, by two paths";
    }
  }
}

TEST(Concentrator, AVeryFastStationsFramesEachHaveATimeOfTheirOwn) {
  for (const int data_rate : {250, 480, 1000, 2400}) {
    SCOPED_TRACE(data_rate);
    Region region({Signing::none});
    TestStation& fast = region.station(1);
    fast.measuring = false;
    region.world.run_for(1s);
    fast.outcomes.clear();
    region.estimator().copies.clear();
    c37118::Configuration stream = sample_stream(1);
    stream.data_rate = static_cast<std::int16_t>(data_rate);
    const frames::ConfigurationPtr configuration = configuration_of(stream);
    fast.sender.set_configuration(*configuration);
    const SlotRate own{data_rate};
    const Slot first = own.at_or_after(region.world.now());
    std::set<std::pair<Slot, Duration>> times;
    for (Slot tick = first; tick < first + data_rate; ++tick) {
      const Bytes frame = sample_frame(stream, own.time_of(tick));
      const frames::Placement placement = frames::place(*configuration, frame, rate).value();
      ASSERT_TRUE(placement.on_grid || placement.past_slot > 0us);
      times.emplace(placement.slot, placement.past_slot);
      region.world.at(own.time_of(tick) + 5ms,
                      [&, tick, frame] { fast.sender.submit(region.world.now(), tick, frame, {}); });
    }
    region.world.run_for(2s);
    EXPECT_EQ(std::ssize(times), data_rate);
    EXPECT_EQ(std::ssize(fast.outcomes[Outcome::acknowledged]), data_rate);
    EXPECT_FALSE(region.estimator().copies.empty());
    for (const auto& [key, copies] : region.estimator().copies)
      EXPECT_EQ(copies.size(), 2U) << "one frame, by two paths";
  }
}

TEST(Concentrator, AClockThatJumpsIsNamedAndMovesNothing) {
  for (const Duration error : {30min, -30min}) {
    Region region({Signing::none, Signing::none, Signing::none});
    region.station(2).clock_error = error;
    const std::vector<Slot> slots = region.run(1s);
    const NodeId first = region.concentrator(0).self();
    const auto& stations = region.estimator().stations[first];
    EXPECT_EQ(std::ranges::find(stations, 2, &wire::FeedStation::station)->trouble,
              Reason::stamp_far_from_now);
    EXPECT_LE(region.estimator().completed[first].rbegin()->first, rate.at_or_before(region.world.now()));
    for (const auto& [key, copies] : region.estimator().copies) {
      EXPECT_LT(std::chrono::abs(rate.time_of(key.second) - region.world.now()), 10s);
    }
    EXPECT_EQ(region.count_late(1, slots), 0U);
    EXPECT_EQ(region.station(2).outcomes[Outcome::acknowledged].count(slots[5]), 1U);
  }
}

TEST(Concentrator, ForgeriesThatComeFirstDoNotDisplaceTheGenuineFrame) {
  for (const Signing signing : {Signing::ed25519, Signing::mac}) {
    Region region({signing}, 1);
    TestStation& station = region.station(1);
    region.concentrator(0).job_time = 100us;
    station.before_frame = [&](Instant now, Slot slot) {
      const Bytes proof = station.prover.prove(*station.configuration, station.frame_of(slot));
      for (int i = 0; i < 20; ++i) station.sender.submit(now, 0, forgery(station, slot, i), proof);
      if (rate.time_of(slot) > world::World::beginning + 4300ms) station.measuring = false;
    };
    for (const Slot slot : region.run(300ms)) {
      const auto& copies = region.estimator().copies[{1, slot}];
      const auto genuine = std::ranges::find(copies, station.frame_of(slot), &NotingEstimator::Copy::frame);
      ASSERT_NE(genuine, copies.end());
      EXPECT_LT(genuine->arrived, rate.time_of(slot) + 20ms);
      EXPECT_LE(std::ssize(copies),
                signing == Signing::mac ? wire::feed_mac_copies_max : wire::feed_copies_max);
    }
  }
}

TEST(Concentrator, FindsTheGenuineFrameAmidForgeriesAndAcknowledgesIt) {
  Region region({Signing::ed25519}, 1);
  TestStation& station = region.station(1);
  station.measuring = false;
  region.world.run_for(100ms);
  const Slot slot = rate.at_or_before(region.world.now());
  const Bytes proof = station.prover.prove(*station.configuration, station.frame_of(slot));
  for (int i = 0; i < 60; ++i) {
    const bool genuine = i == 20 || i == 21;
    station.sender.submit(region.world.now(), genuine ? slot : 0,
                          genuine ? station.frame_of(slot) : forgery(station, slot, i), proof);
  }
  region.world.run_for(3s);
  EXPECT_EQ((region.estimator().copies[{1, slot}].back().frame), station.frame_of(slot));
  EXPECT_EQ(station.outcomes[Outcome::acknowledged].count(slot), 2U);
  EXPECT_EQ(station.sender.unsettled(), 0U);
}

TEST(Concentrator, AMacStationsFrameIsPassedOnAndSavedAfterAnyNumberOfForgeries) {
  Region region({Signing::mac}, 1);
  TestStation& station = region.station(1);
  station.measuring = false;
  region.world.run_for(100ms);
  const Slot slot = rate.at_or_before(region.world.now());
  const Bytes proof = station.prover.prove(*station.configuration, station.frame_of(slot));
  for (int i = 0; i < 60; ++i) station.sender.submit(region.world.now(), 0, forgery(station, slot, i), proof);
  station.sender.submit(region.world.now(), slot, station.frame_of(slot), proof);
  region.world.run_for(3s);
  EXPECT_EQ((region.estimator().copies[{1, slot}].back().frame), station.frame_of(slot));
  EXPECT_EQ(station.outcomes[Outcome::acknowledged].count(slot), 1U);
  EXPECT_EQ(station.sender.unsettled(), 0U);
}

// Gives the slot, and the genuine frame that follows the forgeries.
std::pair<Slot, Bytes> forge_with_a_concentrators_secret(Region& region) {
  TestStation& station = region.station(1);
  station.measuring = false;
  region.world.run_for(100ms);
  site::StationSecret stolen = site::station_secret(*region.site, 1);
  stolen.secret = {};
  stolen.for_stores = {};
  const Slot slot = rate.at_or_before(region.world.now());
  for (int i = 0; i < 60; ++i) {
    const Bytes forged = forgery(station, slot, i);
    station.sender.submit(region.world.now(), 0, forged,
                          frames::Prover(stolen).prove(*station.configuration, forged));
  }
  region.world.run_for(5ms);  // Or the genuine datagram may overtake the forgeries.
  const Bytes genuine = station.frame_of(slot);
  station.sender.submit(region.world.now(), slot, genuine,
                        station.prover.prove(*station.configuration, genuine));
  region.world.run_for(3s);
  return {slot, genuine};
}

TEST(Concentrator, DISABLED_AForgerWithAConcentratorsSecretKeepsNoMacFrameOut) {
  Region region({Signing::mac}, 1);
  const auto [slot, genuine] = forge_with_a_concentrators_secret(region);
  const auto& copies = region.estimator().copies[{1, slot}];
  ASSERT_FALSE(copies.empty());
  PROMISE();
  EXPECT_EQ(std::ranges::count(copies, genuine, &NotingEstimator::Copy::frame), 1);
}

TEST(Concentrator, AForgerWithAConcentratorsSecretGetsNothingUsedAndKeepsNoMacFrameOutOfTheArchive) {
  Region region({Signing::mac}, 1);
  TestStation& station = region.station(1);
  const auto [slot, genuine] = forge_with_a_concentrators_secret(region);
  const auto& copies = region.estimator().copies[{1, slot}];
  ASSERT_FALSE(copies.empty());
  const frames::Verifier estimators(region.site, site::estimators_secret(*region.site));
  for (const NotingEstimator::Copy& copy : copies) {
    const wire::FrameRecord record{1, slot, station.configuration->tag, 0, copy.frame, copy.proof};
    EXPECT_EQ(estimators.verify(*station.configuration, record) == Reason::bad_signature,
              copy.frame != genuine);
  }
  EXPECT_EQ(station.outcomes[Outcome::acknowledged].count(slot), 1U);
}

TEST(Concentrator, ATapGetsNoMacFrameWhoseTagIsBad) {
  struct Tap : QuietNode {
    explicit Tap(node::Host& own_host) : host(own_host) {}
    void on_link_up(Instant, node::Peer peer) override { host.send(peer, wire::TapRequest{{1}}); }
    void on_message(Instant, node::Peer, ByteView message) override {
      if (kind_of(message) != wire::TapFrame::kind) return;
      Reader record(decode<wire::TapFrame>(message).record);
      const ByteView frame = wire::read_frame_record(record).frame;
      frames.emplace(frame.begin(), frame.end());
    }

    node::Host& host;
    std::set<Bytes> frames;
  };
  Region region({Signing::mac}, 1);
  world::SimulatedHost& user = region.world.add(
      {Role::viewer, 1}, [](world::SimulatedHost& host) { return std::make_unique<Tap>(host); });
  user.start();
  user.dial(region.concentrator(0).peer());
  region.world.run_for(100ms);
  TestStation& station = region.station(1);
  station.before_frame = [&](Instant now, Slot slot) {
    station.sender.submit(now, 0, forgery(station, slot, 0),
                          station.prover.prove(*station.configuration, station.frame_of(slot)));
  };
  const std::set<Bytes>& tapped = dynamic_cast<Tap&>(user.node()).frames;
  for (const Slot slot : region.run(300ms)) {
    EXPECT_TRUE(tapped.contains(station.frame_of(slot)));
    EXPECT_FALSE(tapped.contains(forgery(station, slot, 0)));
  }
}

TEST(Concentrator, BackfillKeepsNoStationOnAThinLinkOutOfTheEstimates) {
  Region region(std::vector(4, Signing::none));
  world::SimulatedHost& uplink = *region.hosts[Role::station][0];
  region.station(1).datagrams_blocked = true;
  region.world.run_for(5s);
  std::size_t live_bytes = 0;
  region.world.on_send = [&](const world::SimulatedHost& from, node::Peer, ByteView message) {
    if (&from == &uplink) live_bytes += message.size();
  };
  region.world.run_for(1s);
  uplink.bytes_per_second = 3.0 * static_cast<double>(live_bytes);
  ASSERT_EQ(region.count_late(1, region.run(2s)), 0U);
  for (const int index : {0, 1, 2}) region.world.cut(uplink, region.concentrator(index));
  region.world.run_for(40s);
  region.world.mend_all();
  region.world.run_for(5s);
  EXPECT_LT(region.count_late(1, region.run(5s)), 15U);
  EXPECT_GT(region.station(1).sender.unsettled(), 100U);
  EXPECT_TRUE(region.world.run_until([&] { return region.station(1).sender.unsettled() < 20; }, 30s));
}

TEST(Concentrator, DISABLED_AStationOnAThinLinkIsInTheEstimatesAsItsBackfillBegins) {
  Region region(std::vector(4, Signing::none));
  world::SimulatedHost& uplink = *region.hosts[Role::station][0];
  region.station(1).datagrams_blocked = true;
  region.world.run_for(5s);
  std::size_t live_bytes = 0;
  region.world.on_send = [&](const world::SimulatedHost& from, node::Peer, ByteView message) {
    if (&from == &uplink) live_bytes += message.size();
  };
  region.world.run_for(1s);
  uplink.bytes_per_second = 3.0 * static_cast<double>(live_bytes);
  ASSERT_EQ(region.count_late(1, region.run(2s)), 0U);
  for (const int index : {0, 1, 2}) region.world.cut(uplink, region.concentrator(index));
  region.world.run_for(40s);
  region.world.mend_all();
  const std::size_t backlog = region.station(1).sender.unsettled();
  ASSERT_TRUE(region.world.run_until([&] { return region.station(1).sender.unsettled() < backlog; }, 10s));
  PROMISE();
  EXPECT_LT(region.count_late(1, region.run(5s)), 15U);
}

TEST(Concentrator, AFloodCostsOnlyItsStation) {
  Region region({Signing::none, Signing::none}, 1);
  TestStation& flooder = region.station(1);
  wire::Sequence sequence = 1'000'000;
  flooder.before_frame = [&](Instant, Slot slot) {
    for (int i = 0; i < 300; ++i) {
      const Bytes frame = forgery(flooder, slot - 1000 * (i % 2) * i, i);
      flooder.send(region.concentrator(0).self(), encode(wire::LinkFrame{++sequence, wire::FrameWay::resent,
                                                                         flooder.configuration->tag, frame}));
    }
  };
  const std::vector<Slot> slots = region.run(1s);
  EXPECT_EQ(region.count_late(2, slots), 0U);
  EXPECT_EQ((region.estimator().copies[{1, slots[9]}].size()), 2U);
  EXPECT_GT(region.concentrator(0).metric_value("meridian_concentrator_outcomes_total",
                                                R"(outcome="over_station_limit")"),
            30'000);
  region.expect_all_acknowledged(2);
}

TEST(Concentrator, HearsOnlyItsOwnStations) {
  Region region({Signing::none});
  int drops = 0;
  region.world.on_malformed = [&](const world::SimulatedHost&, node::Peer, const Malformed&) { ++drops; };
  region.station(1).sender.set_route(region.world.now(), {region.concentrators({3}), 1});
  region.world.run_for(100ms);
  const std::vector<Slot> slots = region.run(1s);
  EXPECT_GT(drops, 0);
  EXPECT_EQ(region.count_late(1, slots), slots.size());
}

TEST(RangeSet, AgreesWithAPlainSet) {
  std::mt19937 random(1);
  concentrator::RangeSet ranges;
  std::set<wire::Sequence> plain;
  for (int i = 0; i < 5000; ++i) {
    const wire::Sequence sequence = random() % 40;
    if (random() % 2 == 0) {
      ranges.insert(sequence);
      plain.insert(sequence);
    } else {
      ranges.erase(sequence);
      plain.erase(sequence);
    }
    std::size_t runs = 0;
    for (wire::Sequence each = 0; each < 40; ++each) {
      ASSERT_EQ(ranges.contains(each), plain.contains(each));
      runs += plain.contains(each) && !plain.contains(each + 1) ? 1 : 0;
    }
    ASSERT_EQ(ranges.range_count(), runs);
  }
}

}  // namespace
}  // namespace meridian::testing
