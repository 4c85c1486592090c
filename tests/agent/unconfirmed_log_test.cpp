#include "agent/unconfirmed_log.hpp"

#include "c37118/samples.hpp"
#include "support/files.hpp"

namespace meridian::agent {
namespace {

struct UnconfirmedLogTest : ::testing::Test {
  std::vector<devices::Session::Kept> restart(std::uint32_t boot = 1) {
    log.emplace(*disk, [](const std::function<void()>& job) { job(); });
    return log->recover(boot);
  }
  void append(std::size_t count, std::size_t earlier) {
    for (std::size_t index = 0; index < count; ++index)
      log->append(1, {frame, {true, ++read * 1us}}, earlier + index);
  }

  const Bytes frame = testing::sample_frame(testing::sample_stream(7), testing::noon);
  testing::ScratchFolder scratch;
  std::unique_ptr<Disk> disk = open_disk(scratch.path());
  std::optional<UnconfirmedLog> log;
  int read = 0;
};

TEST_F(UnconfirmedLogTest, TheFramesSinceTheLastConfigurationOutlastAnyNumberOfKills) {
  EXPECT_TRUE(restart().empty());
  for (int configuration = 0; configuration < 30; ++configuration) append(300, 0);
  for (std::size_t count = 300; count < 5000; count += 900) {
    const auto frames = restart();
    ASSERT_EQ(frames.size(), count);
    EXPECT_EQ(frames.front().arrival.at, 8701us);
    EXPECT_EQ(frames.back().arrival.at, read * 1us);
    append(900, count);
  }
  for (int configuration = 0; configuration < 30; ++configuration) append(300, 0);
  for (const std::string& name : disk->list())
    EXPECT_LT(disk->open(name)->size(), 1100 * (frame.size() + 40));
}

TEST_F(UnconfirmedLogTest, APowerCutCostsTheTornRecordAndTheTimes) {
  restart();
  append(10, 0);
  const auto file = disk->open("unconfirmed-0");
  file->truncate(file->size() - 3);
  const auto frames = restart(2);
  ASSERT_EQ(frames.size(), 9U);
  EXPECT_EQ(frames[0].arrival.doubt, arrival_before_boot.doubt);
}

}  // namespace
}  // namespace meridian::agent
