#include <random>
#include <ranges>

#include "logbook/messages.hpp"
#include "store/retention/event_spans.hpp"
#include "store/summarized_past.hpp"

namespace meridian::testing {
namespace {

TEST_F(Summaries, GiveWhatTheFramesAndEstimatesGiveAlsoForPartsOfWindows) {
  asked = {past.from + 100, past.until - 300};
  ASSERT_FALSE(is_current(of_station_3));
  const std::string from_blocks = answers();
  await_summaries();
  EXPECT_EQ(answers(), from_blocks);
  expect_trend_of_export();
  const archive::Trend whole = trend(1);
  EXPECT_TRUE(whole.completeness.complete());
  EXPECT_EQ(whole.tally.bad_signatures, 1U);
  EXPECT_LT(whole.series.at(2).points.at(0).minimum, 0.52);
  EXPECT_GT(std::abs(whole.series.at(5).points.at(0).mean), 179);
}

TEST_F(Summaries, KeepAFrameThatOneConcentratorSpeaksAgainst) {
  const auto point = [&] { return trend(1).series.at(2).points.at(0); };
  await_summaries();
  const archive::TrendPoint before = point();
  SampleFrame copy = rig.station(3).frame(past.from);
  copy.delay_ms = wire::code_of_early_stamp;
  ASSERT_EQ(rig.save(1, copy), Outcome::saved);
  await_summaries();
  for (const bool is_banned : {true, false, true}) {
    rig.change_site([&](site::Site& site) {
      std::ranges::find(site.nodes, rig.concentrators[1]->self(), &site::NodeSpec::id)->banned = is_banned;
    });
    await_summaries();
    EXPECT_EQ(point().count, before.count);
    EXPECT_EQ(point().late, is_banned ? before.late : before.late + 1);
  }
}

TEST_F(Summaries, AreNeverStaleAfterBackfillOrACorrection) {
  await_summaries();
  rig.offer(0, rig.station(3).frame(dip + 1, -0.9), archive::Urgency::backfill);
  add_estimate(past.from + every, 2, 0.5, estimation::BusStatus::contested);
  ASSERT_TRUE(rig.wait_all_saved());
  const std::string at_once = answers();
  const archive::TrendPoint bus = trend(1).series.at(4).points.at(0);
  EXPECT_EQ(std::tuple(bus.count, bus.contested, bus.minimum), std::tuple(count, 1, 0.5));
  for (int look = 0; look < 40; ++look) {
    rig.world.run_for(200ms);
    ASSERT_EQ(answers(), at_once) << look;
  }
  await_summaries();
  EXPECT_EQ(answers(), at_once);
  expect_trend_of_export();
}

TEST_F(Summaries, AreNeverStaleWhenTheStoresThatKnowOfBackfillGo) {
  await_summaries();
  const std::vector<NodeId>& members = rig.site->shards[of_station_3.number].stores;
  const auto member = [&](int place) {
    return *std::ranges::find(rig.stores, members[place], &SimulatedHost::self);
  };
  for (const int place : {0, 1}) member(place)->kill();
  ASSERT_EQ(rig.save(0, rig.station(3).frame(dip + 1, -0.9)), Outcome::saved);
  for (const int place : {0, 1}) member(place)->start();
  ASSERT_TRUE(rig.wait_for("caught_up"));
  for (const int place : {2, 3}) member(place)->kill();
  EXPECT_LT(trend(1).series.at(2).points.at(0).minimum, 0.11);
  rig.world.run_for(20s);
  EXPECT_TRUE(is_current(of_station_3));
  expect_trend_of_export();
}

TEST_F(Summaries, FollowAKeyThatIsEndedInThePast) {
  await_summaries();
  rig.change_site([&](site::Site& site) {
    for (site::StationKey& key : site.station_keys) key.until_slot = past.from + 1024;
  });
  EXPECT_EQ(trend(1).series.at(0).points.at(0).count, 1024 / every);
  await_summaries();
  EXPECT_EQ(trend(1).series.at(0).points.at(0).count, 1024 / every);
}

TEST_F(Summaries, OutlastTheirFramesAndEveryDisk) {
  const std::string before = answers();
  keep(15s, {}, 0s);
  rig.flow(40s, 60);
  EXPECT_EQ(frames_and_estimates(), std::pair(-1, -1));
  EXPECT_EQ(answers(), before);
  replace({0, 1});
  replace({2, 3});
  replace({4});
  EXPECT_EQ(answers(), before);

  keep(15s, {}, 20s);
  rig.flow(25s, 60);
  EXPECT_TRUE(trend().completeness.doubts.contains(archive::Completeness::deleted));
  EXPECT_LT(Rig::status(rig.stores[0])["summary_bytes"], 30'000);
}

TEST_F(Summaries, ThatAreDamagedAreNeverServedAndAreMended) {
  const std::string before = answers();
  keep(15s, {}, 0s);
  rig.flow(40s, 60);
  const auto damage = [&](int store, std::string_view ending) {
    Disk& disk = rig.stores[store]->disk();
    for (const auto& [name, content] : rig.stores[store]->disk().image()) {
      if (name.ends_with(ending)) disk.open(name)->write_at(8, Bytes(content.size(), 1));
    }
  };
  for (const int first : {0, 2, 3}) {
    damage(first, ".tables");
    damage(first + 1, ".index");
    EXPECT_EQ(answers(), before);
    rig.world.run_for(30s);
  }
  EXPECT_EQ(answers(), before);
}

TEST_F(Summaries, MustBeOnThreeMachinesBeforeTheirFramesGo) {
  await_summaries();
  ASSERT_EQ(rig.save(0, rig.station(4).frame(dip)), Outcome::saved);
  const std::string index = fmt::format("summaries/{:012}/{}.index.draft",
                                        archive::page_start(window_of(dip)), rig.site->shard_of(4));
  for (const NodeId id : std::span(rig.site->shards[rig.site->shard_of(4)].stores).last(3))
    (*std::ranges::find(rig.stores, id, &SimulatedHost::self))->disk().unusable.insert(index);
  keep(15s, {}, 0s);
  rig.flow(40s, 60);
  const SampleFrame frame = rig.station(4).frame(dip);
  EXPECT_GE((rig.sealed_copies()[{4, dip, frame.frame}]), 3);
  EXPECT_TRUE(Rig::status(rig.stores[0]).contains("retention_waits_from"));
  for (SimulatedHost* store : rig.stores) store->disk().unusable.clear();
  rig.flow(15s, 60);
  EXPECT_EQ((rig.sealed_copies()[{4, dip, frame.frame}]), 0);
}

TEST_F(Summaries, SayThatSomethingWasUnknownLongAfterItIsDeleted) {
  rig.offered.push_back({{}, rig.world.now()});
  ASSERT_TRUE(Rig::client(*rig.estimators[0])
                  .replicator.add_gap(rig.estimators[0]->now(), {{dip, dip + 2}}, rig.offered.size() - 1));
  await_summaries();
  EXPECT_TRUE(trend().completeness.doubts.begin()->starts_with(archive::Completeness::unknown));
  keep(15s, {}, 0s);
  rig.flow(40s, 60);
  EXPECT_EQ(trend().completeness.doubts, std::set<std::string>{archive::doubted_summary_doubt});
  EXPECT_EQ(trend(1).series.at(4).points.at(0).count, count);
  asked.from = first_slot_of(window_of(dip) + 1);
  EXPECT_TRUE(trend().completeness.complete());
}

TEST_F(Summaries, EstimatesCanGoBeforeFrames) {
  const std::string before = answers();
  keep(0s, 15s, {});
  rig.flow(40s, 60);
  replace({0, 1});
  await_summaries();
  EXPECT_EQ(frames_and_estimates(), std::pair(count, -1));
  EXPECT_EQ(answers(), before);
  EXPECT_TRUE(rig.wait_for("three_copies"));
}

TEST_F(Summaries, FramesCanGoBeforeEstimates) {
  const std::string before = answers();
  keep(15s, 0s, {});
  rig.flow(40s, 60);
  replace({0, 1});
  replace({2, 3});
  replace({4});
  await_summaries();
  EXPECT_EQ(frames_and_estimates(), std::pair(-1, count));
  EXPECT_EQ(answers(), before);
}

// The others have deleted its block by the time that it comes back.
TEST_F(Summaries, DamageToWhatIsDeletedAnywayIsNoLoss) {
  await_summaries();
  SimulatedHost* late = rig.stores[2];
  late->kill();
  for (const std::string& name : Rig::segments_of(late)) {
    const auto file = late->disk().open(name);
    const auto index = store::read_index(*file, store::SegmentId::parse(name).value()).value();
    if (const auto entry = index.find(signed_station)) file->write_at(entry->offset, Bytes(entry->size));
  }
  keep(15s, 0s, {});
  rig.flow(40s, 60);
  late->start();
  rig.read_all();
  rig.flow(60s, 60);
  renew_accounts(rig);
  EXPECT_TRUE(rig.wait_for("three_copies"));
  EXPECT_EQ(Rig::status(late)["lost_windows"], 0);
  EXPECT_EQ(Rig::status(late)["damaged_blocks"], 0);
  EXPECT_EQ(frames_and_estimates(), std::pair(-1, count));
  EXPECT_EQ((rig.sealed_copies()[{mac_station, past.from, rig.station(mac_station).frame(past.from).frame}]),
            0);
}

// Its own deletions lag by the time for which it was off.
TEST_F(Summaries, DamageToWhatOnlyTheOthersHaveDeletedIsNoLoss) {
  keep(200s, 0s, {});
  await_summaries();
  rig.flow(15s, 60);
  SimulatedHost* late =
      *std::ranges::find(rig.stores, rig.site->shards[of_station_3.number].stores[0], &SimulatedHost::self);
  late->shut_down();
  for (const std::string& name : Rig::segments_of(late)) {
    const auto id = store::SegmentId::parse(name).value();
    const auto file = late->disk().open(name);
    if (const auto entry = store::read_index(*file, id).value().find(3); entry && id.window == window_of(dip))
      file->write_at(entry->offset, Bytes(entry->size));
  }
  rig.flow(200s, 60);
  ASSERT_EQ(frames_and_estimates().first, -1);
  late->start();
  ASSERT_TRUE(rig.wait_for("caught_up"));
  rig.read_all();
  for (int second = 0; second < 40; ++second) {
    rig.world.run_for(1s);
    ASSERT_EQ(Rig::status(late)["lost_windows"], 0) << second;
  }
  EXPECT_EQ(Rig::status(late)["damaged_blocks"], 0);
}

TEST_F(Summaries, AnEventKeepsItsSpanForAsLongAsTheyLast) {
  SimulatedHost& gateway = rig.add_client({Role::gateway, rig.site->nodes_with(Role::gateway).front()});
  gateway.start();
  rig.world.run_for(1s);
  const Instant began = rig.site->settings.rate.time_of(past.from) + 30s;
  ASSERT_TRUE(gateway.send(rig.stores[0]->peer(), logbook::Put{1, {logbook::Topic::event, "trip", began}}));
  keep(15s, {}, 1h);
  rig.flow(60s, 60);
  EXPECT_EQ(frames_and_estimates(), std::pair(count, count));
  EXPECT_FALSE(rig.read_all().completeness.complete());
  keep(15s, {}, 20s);
  rig.flow(5s, 60);
  EXPECT_EQ(frames_and_estimates(), std::pair(-1, -1));
}

TEST_F(Summaries, OfDeletedFramesAreInDoubtOnceTheirKeyIsEnded) {
  keep(15s, {}, 0s);
  rig.flow(40s, 60);
  ASSERT_TRUE(trend().completeness.complete());
  rig.change_site([&](site::Site& site) {
    for (site::StationKey& key : site.station_keys) key.until_slot = past.from + 1024;
  });
  for (const Duration wait : {0s, 30s}) {
    rig.world.run_for(wait);
    EXPECT_EQ(trend().completeness.doubts, std::set<std::string>{archive::doubted_summary_doubt});
  }
  asked.until = past.from + 1024;
  EXPECT_TRUE(trend().completeness.complete());
}

TEST_F(Summaries, OfADeletedSpanAreReadInWholeWindows) {
  keep(15s, {}, 0s);
  rig.flow(40s, 60);
  archive::ArchiveReader reader = rig.reader();
  const archive::Trend near_dip =
      archive::read_trend(reader, {{{dip - 5, dip + 5}, {3}, {"V1"}}, {}, rig.slot_now()}, 10);
  EXPECT_TRUE(near_dip.completeness.complete());
  EXPECT_EQ(near_dip.slots_per_point, archive::window_slots);
  EXPECT_LT(near_dip.series.at(0).points.at(0).minimum, 0.51);
}

TEST_F(Summaries, OfADeletedSpanStillAnswerAfterRetentionIsLengthened) {
  keep(15s, {}, 0s);
  rig.flow(40s, 60);
  keep(1h, {}, 0s);
  asked = {dip - 5, dip + 5};
  EXPECT_TRUE(trend().completeness.complete());
  EXPECT_LT(trend().series.at(2).points.at(0).minimum, 0.52);
}

TEST_F(Summaries, DoNotHideWhatWentWithThreeDisks) {
  await_summaries();
  ASSERT_TRUE(rig.wait_for("receipts_done"));
  const auto is_holder = [&](const SimulatedHost* store) {
    return std::ranges::count(std::span(rig.site->shards[of_station_3.number].stores).first(3),
                              store->self()) > 0;
  };
  for (SimulatedHost* store : rig.stores | std::views::filter(is_holder)) Rig::destroy(store);
  for (SimulatedHost* store : rig.stores | std::views::filter(is_holder)) store->start();
  ASSERT_TRUE(rig.wait_for("caught_up"));
  ASSERT_FALSE(rig.reader().read_frames(past, std::vector<StationId>{3}, [](auto) {}).complete());
  for (const Duration wait : {1s, 60s}) {
    renew_accounts(rig);
    rig.world.run_for(wait);
    archive::ArchiveReader reader = rig.reader();
    EXPECT_FALSE(archive::report_stations(reader, {past, {3}}).completeness.complete());
  }
  EXPECT_TRUE(is_current(of_station_3));
}

TEST_F(Summaries, DoNotHideSegmentsThatWentWhileTheStoresWereDown) {
  await_summaries();
  ASSERT_TRUE(rig.wait_for("receipts_done"));
  for (int start = 1; start <= 2; ++start) {
    for (SimulatedHost* store : rig.stores) {
      store->shut_down();
      for (const std::string& name : Rig::segments_of(store)) {
        if (store::SegmentId::parse(name).value_or(store::SegmentId{}).window == window_of(past.from) + 1)
          store->disk().remove(name);
      }
    }
    for (SimulatedHost* store : rig.stores) store->start();
    for (int second = 1; second <= 10; ++second) {
      renew_accounts(rig);
      rig.world.run_for(1s);
      archive::ArchiveReader reader = rig.reader();
      EXPECT_FALSE(archive::report_stations(reader, {past, {3}}).completeness.complete())
          << second << " s after start " << start;
    }
  }
}

class SeededSummaries : public ::testing::WithParamInterface<int>, public Summaries {
 protected:
  SeededSummaries() : Summaries(GetParam()) {}
};
// With the last three, the woken store puts off the others' deletions before it has deleted its own part.
INSTANTIATE_TEST_SUITE_P(Store, SeededSummaries, ::testing::Values(1, 7, 19, 21));

TEST_P(SeededSummaries, AreNotSpoiltByAStoreThatWakesAfterTheirFramesAreDeleted) {
  keep(15s, {}, 0s);
  await_summaries();
  const auto member = [&](int place) {
    return *std::ranges::find(rig.stores, rig.site->shards[of_station_3.number].stores[place],
                              &SimulatedHost::self);
  };
  const archive::Window window = window_of(rig.slot_now()) + 1;
  while (rig.slot_now() < first_slot_of(window) + 150) rig.flow(1s, 30);
  member(0)->freeze();
  rig.flow(50s, 30);
  const auto doubts = [&] {
    archive::ArchiveReader reader = rig.reader();
    return archive::report_stations(reader, {{first_slot_of(window), first_slot_of(window + 1)}, {3}})
        .completeness.doubts;
  };
  ASSERT_EQ(doubts(), std::set<std::string>{});
  for (const int place : {3, 4}) {
    rig.world.cut(*member(0), *member(place));
    rig.world.cut(*member(place), *member(0));
  }
  member(0)->thaw();
  rig.flow(20s, 30);
  rig.world.mend_all();
  rig.flow(30s, 30);
  EXPECT_EQ(doubts(), std::set<std::string>{});
}

TEST_F(Summaries, AreNotSpoiltByAnEstimateThatComesAgainAfterItsDeletion) {
  const std::string before = answers();
  keep(1h, 15s, 0s);
  rig.flow(40s, 60);
  ASSERT_EQ(frames_and_estimates(), std::pair(count, -1));
  add_estimate(past.from + every, 1, 1, estimation::BusStatus::checked);
  ASSERT_TRUE(rig.wait_all_saved());
  rig.flow(40s, 60);
  EXPECT_EQ(trend().completeness.doubts, std::set<std::string>{});
  EXPECT_EQ(answers(), before);
  rig.reader().read_estimates(past, [](auto...) { ADD_FAILURE() << "the repeat isn't deleted"; });
}

TEST_F(Summaries, OfOneDeletedKindOutlastThreeDisks) {
  keep(15s, 1h, 0s);
  rig.flow(40s, 60);
  ASSERT_EQ(frames_and_estimates(), std::pair(-1, count));
  for (SimulatedHost* store : std::span(rig.stores).first(3)) Rig::destroy(store);
  for (SimulatedHost* store : std::span(rig.stores).first(3)) store->start();
  ASSERT_TRUE(rig.wait_for("caught_up"));
  renew_accounts(rig);
  rig.flow(40s, 60);
  archive::ArchiveReader reader = rig.reader();
  const archive::StationReport report = archive::report_stations(reader, {past, {3}});
  EXPECT_EQ(report.completeness.doubts, std::set<std::string>{});
  EXPECT_EQ(report.stations.at(0).present, count + 1);
}

TEST_F(Summaries, NewDisksLearnThatOneKindOfAHeldSpanWasDeleted) {
  keep(1h, 15s, 0s);
  rig.flow(40s, 60);
  ASSERT_EQ(frames_and_estimates(), std::pair(count, -1));
  rig.change_site([&](site::Site& site) {
    site.holds.push_back({.name = "storm", .from_slot = past.from, .until_slot = past.until});
  });
  replace({0, 1});
  replace({2, 3});
  replace({4});
  renew_accounts(rig);
  rig.flow(20s, 60);
  EXPECT_EQ(rig.reader().read_estimates(past, [](auto...) {}).doubts,
            std::set<std::string>{archive::Completeness::deleted});
  EXPECT_TRUE(rig.wait_for("three_copies"));
}

TEST_F(Summaries, AreMadeThoughTheirFirstKeeperReachesOnlyOneOtherStore) {
  const std::vector<NodeId>& members = rig.site->shards[of_station_3.number].stores;
  const auto member = [&](int place) {
    return *std::ranges::find(rig.stores, members[place], &SimulatedHost::self);
  };
  await_summaries();
  for (const int place : {2, 3, 4}) {
    rig.world.cut(*member(0), *member(place));
    rig.world.cut(*member(place), *member(0));
  }
  ASSERT_EQ(rig.save(0, rig.station(3).frame(dip + 1)), Outcome::saved);
  rig.flow(40s, 60);
  EXPECT_TRUE(is_current(of_station_3));
}

TEST_F(Summaries, AStoreThatReachesOnlyOneOtherDeletesWhatIsOld) {
  const auto has_old_frames = [&](SimulatedHost* store) {
    return std::ranges::any_of(Rig::segments_of(store), [&](const std::string& name) {
      return store::SegmentId::parse(name).value_or(store::SegmentId{}).window == window_of(dip);
    });
  };
  await_summaries();
  for (SimulatedHost* other : std::span(rig.stores).last(3)) {
    rig.world.cut(*rig.stores[0], *other);
    rig.world.cut(*other, *rig.stores[0]);
  }
  rig.flow(60s, 60);
  ASSERT_TRUE(has_old_frames(rig.stores[1]));
  keep(15s, {}, 0s);
  rig.flow(120s, 60);
  ASSERT_FALSE(has_old_frames(rig.stores[1]));
  EXPECT_FALSE(has_old_frames(rig.stores[0]));
}

TEST_F(Summaries, StoresThatAreCutOffInPairsKeepAFrameThatNoSummaryHas) {
  await_summaries();
  ASSERT_EQ(rig.save(0, rig.station(3).frame(dip + 1)), Outcome::saved);
  const Rig::Identity late = rig.offered.back().identity;
  // Pairs and a single, so that no summary can take that frame in.
  for (std::size_t one = 0; one < rig.stores.size(); ++one) {
    for (std::size_t other = 0; other < rig.stores.size(); ++other) {
      if (one / 2 != other / 2) rig.world.cut(*rig.stores[one], *rig.stores[other]);
    }
  }
  keep(15s, {}, 0s);
  rig.flow(120s, 60);
  EXPECT_GE(rig.sealed_copies()[late], 3);
}

TEST_F(Summaries, ComeToAnOlderArchiveAtEveryWidthAndCoverItsOutages) {
  rig.shelve_past(3, 1100);
  renew_accounts(rig);
  asked = {first_slot_of(window_of(rig.first_slot) - 2400), past.until};
  const std::string before = answers();
  keep(15s, {}, 0s);
  rig.flow(5s, 60);
  await_summaries();
  rig.flow(30s, 60);
  EXPECT_EQ(frames_and_estimates(), std::pair(-1, -1));
  EXPECT_EQ(answers(), before);
  for (const std::size_t points : {1, 50, 2400}) {
    std::uint64_t frames = 0;
    for (const archive::Trend whole = trend(points); const auto& point : whole.series.at(0).points)
      frames += point.count;
    EXPECT_EQ(frames, count + 3) << points;
  }
}

// Whenever a trend says that it is complete, it has every frame that was saved.
TEST(SummariesUnderFaults, LoseNoSavedFrameThroughBackfillDeletionAndOldOrEmptyDisks) {
  for (std::uint64_t seed = 1; seed <= seed_count(2); ++seed) {
    Rig rig(seed, sample_site(Rig::station_count, {.retention = 40s, .summary_retention = 0s}),
            Rig::Summarizing::running);
    std::mt19937_64 random(seed);
    renew_accounts(rig);
    rig.flow(20s, 60);
    const Slot from = first_slot_of(window_of(rig.first_slot));
    const auto is_complete = [&] {
      const auto saved =
          std::ranges::count(rig.saved(), 3, [](const Rig::Identity& frame) { return std::get<0>(frame); });
      archive::ArchiveReader reader = rig.reader();
      const archive::Trend trend = archive::read_trend(reader, {{{from, rig.slot_now() + 1}, {3}}}, 1);
      EXPECT_TRUE(!trend.completeness.complete() ||
                  std::cmp_greater_equal(trend.series.at(0).points.at(0).count, saved))
          << seed;
      return trend.completeness.complete();
    };
    std::map<SimulatedHost*, world::SimulatedDisk::Image> backups;
    for (int step = 0; step < 6; ++step) {
      std::vector stores = rig.stores;
      std::ranges::shuffle(stores, random);
      backups.try_emplace(stores[2], stores[2]->disk().image());
      for (SimulatedHost* store : std::span(stores).first(2)) {
        store->cut_power();
        if (random() % 2 == 0) store->disk().restore(backups[store]);
      }
      for (int late = 0; late < 3; ++late) {
        rig.offer(0,
                  rig.station(3).frame(std::max(from, rig.slot_now() - static_cast<Slot>(random() % 3000))));
        rig.flow(1s * (random() % 6), 60);
        is_complete();
      }
      for (SimulatedHost* store : std::span(stores).first(2)) store->start();
      is_complete();
      ASSERT_TRUE(rig.wait_for("caught_up")) << seed;
      renew_accounts(rig);
    }
    rig.flow(70s, 60);
    EXPECT_TRUE(is_complete()) << seed;
    for (const auto& [frame, copies] : rig.sealed_copies())
      ASSERT_GT(std::get<Slot>(frame), from + 1000) << seed;
  }
}

TEST(EventSpans, OneFromBefore1970HarmsNoStore) {
  Rig rig;
  ASSERT_TRUE(rig.stores[1]->send(rig.stores[0]->peer(), store::ProtectedSpans{{{-5, 3}}}));
  rig.flow(1s, 30);
  ASSERT_TRUE(rig.wait_all_saved());
  rig.expect_exactly_the_saved();
}

TEST(EventSpans, ForgedEventsStayWithinTheirBudgetAndCrowdOutNoConfirmedOne) {
  const SlotRate rate;
  const Instant day{std::chrono::days{20'000}};
  logbook::Book book;
  for (int minute = 1; minute < 1400; ++minute)
    book.merge({logbook::Topic::event, std::to_string(minute), day + minute * 1min});
  book.merge({.topic = logbook::Topic::event, .name = "real", .from = day + 23h, .is_precious = true});
  const archive::WindowSet kept = store::protected_by_events(book, rate);
  Slot slots = 0;
  for (const auto [from, until] : kept.spans()) slots += first_slot_of(until - from);
  EXPECT_LE(slots, rate.slots_in(5min + 110s));
  EXPECT_TRUE(kept.contains(window_of(rate.nearest(day + 23h))));
}

}  // namespace
}  // namespace meridian::testing
