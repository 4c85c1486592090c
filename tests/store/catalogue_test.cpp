#include "store/segments/catalogue.hpp"

#include <gtest/gtest.h>

#include "base/log.hpp"
#include "world/machines/world.hpp"

namespace meridian::store {
namespace {

// A window here and there for two days, sixteen to a page, whose sizes follow from their numbers.
class LongArchive : public ::testing::Test {
 protected:
  static constexpr Window first = 200'000'123;
  static constexpr Window step = 32;
  static constexpr Window count = 500;
  static constexpr Window end = first + count * step;
  static constexpr std::size_t kept = 50;
  static std::uint64_t size_of(Window window) { return window % 7 + 1; }

  void SetUp() override {
    log::configure("test", log::Level::silent);
    std::uint64_t bytes = 0;
    for (Window window = first; window < end; window += step) {
      disk.create(SegmentId{window, 2}.name())->write_at(0, Bytes(size_of(window)));
      bytes += size_of(window);
    }
    catalogue.open();
    for (Window from = 0; const auto page = catalogue.measure(from);) from = *page + 1;
    ASSERT_EQ(catalogue.bytes(), bytes);
  }

  void expect_every_window() {
    const std::vector<Window> windows = catalogue.windows(0, archive::window_end, 2 * count);
    ASSERT_EQ(std::ssize(windows), count);
    for (const Window window : windows) {
      const Shelved* shelved = catalogue.find(window);
      ASSERT_NE(shelved, nullptr);
      ASSERT_EQ(shelved->last_generation, 2U);
      ASSERT_EQ(shelved->segment_bytes.at(2), size_of(window));
      ASSERT_LE(catalogue.windows_in_memory(), kept + 16);
    }
  }

  std::vector<std::string> page_files() {
    std::vector<std::string> names = disk.list();
    std::erase_if(names, [](const std::string& name) { return !name.ends_with(".catalogue"); });
    return names;
  }

  world::World world{1};
  world::SimulatedDisk disk{world, world.random()};
  Catalogue catalogue{disk, 1, kept};
};

TEST_F(LongArchive, OnlySoManyWindowsAreInMemoryAndNothingIsForgotten) {
  catalogue.find(first)->summary = {{3, 4}};
  catalogue.find(first + 40 * step)->damage.push_back({2});
  expect_every_window();
  EXPECT_EQ(catalogue.find(first)->summary, (std::vector<Fingerprint>{{3, 4}}));
  EXPECT_TRUE(catalogue.find(first + 40 * step)->is_damaged());
  EXPECT_EQ(catalogue.find(first - 1), nullptr);
  EXPECT_EQ(catalogue.windows(first + 99 * step + 1, end, 2),
            (std::vector{first + 100 * step, first + 101 * step}));
  EXPECT_EQ(catalogue.latest(2), (std::vector{end - step, end - 2 * step}));
}

TEST_F(LongArchive, APageThatDoesNotReadBackIsMadeAfresh) {
  const std::vector<std::string> files = page_files();
  ASSERT_GT(files.size(), 20U);
  disk.remove(files[3]);
  disk.open(files[4])->write_at(8, Bytes{0xFF});
  disk.open(files[5])->truncate(100);
  expect_every_window();
  expect_every_window();
}

TEST_F(LongArchive, ErasedWindowsLeaveNoFiles) {
  for (Window window = first; window < end; window += step) {
    catalogue.remove_segment({window, 2});
    catalogue.erase(window);
  }
  EXPECT_EQ(catalogue.latest(1), std::vector<Window>{});
  EXPECT_EQ(disk.list(), std::vector<std::string>{});
}

}  // namespace
}  // namespace meridian::store
