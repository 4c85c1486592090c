#include <gtest/gtest.h>

#include "site/config_file.hpp"
#include "site/rules.hpp"
#include "site/small_site.hpp"

namespace meridian::site {
namespace {

using namespace meridian::testing;

TEST(Config, ReadsBackWhatItWrote) {
  Site site = small_site();
  site.data_root = "/srv/a \"b\"";
  for (const char* assignment :
       {"wait_ms=20.5", "retention_s=86400", "disk_cap_mb=2000", "seed=123456789012"}) {
    assign_setting(site.settings, assignment);
  }
  const Site read = parse_config(format_config(site), "meridian.toml");
  EXPECT_EQ(format_config(read), format_config(site));
  EXPECT_EQ(read.settings.wait, 20'500us);
  EXPECT_EQ(read.settings.retention, 24h);
  EXPECT_EQ(read.settings.disk_cap_bytes, 2'000'000'000);
  EXPECT_EQ(read.settings.seed, 123456789012);
  EXPECT_EQ(read.data_root, site.data_root);
}

TEST(Config, NamesTheLineAndCause) {
  const std::string good = format_config(small_site());
  for (const auto& [from, to, cause] : std::vector<std::array<std::string, 3>>{
           {"wait_ms", "wait", "unknown key 'wait'"},
           {"wait_ms = 80", "wait_ms = 500", "wait_ms must be a number from 0 to 180"},
           {"wait_ms = 80", "wait_ms = nan", "wait_ms must be a number"},
           {"rate = 60", "rate = 59.9", "rate must be a whole number"},
           {"rate = 60", "rate = ", ""},
           {"format = 6", "format = 7", "reads formats up to 6"},
           {"role = \"store\"", "role = \"viewer\"", "role must be"},
           {"stores = [\"store-1\"", "stores = [\"store-9\"", "no node is named 'store-9'"}}) {
    std::string text = good;
    const std::size_t place = text.find(from);
    text.replace(place, from.size(), to);
    const std::string error = error_of([&] { parse_config(text, "meridian.toml"); });
    const auto line = std::count(text.begin(), text.begin() + place, '\n') + 1;
    EXPECT_TRUE(error.starts_with(fmt::format("meridian.toml:{}: ", line)) &&
                error.find(cause) != std::string::npos)
        << error;
  }
}

TEST(Config, RefusesAWaitAfterWhichEveryTimestampWouldBeSkipped) {
  EXPECT_FALSE(fault_in(Settings{.wait = 180ms, .hop = 10ms}));
  EXPECT_TRUE(fault_in(Settings{.wait = 180ms, .hop = 60ms}));
}

TEST(Shards, SpreadLoadEvenlyAndCopiesOverZones) {
  for (const int stores : {5, 6, 9, 30}) {
    std::vector<NodeSpec> nodes = make_nodes({.stores = stores});
    for (NodeSpec& node : nodes) node.zone = std::to_string(node.id % 3);
    std::map<NodeId, int> load;
    for (const Shard& shard : make_shards(nodes)) {
      std::set<std::string> zones;
      for (const NodeId store : std::span(shard.stores).first(copies)) {
        ++load[store];
        zones.insert(nodes[store - 1].zone);
      }
      EXPECT_GE(zones.size(), stores % 3 == 0 ? 3 : 2);
    }
    ASSERT_EQ(load.size(), stores);
    for (const auto& [store, shards] : load) EXPECT_EQ(shards, copies);
  }
}

TEST(Shards, CopiesReachASecondZoneThatHasOneStore) {
  std::vector<NodeSpec> nodes = make_nodes({.stores = 5});
  NodeSpec& far = *std::ranges::find(nodes, "store-2", &NodeSpec::name);
  far.zone = "far";
  for (const Shard& shard : make_shards(nodes))
    EXPECT_EQ(std::ranges::count(std::span(shard.stores).first(copies), far.id), 1);
}

TEST(Shards, StoresThatShareMachinesShareTheLoadEvenly) {
  std::vector<NodeSpec> nodes = make_nodes({.stores = 30});
  int count = 0;
  for (NodeSpec& node : nodes) {
    if (node.role == Role::store) node.machine = std::to_string(count++ / 6);
  }
  std::map<NodeId, int> load;
  for (const Shard& shard : make_shards(nodes)) {
    for (const NodeId store : shard.stores) ++load[store];
  }
  ASSERT_EQ(load.size(), 30);
  for (const auto& [store, shards] : load) EXPECT_EQ(shards, stores_per_shard) << store;
}

}  // namespace
}  // namespace meridian::site
