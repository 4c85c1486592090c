// What a store does for each start and each pass must not grow with its archive.

#include "store/rig.hpp"

namespace meridian::testing {
namespace {

using archive::Window;

double upkeep_bytes_a_minute(Window pages) {
  Rig rig;
  rig.shelve_past(4 * pages, archive::page_windows / 4);
  // Surveys list the live windows, so both runs must begin at the same point of one.
  const Slot begin = archive::first_slot_of(archive::window_of(rig.slot_now()) + 1);
  rig.world.run_for(rig.site->settings.rate.time_of(begin) - rig.world.now());
  rig.flow(20s, 60);
  double bytes = 0;
  rig.world.on_send = [&](const SimulatedHost& from, node::Peer to, ByteView message) {
    if (from.peer().role == Role::store && to.role == Role::store)
      bytes += static_cast<double>(message.size());
  };
  rig.flow(60s, 60);
  return bytes;
}

TEST(Upkeep, ComparingCostsNoMoreForALongerArchive) {
  EXPECT_LT(upkeep_bytes_a_minute(100), 1.05 * upkeep_bytes_a_minute(2));
}

TEST(Upkeep, ACatchUpSurveysOnlyThePagesThatDiffer) {
  Rig rig;
  rig.shelve_past(100, archive::page_windows);
  SimulatedHost& store = *rig.stores[0];
  store.kill();
  store.disk().remove(Rig::segments_of(&store)[50]);
  std::set<Window> surveyed;
  rig.world.on_send = [&](auto&, auto, ByteView message) {
    if (kind_of(message) != archive::Survey::kind) return;
    if (const auto survey = decode<archive::Survey>(message); survey.until > 0) surveyed.insert(survey.from);
  };
  store.start();
  ASSERT_TRUE(rig.wait_for("caught_up"));
  EXPECT_EQ(surveyed.size(), 1U);
  EXPECT_EQ(rig.count_with_fewer_than_three_copies(), 0U);
}

// A folder as d295cbc left it: nothing but segments, here of six pages.
class FlatFolder : public ::testing::Test {
 protected:
  static constexpr Window first = 400'000 * archive::page_windows;
  static constexpr Window step = 64;
  static constexpr Window count = 48;

  static store::Addition block_of(Window window, std::uint8_t content) {
    auto block = std::make_shared<archive::Block>(archive::BlockKey{window, archive::estimate_streams});
    const Bytes body(20, content);
    block->insert({archive::first_slot_of(window), 1, body});
    return {archive::estimate_streams, block};
  }

  void SetUp() override {
    log::configure("test", log::Level::silent);
    store::SegmentStore writer(disk, {2});
    for (Window window = first; window < first + count * step; window += step)
      writer.add(window, {block_of(window, 1)});
    world.run_for(disk.take_time_spent());
  }

  std::vector<archive::WindowSummary> start() {
    segment_store.emplace(disk, site::ShardMap{2}).open();
    for (Window from = 0; from < archive::window_end;) from = segment_store->measure(from);
    for (Window from = 0; from < archive::window_end;) from = segment_store->summarize_a_page(from);
    archive::Outline outline;
    segment_store->outline(0, outline);
    return outline.pages;
  }

  void expect_every_block() {
    const std::vector<Window> windows = segment_store->windows(0, archive::window_end, 1000);
    ASSERT_EQ(std::ssize(windows), count);
    for (const Window window : windows)
      ASSERT_EQ(segment_store->load({window, archive::estimate_streams}).size(), 1U);
  }

  world::World world{1};
  world::SimulatedDisk disk{world, world.random()};
  std::optional<store::SegmentStore> segment_store;
};

TEST_F(FlatFolder, IsFiledByPagesWhereverThePowerIsCut) {
  const Bytes outline = encode(start());
  const std::uint64_t bytes = segment_store->bytes();
  for (int cut = 0; cut < 20; ++cut) {
    disk.take_time_spent();
    segment_store->file_old_segments(8);
    world.run_for(world.random().between(0ms, 6ms));
    disk.cut_power();
    ASSERT_EQ(encode(start()), outline);
    ASSERT_EQ(segment_store->bytes(), bytes);
    expect_every_block();
  }
  for (int round = 0; round < 6; ++round) segment_store->file_old_segments(8);
  EXPECT_EQ(disk.list().size(), 5U + 8 + 1);  // Folders, and the last page's segments and catalogue.

  const std::vector<archive::WindowSpan> all{{0, archive::window_end}};
  segment_store->expire(all, [](Window) { return true; });
  EXPECT_EQ(disk.list(), std::vector<std::string>{"expired"});
}

TEST_F(FlatFolder, ASecondStartReadsNoIndex) {
  const Bytes outline = encode(start());
  for (const std::string& name : disk.list()) {
    if (name.ends_with(".segment")) disk.open(name)->truncate(0);
  }
  EXPECT_EQ(encode(start()), outline);
  EXPECT_EQ(segment_store->damage_count(), 0U);
}

TEST_F(FlatFolder, ACatalogueIsNotBelievedOnceANameHasBeenUsedAgain) {
  start();
  segment_store->file_old_segments(0);
  const auto before = segment_store->summarize(first).shards;
  ASSERT_GT(segment_store->drop(first, segment_store->list(first).blocks, [] { return true; }), 0U);
  segment_store->add(first, {block_of(first, 2)});
  const auto after = segment_store->summarize(first).shards;
  ASSERT_NE(after, before);
  world.run_for(1s);
  disk.cut_power();
  start();
  EXPECT_EQ(segment_store->summarize(first).shards, after);
  expect_every_block();
}

}  // namespace
}  // namespace meridian::testing
