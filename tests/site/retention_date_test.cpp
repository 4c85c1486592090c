#include "site/retention_date.hpp"

#include <gtest/gtest.h>

#include "base/disk.hpp"
#include "site/config_file.hpp"
#include "site/small_site.hpp"
#include "support/files.hpp"

namespace meridian::site {
namespace {

using namespace meridian::testing;

class RetentionDate : public ::testing::Test {
 protected:
  Site folder_with(const char* name, Duration retention) {
    Site site = small_site();
    site.folder = scratch.path() / name;
    site.data_root = scratch.path() / "data";
    site.settings.retention = retention;
    return site;
  }

  Site bundled(const char* name, Duration retention) {
    Site site = folder_with(name, retention);
    date_retention(site, scratch.path() / "bundle", now += 1h);
    return site;
  }

  static Duration start_store(const Site& site) {
    return retention_for(site, *site.find_node(site.nodes_with(Role::store).front()));
  }

  void back_up() { std::filesystem::copy(scratch.path() / "site", scratch.path() / "backup"); }

  ScratchFolder scratch;
  Instant now = test_time;
};

TEST_F(RetentionDate, ABackupShortensNothingUntilItIsChanged) {
  EXPECT_EQ(start_store(bundled("site", 20s)), 20s);
  back_up();
  for (const Duration longer : {Duration{100s}, Duration{0}}) {
    EXPECT_EQ(start_store(bundled("site", longer)), longer);
    EXPECT_EQ(start_store(bundled("backup", 20s)), longer);
    EXPECT_EQ(start_store(folder_with("of release 0.2", 20s)), longer);
  }
  EXPECT_EQ(start_store(bundled("backup", 30s)), 30s);
}

TEST_F(RetentionDate, AChangeInTheFirstBundleAfterAnUpgradeHasADate) {
  std::filesystem::create_directory(scratch.path() / "bundle");
  write_file(scratch.path() / "bundle" / "meridian.toml", format_config(folder_with("site", 20s)));
  EXPECT_EQ(start_store(bundled("site", 0s)), 0s);
  EXPECT_EQ(start_store(bundled("backup", 20s)), 0s);
}

TEST_F(RetentionDate, ANewTimeActsThoughItIsShorterOrTheClockWentBack) {
  start_store(bundled("site", 0s));
  EXPECT_EQ(start_store(bundled("site", 100s)), 100s);
  now -= 24h;
  EXPECT_EQ(start_store(bundled("site", 20s)), 20s);
}

TEST_F(RetentionDate, AnEditOnTheMachineActsAndOutlastsTheBundle) {
  start_store(bundled("site", 20s));
  EXPECT_EQ(start_store(folder_with("site", 10s)), 10s);
  EXPECT_EQ(start_store(folder_with("site", 0s)), 0s);
  EXPECT_EQ(start_store(folder_with("site", 20s)), 0s);
}

}  // namespace
}  // namespace meridian::site
