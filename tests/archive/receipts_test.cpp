#include <gtest/gtest.h>

#include <random>

#include "archive/block_codec.hpp"
#include "archive/receipts/trails.hpp"

namespace meridian::archive {
namespace {

TEST(Counts, SurviveTheirRunsAndAreRaisedSlotBySlot) {
  std::mt19937 random(1);  // NOLINT(cert-msc51-cpp): the test is to repeat.
  CountedBlock receipt;
  SlotCounts most{};
  for (int round = 0; round < 40; ++round) {
    Block block({0, 1});
    const unsigned step = 1 + random() % 30;
    for (Slot slot = random() % step; slot < window_slots; slot += step) {
      const int versions = random() % 20 == 0 ? static_cast<int>(random() % 4) : 1;
      for (int version = 0; version < versions; ++version) block.insert({slot, 1, Bytes(20, version)});
    }
    const SlotCounts counts = counts_of(block);
    EXPECT_EQ(count_items(encode_block(block)), counts);
    const CountedBlock counted = CountedBlock::of(1, 7, counts);
    EXPECT_EQ(counted.counts(), counts);
    receipt.raise_to(counted);
    std::ranges::transform(most, counts, most.begin(), std::ranges::max);
    EXPECT_EQ(receipt.counts(), most);
  }
  EXPECT_EQ(receipt.print, 0U) << "no one block has those counts";
}

TEST(Trails, NameEveryWindowWrittenSinceAnyEarlierStateInBoundedSpace) {
  std::mt19937 random(1);  // NOLINT(cert-msc51-cpp): the test is to repeat.
  Trails trails;
  std::vector<std::pair<Trails, Window>> before_each_write;
  for (int second = 1; second <= 300; ++second) {
    const Mark mark{1, Instant{second * 1s}};
    const Window window = random() % 50 == 0 ? static_cast<Window>(random() % 1000) : 1000 + second;
    before_each_write.emplace_back(trails, window);
    trails.add({{{1, mark.beat, {mark}, {{mark, {window, window + 1}}}}}});
  }
  EXPECT_LT(encode(trails).size(), 1200U);
  WindowSet since;
  for (auto earlier = before_each_write.rbegin(); earlier != before_each_write.rend(); ++earlier) {
    since.add(WindowSet::of(earlier->second));
    EXPECT_TRUE(since.without(trails.news_for(earlier->first)).empty());
    EXPECT_TRUE(earlier->first.of(1).first_lacked(trails.of(1), 2));
  }
  EXPECT_TRUE(trails.news_for(trails).empty());
}

}  // namespace
}  // namespace meridian::archive
