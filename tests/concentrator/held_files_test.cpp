#include "legacy/held_files.hpp"

#include <gtest/gtest.h>

#include "agent/hashed_records.hpp"
#include "world/machines/simulated_disk.hpp"

namespace meridian::legacy {
namespace {

struct HeldFilesTest : ::testing::Test {
  // A file in which each chunk has a save of its own, and the stream is needed from `needed_from` on.
  static Bytes file_with(const std::vector<std::uint64_t>& numbers, std::uint64_t needed_from = 0) {
    Bytes file;
    for (const std::uint64_t number : numbers) {
      const std::vector<HeldChunk> chunks{{"pdc", number, 1, {.held = {{Bytes(40, 7)}}}}};
      Bytes body;
      Writer{body}(std::uint32_t{1}, std::string("pdc"), needed_from, chunks);  // One need comes first.
      agent::write_hashed_record(file, body);
    }
    return file;
  }
  std::vector<std::uint64_t> numbers_in(const world::SimulatedDisk::Image& image) {
    disk.restore(image);
    files = read_held_files(disk);
    std::vector<std::uint64_t> numbers(files.chunks.size());
    std::ranges::transform(files.chunks, numbers.begin(), &HeldChunk::number);
    return numbers;
  }

  world::Scheduler scheduler{Instant{}};
  world::Random random{1};
  world::SimulatedDisk disk{scheduler, random};
  HeldFiles files;
};

using ChunkNumbers = std::vector<std::uint64_t>;

TEST_F(HeldFilesTest, TheNewestNeedsCountAndAMovedChunkComesOnce) {
  EXPECT_EQ(numbers_in({{"held-1-0", file_with({0, 1, 2})}, {"held-1-1", file_with({3, 2}, 1)}}),
            (ChunkNumbers{1, 2, 3}));
  EXPECT_EQ(files.names.size(), 2U);
  EXPECT_TRUE(files.damage.empty());
}

TEST_F(HeldFilesTest, AnyDamagedByteLosesOnlyItsOwnSave) {
  const std::size_t save_bytes = file_with({0}).size();
  for (std::size_t offset = save_bytes; offset < 2 * save_bytes; ++offset) {
    Bytes file = file_with({0, 1, 2});
    file[offset] ^= 0xA5;
    ASSERT_EQ(numbers_in({{"held-1-0", file}}), (ChunkNumbers{0, 2})) << offset;
    ASSERT_EQ(files.damage.size(), 1U) << offset;
  }
}

TEST_F(HeldFilesTest, ATornSaveLosesNoneBeforeIt) {
  Bytes file = file_with({0, 1, 2}, 1);
  file.pop_back();
  EXPECT_EQ(numbers_in({{"held-1-0", file}}), (ChunkNumbers{0, 1}))
      << "the torn one may have had other needs";
}

}  // namespace
}  // namespace meridian::legacy
