#include "base/codec.hpp"
#include "base/disk.hpp"
#include "support/files.hpp"

namespace meridian {
namespace {

struct Inner {
  std::uint8_t kind = 0;
  std::optional<double> value;
  MERIDIAN_FIELDS(kind, value)
};

struct Sample {
  static constexpr std::uint8_t kind = 7;
  Instant time;
  std::string name;
  std::vector<Inner> inner;
  std::vector<float> values;
  MERIDIAN_FIELDS(time, name, inner, values)
};

TEST(Codec, RoundTripsAndRefusesEveryTruncation) {
  const Bytes bytes = encode(Sample{Instant{5s}, "a", {{3, 2.5}, {}}, {1, 2}});
  EXPECT_EQ(kind_of(bytes), 7);
  const auto sample = decode<Sample>(bytes);
  EXPECT_EQ(sample.inner.at(0).value, 2.5);
  EXPECT_EQ(encode(sample), bytes);
  EXPECT_EQ(encode(Inner{3, {}}), (Bytes{3, 0}));
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW(decode<Sample>(ByteView(bytes).first(size)), Malformed);
  }
}

TEST(Time, SlotsAndTimesAreInverses) {
  const SlotRate rate{60};
  const Slot start = rate.nearest(*parse_time("2027-01-05T12:00:00Z"));
  EXPECT_EQ(format_time(rate.time_of(start + 1)), "2027-01-05T12:00:00.016667Z");
  for (Slot slot = start; slot < start + 120; ++slot) {
    EXPECT_EQ(rate.at_or_after(rate.time_of(slot)), slot);
    EXPECT_EQ(rate.at_or_before(rate.time_of(slot) - 1us), slot - 1);
  }
}

TEST(Time, ReadsCommonSpellingsAndRefusesAmbiguousOnes) {
  EXPECT_EQ(parse_time("2027/1/5 13:00:00,5+01:00"), *parse_time("2027-01-05t12:00z") + 500ms);
  EXPECT_FALSE(parse_time("01/02/2027 12:00"));
  EXPECT_FALSE(parse_time("2027-02-30"));
}

// Not even root may write to a running program, as to a file system that has turned read-only.
TEST(Disk, ReadsAFileThatItMayNotWrite) {
  const std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe");
  std::array<std::uint8_t, 4> start{};
  EXPECT_EQ(open_disk(program.parent_path())->open(program.filename())->read_at(0, start), start.size());
}

TEST(Disk, SaysWhenTheFaultLiesWithOneFile) {
  const testing::ScratchFolder folder;
  std::filesystem::create_symlink("loop", folder.path() / "loop");
  EXPECT_THROW(open_disk(folder.path())->open("loop"), FileUnusable);
}

// A sync of the whole file system would succeed here, as it does after a failed write has once been told of.
TEST(Disk, TellsOfAFileThatFailsToSync) {
  const testing::ScratchFolder folder;
  const auto disk = open_disk(folder.path());
  std::filesystem::create_symlink("loop", folder.path() / "loop");
  EXPECT_NO_THROW(disk->sync_all()) << "one that can't be opened is left to the file system";
  disk->remove("loop");
  std::filesystem::create_symlink("/proc/self/cmdline", folder.path() / "takes-no-sync");
  EXPECT_THROW(disk->sync_all(), DiskError);
}

TEST(Disk, ReplacesWholeFiles) {
  const testing::ScratchFolder folder;
  const auto disk = open_disk(folder.path() / "new");
  EXPECT_FALSE(disk->read_whole("a"));
  disk->replace_whole("a", Bytes{1, 2, 3});
  disk->replace_whole("a", Bytes{4});
  EXPECT_EQ(disk->read_whole("a"), Bytes{4});
  EXPECT_EQ(disk->list(), std::vector<std::string>{"a"});
}

}  // namespace
}  // namespace meridian
