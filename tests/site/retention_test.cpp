#include "site/retention.hpp"

#include <gtest/gtest.h>

#include "site/small_site.hpp"
#include "support/files.hpp"

namespace meridian::site {
namespace {

using namespace meridian::testing;

class RetentionTime : public ::testing::Test {
 protected:
  // What a store goes by when it starts with this in its meridian.toml.
  Duration start_store(Duration in_file) {
    Site site = small_site();
    site.data_root = scratch.path();
    site.settings.retention = in_file;
    site.longest_retention = record_retention(site, *site.find_node("store-1"));
    return apply_changes(with_history(site), changes, test_time)->settings.retention;
  }
  void set(Duration retention, Duration in_file) {
    changes.push_back(change_by(Role::administrator, changes.size() + 1, {SetRetention{retention, in_file}}));
  }

  ScratchFolder scratch;
  std::vector<ChangePtr> changes;
};

TEST_F(RetentionTime, AFileSetsTheFirstAndThenOnlyLengthensIt) {
  EXPECT_EQ(start_store(0s), 0s);
  EXPECT_EQ(start_store(20s), 20s);
  for (const Duration longer : {Duration{100s}, Duration{0}}) {
    EXPECT_EQ(start_store(longer), longer);
    EXPECT_EQ(start_store(20s), longer);
  }
}

TEST_F(RetentionTime, AChangeShortensItAndNoFileShortensThat) {
  start_store(20s);
  start_store(0s);
  set(50s, 0s);
  EXPECT_EQ(start_store(0s), 50s);
  EXPECT_EQ(start_store(20s), 50s);
  EXPECT_EQ(start_store(100s), 100s);
  set(0s, 20s);
  EXPECT_EQ(start_store(20s), 0s);
}

TEST_F(RetentionTime, TheOneThatRelease03RecordedStillHolds) {
  Bytes record;
  Writer{record}(std::uint8_t{1}, Duration{0}, test_time);
  open_disk(scratch.path() / "store-1")->replace_whole("retention_date", record);
  EXPECT_EQ(start_store(20s), 0s);
}

TEST_F(RetentionTime, ARecordThatCannotBeReadShortensNothingAndIsKept) {
  start_store(100s);
  const std::filesystem::path record = scratch.path() / "store-1" / retention_record_name;
  std::filesystem::remove(record);
  std::filesystem::create_symlink(scratch.path(), record);
  EXPECT_EQ(start_store(20s), 0s);
  EXPECT_TRUE(std::filesystem::is_symlink(record));
}

}  // namespace
}  // namespace meridian::site
