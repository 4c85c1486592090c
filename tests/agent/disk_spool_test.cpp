#include "agent/disk_spool.hpp"

#include <thread>

#include "support/files.hpp"

namespace meridian::agent {
namespace {

using station::SpooledFrame;
using wire::Sequence;

struct DiskSpoolTest : ::testing::Test {
  void reopen(std::uint64_t bytes_max = 1 << 30) { spool.emplace(*disk, 7, bytes_max, nullptr); }
  void append(int count, wire::ConfigTag tag) {
    spool->add_configuration(tag, Bytes(30, tag));
    for (int i = 0; i < count; ++i)
      spool->append(static_cast<Slot>(spool->end()), tag, Bytes(100, spool->end()), Bytes{1, 2}, {});
  }
  std::vector<Sequence> unreadable() {
    std::vector<Sequence> lost;
    for (Sequence sequence = spool->first(); sequence < spool->end(); ++sequence) {
      const SpooledFrame* frame = spool->read(sequence);
      if (frame == nullptr) {
        lost.push_back(sequence);
        continue;
      }
      EXPECT_EQ(frame->frame, Bytes(100, sequence));
      EXPECT_TRUE(std::ranges::equal(spool->configuration(frame->config), Bytes(30, frame->config)));
    }
    return lost;
  }
  std::shared_ptr<File> segment(std::size_t index) { return disk->open(disk->list().at(index)); }

  testing::ScratchFolder scratch;
  std::unique_ptr<Disk> disk = open_disk(scratch.path());
  std::optional<DiskSpool> spool{std::in_place, *disk, 7, 1 << 30, nullptr};
};

TEST_F(DiskSpoolTest, FramesAndTheirConfigurationsOutlastRestarts) {
  for (wire::ConfigTag tag = 1; tag <= 6; ++tag) {
    append(1500, tag);
    EXPECT_TRUE(unreadable().empty());
    if (tag % 2 == 0) reopen();
  }
  EXPECT_EQ(spool->end(), 9000U);
  spool->release_before(5000);
  reopen();
  EXPECT_LE(spool->first(), 5000U);
  EXPECT_GT(spool->first() + DiskSpool::segment_frames, 5000U);
  EXPECT_TRUE(unreadable().empty());
}

TEST_F(DiskSpoolTest, AFramesBirthOutlastsARestart) {
  append(1, 1);
  const std::array<station::Birth, 2> births{{{{9, 5s}, 3, std::nullopt}, {{9, 6s}, 0, Instant{7s}}}};
  for (const station::Birth& birth : births) spool->append(0, 1, Bytes(100, spool->end()), {}, birth);
  append(1, 1);
  reopen();
  ASSERT_TRUE(unreadable().empty());
  for (Sequence sequence = 0; sequence < 4; ++sequence) {
    const auto expected = sequence == 1 || sequence == 2 ? std::optional(births[sequence - 1]) : std::nullopt;
    EXPECT_EQ(encode(spool->read(sequence)->birth), encode(expected));
  }
}

TEST_F(DiskSpoolTest, AStalledDiskHoldsUpNoFrameAndLosesNone) {
  std::vector<std::function<void()>> jobs;
  spool.emplace(*disk, 7, 1 << 30, nullptr,
                [&](std::function<void()> job) { jobs.push_back(std::move(job)); });
  append(7000, 1);
  EXPECT_NE(spool->read(6999), nullptr);
  EXPECT_EQ(spool->read(0), nullptr);
  EXPECT_TRUE(spool->is_out_of_reach(0));
  for (const auto& job : jobs) job();
  std::this_thread::sleep_for(1100ms);
  EXPECT_TRUE(unreadable().empty());
  EXPECT_FALSE(spool->is_out_of_reach(0));
}

TEST_F(DiskSpoolTest, DamageCostsOnlyTheDamagedFrames) {
  append(2000, 1);
  segment(0)->write_at(segment(0)->size() / 2, Bytes{0x5A, 0xA5});
  segment(1)->truncate(segment(1)->size() - 5);
  reopen();
  EXPECT_EQ(spool->end(), 1999U);
  append(10, 1);
  EXPECT_EQ(unreadable().size(), 1U);
}

TEST_F(DiskSpoolTest, DamageToAConfigurationCostsOneFrame) {
  append(500, 1);
  segment(0)->write_at(20, Bytes{0x5A, 0xA5});
  reopen();
  EXPECT_EQ(unreadable().size(), 1U);
}

TEST_F(DiskSpoolTest, DamageToEveryCopyOfAConfigurationCostsOnlyTheDamagedFrames) {
  append(3000, 1);
  append(1100, 2);
  segment(0)->write_at(0, Bytes(512, 0xA5));
  reopen();
  EXPECT_LE(unreadable().size(), 4U);
}

TEST_F(DiskSpoolTest, FramesWhoseConfigurationIsLostWaitForTheDevice) {
  append(500, 1);
  segment(0)->write_at(0, Bytes(512, 0xA5));
  reopen();
  EXPECT_EQ(spool->read(100), nullptr);
  EXPECT_TRUE(spool->is_out_of_reach(100));
  reopen();
  append(1, 1);
  EXPECT_LE(unreadable().size(), 4U);
}

TEST_F(DiskSpoolTest, ASegmentThatAPowerCutLeftEmptyIsReused) {
  append(1030, 1);
  segment(1)->truncate(3);
  reopen();
  append(5, 1);
  reopen();
  EXPECT_EQ(spool->end(), 1029U);
  EXPECT_TRUE(unreadable().empty());
}

TEST_F(DiskSpoolTest, StaysWithinItsSize) {
  reopen(400'000);
  append(5000, 1);
  spool->release_before(spool->first_that_fits());
  EXPECT_LE(spool->bytes(), 400'000U);
  EXPECT_GT(spool->end() - spool->first(), 1500U);
  EXPECT_TRUE(unreadable().empty());
}

TEST_F(DiskSpoolTest, FramesSavedBehindABacklogTakeNoRoomAndAreNotResent) {
  reopen(500'000);
  append(2000, 1);
  for (int i = 0; i < 9000; ++i) {
    append(1, 1);
    spool->release(spool->end() - 1);
    ASSERT_EQ(spool->first_that_fits(), 0U);
  }
  reopen(500'000);
  const std::vector<Sequence> gone = unreadable();
  EXPECT_EQ(gone.size(), 8 * DiskSpool::segment_frames);
  for (Sequence sequence = 0; sequence < spool->end(); ++sequence)
    ASSERT_EQ(spool->next_kept(sequence) != sequence, std::ranges::binary_search(gone, sequence));
  EXPECT_EQ(spool->next_kept(1999), 1999U);
}

TEST_F(DiskSpoolTest, KeepsAnOldFrameInAFewFilesHoweverManyPassIt) {
  reopen(400'000);
  append(1, 1);
  for (int i = 0; i < 30'000; ++i) {
    spool->append(0, 1, Bytes(100, spool->end()), {}, {});
    spool->release(spool->end() - 1);
    ASSERT_EQ(spool->first_that_fits(), 0U);
  }
  EXPECT_EQ(disk->list().size(), 4U);
  reopen(400'000);
  EXPECT_EQ(spool->first_that_fits(), 0U);
  EXPECT_NE(spool->read(0), nullptr);
  EXPECT_EQ(spool->next_kept(DiskSpool::segment_frames), 29 * DiskSpool::segment_frames);
}

TEST_F(DiskSpoolTest, RefusesAnotherStationsFolder) {
  EXPECT_THROW(DiskSpool(*disk, 8, 1 << 30, nullptr), Error);
}

}  // namespace
}  // namespace meridian::agent
