#include "store/summaries/summary_files.hpp"
#include "store/summarized_past.hpp"
#include "support/known.hpp"

namespace meridian::testing {
namespace {

site::SitePtr without_secrets(const site::Site& site) {
  auto bare = std::make_shared<site::Site>(site);
  bare->secrets = {};
  return bare;
}

void give_stores(Rig& rig, const site::SitePtr& site) {
  for (SimulatedHost* store : rig.stores)
    store->post([store, site](Instant now) { store->node().on_site(now, site); });
  rig.world.run_for(10ms);
}

// How many values a viewer's trend of the MAC station uses, and its doubts.
std::pair<int, std::set<std::string>> viewed(Rig& rig, archive::SlotRange range, std::size_t points) {
  const site::SitePtr whole = std::exchange(rig.site, without_secrets(*rig.site));
  archive::ArchiveReader reader = rig.reader();
  rig.site = whole;
  const archive::Trend trend = archive::read_trend(reader, {{range, {mac_station}, {"V2"}}}, points);
  int used = 0;
  for (const archive::TrendPoint& point : trend.series.at(0).points) used += static_cast<int>(point.count);
  return {used, trend.completeness.doubts};
}

TEST_F(Summaries, AViewersFineTrendUsesEveryGenuineFrameAndNoForgery) {
  EXPECT_EQ(viewed(rig, past, 1000), std::pair(count, std::set<std::string>{})) << "unsealed";
  await_summaries();
  for (const int store : {0, 1}) rig.stores[store]->kill();
  EXPECT_EQ(viewed(rig, past, 1000), std::pair(count, std::set<std::string>{}));
}

TEST_F(Summaries, AreNotMadeOfFramesThatNoStoreCanCheck) {
  give_stores(rig, without_secrets(*rig.site));
  rig.world.run_for(30s);
  for (const std::size_t points : {2, 1000}) {
    EXPECT_EQ(viewed(rig, past, points),
              std::pair(0, std::set<std::string>{archive::Completeness::unchecked}));
  }
  give_stores(rig, rig.site);
  await_summaries();
  EXPECT_EQ(viewed(rig, past, 2), std::pair(count, std::set<std::string>{}));
}

// Restarts the stores with a first summary that counts one forged frame.
void plant_unverified_summary(Rig& rig, archive::SlotRange past) {
  const store::FamilyPage key{Family::of_shard(rig.site->shard_of(mac_station)),
                              archive::page_start(window_of(past.from))};
  for (SimulatedHost* store : rig.stores) store->shut_down();
  for (SimulatedHost* store : rig.stores) {
    store::SummaryFiles files(store->disk(), rig.site->settings.rate);
    files.open();
    store::SummaryLabel label = *files.index(key)->find(window_of(past.from));
    archive::Sheet sheet = files.sheet_of(key, *files.index(key), label);
    ++sheet[archive::arrivals_of(mac_station)].arrivals.unverified;
    for (archive::SignalSums& signal : sheet[mac_station].signals) ++signal.sums.count;
    store::Table table = store::encode_table({&sheet, 1});
    label.table = table.place;
    ++label.edition.number;
    files.put(key, std::array{store::LabelledTable{label, std::move(table.bytes)}});
    rig.world.run_for(store->disk().take_time_spent());
  }
  for (SimulatedHost* store : rig.stores) store->start();
}

TEST_F(Summaries, DISABLED_ThatWereMadeWithoutTheSecretGiveNoForgeryOnceTheirFramesAreDeleted) {
  rig.change_site([](site::Site& site) { site.release = site::Release::v0_4; });
  await_summaries();
  keep(15s, {}, 0s);
  rig.flow(120s, 60);
  ASSERT_EQ(frames_and_estimates().first, -1);
  ASSERT_EQ(viewed(rig, past, 2).first, count);
  plant_unverified_summary(rig, past);
  ASSERT_TRUE(rig.wait_for("caught_up"));
  rig.world.run_for(30s);
  const int used = viewed(rig, past, 2).first;
  PROMISE();
  EXPECT_LE(used, count);
}

TEST_F(Summaries, ThatWereMadeWithoutTheSecretAreNeverGivenAsSoundOnceTheirFramesAreDeleted) {
  rig.change_site([](site::Site& site) { site.release = site::Release::v0_4; });
  await_summaries();
  keep(15s, {}, 0s);
  rig.flow(120s, 60);
  ASSERT_EQ(frames_and_estimates().first, -1);
  plant_unverified_summary(rig, past);
  ASSERT_TRUE(rig.wait_for("caught_up"));
  for (const int store : {0, 1, 2, 3, 4}) {
    replace({store});
    rig.world.run_for(10s);
    for (const Slot width : {1, 2, 10, 100}) {
      const archive::SlotRange range{past.from + 1, past.from + width * archive::window_slots};
      for (const std::size_t points : {1, 1000})
        EXPECT_TRUE(viewed(rig, range, points).second.contains(archive::Completeness::unchecked)) << width;
    }
    archive::ArchiveReader reader = rig.reader();
    EXPECT_TRUE(archive::report_stations(reader, {past})
                    .completeness.doubts.contains(archive::Completeness::unchecked));
    EXPECT_EQ(viewed(rig, {past.from + archive::window_slots, past.until}, 1).second,
              std::set<std::string>{});
  }
}

TEST_F(Summaries, ThatAnEarlierReleaseMadeWithoutTheSecretAreMadeAgain) {
  rig.change_site([](site::Site& site) { site.release = site::Release::v0_4; });
  await_summaries();
  plant_unverified_summary(rig, past);
  ASSERT_TRUE(rig.wait_for("caught_up"));
  await_summaries();
  EXPECT_EQ(viewed(rig, past, 2), std::pair(count, std::set<std::string>{}));
}

}  // namespace
}  // namespace meridian::testing
