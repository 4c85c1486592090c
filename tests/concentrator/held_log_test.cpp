#include "concentrator/plain/held_log.hpp"

#include <gtest/gtest.h>

#include "support/files.hpp"

namespace meridian::concentrator {
namespace {

class HeldLogTest : public ::testing::Test {
 protected:
  static constexpr std::size_t file_bytes = 50'000;

  static HeldChunk chunk(const std::string& stream, std::uint64_t number, std::size_t bytes) {
    return {stream, number, 1, {.held = {{Bytes(bytes, static_cast<std::uint8_t>(number))}}}};
  }
  std::vector<std::uint64_t> numbers_after_a_restart() {
    std::vector<std::uint64_t> numbers;
    for (const HeldChunk& found : HeldLog(*disk).read()) {
      EXPECT_EQ(found.memory.held.at(0).frame.at(0), static_cast<std::uint8_t>(found.number));
      numbers.push_back(found.number);
    }
    return numbers;
  }
  std::size_t bytes_on_disk() {
    std::size_t bytes = 0;
    for (const std::string& name : disk->list()) bytes += disk->open(name)->size();
    return bytes;
  }

  testing::ScratchFolder folder;
  std::unique_ptr<Disk> disk = open_disk(folder.path());
  HeldLog held{*disk, file_bytes};
};

TEST_F(HeldLogTest, GivesBackWhatIsStillNeededAndLeavesNoFileAfterThat) {
  held.append({chunk("a", 0, 100), chunk("b", 1, 100)}, {{"a", 0}, {"b", 1}});
  held.append({chunk("a", 2, 100), chunk("c", 3, 100)}, {{"a", 2}, {"c", 3}});
  EXPECT_EQ(numbers_after_a_restart(), (std::vector<std::uint64_t>{2, 3}));
  held.append({}, {});
  EXPECT_TRUE(disk->list().empty());
}

TEST_F(HeldLogTest, ATrickleThatIsHeldForLongDoesntKeepAnotherStreamsOldFrames) {
  for (std::uint64_t number = 0; number < 200; number += 2)
    held.append({chunk("large", number, 20'000), chunk("small", number + 1, 20)},
                {{"large", number}, {"small", 0}});
  EXPECT_LT(bytes_on_disk(), 5 * file_bytes);
  EXPECT_EQ(numbers_after_a_restart().size(), 101);
}

TEST_F(HeldLogTest, ADamagedLengthLosesOnlyItsOwnSave) {
  for (std::uint64_t number = 0; number < 3; ++number) held.append({chunk("a", number, 100)}, {{"a", 0}});
  disk->open(disk->list().at(0))->write_at(11, Bytes{1});
  EXPECT_EQ(numbers_after_a_restart(), (std::vector<std::uint64_t>{1, 2}));
}

TEST_F(HeldLogTest, ATornSaveLosesOnlyItselfAndTheNextProcessGoesOn) {
  held.append({chunk("a", 0, 100)}, {{"a", 0}});
  held.append({chunk("a", 1, 100)}, {{"a", 0}});
  disk->open(disk->list().at(0))->truncate(bytes_on_disk() - 10);
  HeldLog next(*disk);
  next.read();
  next.append({chunk("a", next.next_number() + 1, 100)}, {{"a", 0}});
  EXPECT_EQ(numbers_after_a_restart(), (std::vector<std::uint64_t>{0, 2}));
}

}  // namespace
}  // namespace meridian::concentrator
