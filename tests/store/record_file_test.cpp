#include "archive/record_file.hpp"

#include "store/rig.hpp"

namespace meridian::testing {
namespace {

const std::array side_files{"accounted", "clock",   "compared", "coverage",
                            "damage",    "expired", "layout",   "origin"};

TEST(RecordFile, TellsAMissingFileFromADamagedOneAndFromOtherFormats) {
  log::configure("test", log::Level::silent);
  world::World world(1);
  world::SimulatedDisk disk(world, world.random());
  const auto read = [&](std::uint8_t format) {
    const auto [content, is_damaged, read_failure] = archive::read_record_file<int>(disk, "file", format);
    return std::pair(content.value_or(0), is_damaged);
  };
  EXPECT_EQ(read(2), std::pair(0, false));
  archive::write_record_file(disk, "file", 2, 7);
  EXPECT_EQ(read(2), std::pair(7, false));
  EXPECT_EQ(read(3), std::pair(0, false));
  EXPECT_THROW(read(1), archive::NewerFormat);
  disk.open("file")->write_at(8, Bytes{3});
  EXPECT_EQ(read(2), std::pair(0, true)) << "a damaged format number is no newer format";
  disk.open("file")->truncate(0);
  EXPECT_EQ(read(2), std::pair(0, true));
  disk.unusable.insert("file");
  EXPECT_EQ(read(2), std::pair(0, true));
}

TEST(RecordFile, OfALaterReleaseStopsTheStoreAndIsKept) {
  for (const char* name : side_files) {
    Rig rig;
    SimulatedHost* store = rig.stores[0];
    store->kill();
    archive::write_record_file(store->disk(), name, 200, 7);
    const auto written = store->disk().read_whole(name);
    store->start();
    rig.flow(35s, 120);
    EXPECT_EQ(Rig::status(store)["accepting"], false);
    EXPECT_EQ(Rig::status(store)["problem"],
              fmt::format("its file {} is in format 200, which only a later release can read", name));
    store->shut_down();
    EXPECT_EQ(store->disk().read_whole(name), written) << name;
  }
}

TEST(RecordFile, ThatIsDamagedCostsNothingWhileTheOtherStoresHaveTheirs) {
  Rig rig;
  rig.flow(20s, 60);
  for (SimulatedHost* store : std::span(rig.stores).first(2)) {
    store->kill();
    for (const char* name : side_files) store->disk().replace_whole(name, Bytes(40, 1));
    store->start();
  }
  ASSERT_TRUE(rig.wait_all_saved() && rig.wait_for("caught_up") && rig.wait_for("three_copies"));
  rig.expect_exactly_the_saved();
}

}  // namespace
}  // namespace meridian::testing
