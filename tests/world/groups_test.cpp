#include "site/groups.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "archive/reader/trend.hpp"
#include "base/log.hpp"
#include "world/cluster/copies.hpp"
#include "world/cluster/holds.hpp"

namespace meridian::world {
namespace {

using changes::Result;

class Groups : public ::testing::Test {
 protected:
  Cluster& start(const Layout& layout) {
    log::configure("world", log::Level::silent);
    cluster_ = std::make_unique<Cluster>(1, layout);
    EXPECT_TRUE(cluster_->await_ready(10s));
    return *cluster_;
  }
  void TearDown() override {
    if (cluster_) {
      EXPECT_EQ(cluster_->audit.violations, std::vector<std::string>{});
    }
  }

  static nlohmann::json status_of(const SimulatedHost* host) { return host->node().status(host->now()); }
  [[nodiscard]] std::ptrdiff_t count_lacking(int changes) const {
    return std::ranges::count_if(cluster_->nodes(), [&](const SimulatedHost* host) {
      return host->running() && status_of(host)["site"]["changes"] != changes;
    });
  }

  [[nodiscard]] bool run_until(const std::function<bool()>& condition) const {
    for (int step = 0; step < 90 && !condition(); ++step) cluster_->world.run_for(1s);
    return condition();
  }
  [[nodiscard]] bool keep_only_summaries_of(archive::Window window) const {
    return cluster_->commit_all(*cluster_->with(Role::store)[0], {site::SetKindRetention{true, 0s},
                                                                  site::SetRetention{5s}}) == Result::saved &&
           run_until([&] { return count_stores_with(*cluster_, window) == 0; });
  }

  struct Load {
    std::size_t links = 0;
    double messages = 0;  // Sent and received, in a second.
  };
  // Of each role's busiest node, leaving out the gateways for the whole grid if a group has its own.
  std::map<Role, Load> load_at(int cells) {
    const int groups = (cells + 1) / site::cells_per_group;
    Cluster& cluster =
        start({.frames_per_second = 2, .stations = 7 * cells, .cells = cells, .groups = groups});
    std::map<node::Peer, double> messages;
    cluster.world.run_for(1s);
    cluster.world.on_send = [&](const SimulatedHost& from, node::Peer to, ByteView) {
      for (const node::Peer end : {from.peer(), to}) messages[end] += 0.5;
    };
    const Slot from = cluster.present();
    cluster.world.run_for(2s);
    cluster.world.on_send = {};
    cluster.expect_no_skips(0, from);
    EXPECT_EQ(cluster.audit.violations, std::vector<std::string>{});
    std::map<Role, Load> loads;
    for (const SimulatedHost* host : cluster.nodes()) {
      const site::NodeSpec& node = *cluster.site->find_node(host->self());
      if (node.role == Role::gateway && node.group == 0 && groups > 1) continue;
      Load& load = loads[node.role];
      load = {std::max(load.links, host->link_count()), std::max(load.messages, messages[host->peer()])};
    }
    return loads;
  }

 private:
  std::unique_ptr<Cluster> cluster_;
};

// Three cells are one group, with no ring and no gateway of its own. Both larger sites have a group of four.
TEST_F(Groups, NoNodesLinksOrMessagesGrowWithTheGrid) {
#ifdef __SANITIZE_ADDRESS__
  constexpr int most_cells = 16;
#else
  constexpr int most_cells = 52;
#endif
  const std::map<Role, Load> least = load_at(3), middle = load_at(10), most = load_at(most_cells);
  for (const auto& [role, load] : most) {
    fmt::print("{}: {}, {} and {} links; {}, {} and {} messages a second\n", to_string(role),
               least.at(role).links, middle.at(role).links, load.links, least.at(role).messages,
               middle.at(role).messages, load.messages);
    EXPECT_LE(load.links, middle.at(role).links);
    EXPECT_LE(load.messages, 1.1 * middle.at(role).messages);
    EXPECT_LE(2 * load.links, 3 * least.at(role).links);
    EXPECT_LE(load.messages, 1.5 * least.at(role).messages);
  }
}

TEST_F(Groups, KeepEveryPromise) {
  log::configure("world", log::Level::silent);
  const Trial trial = run_trial(1, 3, 2);
  EXPECT_EQ(trial.violations, std::vector<std::string>{}) << "world_seeds 1 --cells 3 --groups 2 --verbose";
  EXPECT_GT(trial.estimates, 10U);
}

TEST_F(Groups, FeedsWithNoStationsAreQuietAndSlotsStillWaitForThem) {
  Cluster& cluster = start({.stations = 4, .cells = 2, .groups = 2});
  for (SimulatedHost* station : cluster.with(Role::station)) station->freeze();
  cluster.world.run_for(12s);
  cluster.world.traffic = {};
  const Slot from = cluster.present();
  cluster.world.run_for(2s);
  constexpr int links = 6 * 10;
  EXPECT_LT((cluster.world.traffic.messages[{Role::concentrator, Role::estimator}]), 2 * links * 6);
  for (Slot slot = from; slot < from + 10; ++slot) {
    EXPECT_EQ(cluster.watcher(0).first_records.at(slot).skip_reason, std::nullopt);
    EXPECT_GE(cluster.watcher(0).first_records.at(slot).age.count(), cluster.layout.wait.count());
  }
  for (SimulatedHost* station : cluster.with(Role::station)) station->thaw();
  cluster.world.run_for(3s);
  const Slot back = cluster.present();
  cluster.world.run_for(1s);
  cluster.expect_no_skips(0, back);
}

TEST_F(Groups, AChangeGoesRoundTheRingWithNoGatewayAndTwoStoresOfEachGroupLost) {
  Cluster& cluster = start({.frames_per_second = 2, .stations = 35, .cells = 5, .groups = 5});
  const std::vector<SimulatedHost*>& stores = cluster.with(Role::store);
  for (SimulatedHost* gateway : cluster.with(Role::gateway)) gateway->cut_power();
  for (std::size_t group = 0; group < 5; ++group) {
    for (const std::size_t rank : {group, group + 2}) stores[5 * group + rank % 5]->cut_power();
  }
  cluster.world.run_for(2s);
  EXPECT_EQ(cluster.commit(*stores[10], site::SetDraining{"concentrator-1"}), Result::saved);
  cluster.world.run_for(200ms);
  EXPECT_EQ(count_lacking(1), 0);
}

// That group would still have leave to delete, and still confirm its cell's model.
TEST_F(Groups, NoChangeIsCalledSavedWhileAGroupIsCutOff) {
  Cluster& cluster = start({.frames_per_second = 2, .stations = 21, .cells = 3, .groups = 3});
  const std::vector<SimulatedHost*>& stores = cluster.with(Role::store);
  std::vector<SimulatedHost*> last(stores.end() - 5, stores.end());
  const Fault cut = cut_off(cluster, last);
  cluster.world.run_for(2s);
  EXPECT_EQ(cluster.commit(*stores[0], site::SetDraining{"concentrator-1"}), Result::unconfirmed);
  EXPECT_EQ(count_lacking(1), 5);
  cut.undo();
  cluster.world.run_for(2s);
  EXPECT_EQ(count_lacking(1), 0);
}

TEST_F(Groups, EachDeletesWithoutTheOthersAndKeepsWhatIsHeld) {
  Cluster& cluster =
      start({.frames_per_second = 60, .stations = 4, .retention = 10s, .cells = 2, .groups = 2});
  const std::vector<SimulatedHost*>& stores = cluster.with(Role::store);
  const archive::Window window = archive::window_of(cluster.present());
  ASSERT_EQ(cluster.commit(*stores[0], hold_on(window)), Result::saved);
  for (SimulatedHost* host : cluster.nodes()) host->shut_down();
  for (SimulatedHost* host : cluster.nodes()) {
    if (host->peer().role != Role::estimator) host->start();
  }
  cluster.world.run_for(1s);
  for (const SimulatedHost* store : stores) EXPECT_EQ(status_of(store)["site"]["sure"], true);
  for (SimulatedHost* host : cluster.with(Role::estimator)) host->start();
  const Fault cut = cut_off(cluster, {stores.begin(), stores.begin() + 5});
  cluster.world.run_for(time_of_expiry(cluster, window + 1) + 5s - cluster.world.now());
  EXPECT_EQ(count_stores_with(cluster, window + 1), 0);
  cut.undo();
  cluster.world.run_for(2s);
  EXPECT_TRUE(read_window(cluster, window).is_whole());
  EXPECT_TRUE(read_window(cluster, window + 1).says_deleted());
}

// Only the first group's stores have the logbook, and no store deletes before it knows of the events.
TEST_F(Groups, AllDeleteWhenSummariesAreKeptForLonger) {
  Cluster& cluster = start({.frames_per_second = 60, .stations = 4, .cells = 2, .groups = 2});
  const archive::Window window = archive::window_of(cluster.present());
  ASSERT_TRUE(run_until([&] { return count_stores_with(cluster, window) >= 6; }));
  EXPECT_TRUE(keep_only_summaries_of(window));
}

// The first window is summarised and deleted before the move. The last before it is so only afterwards.
TEST_F(Groups, SummariesFromBeforeTheMoveAreMadeServedAndRepaired) {
  Cluster& cluster = start({.frames_per_second = 60, .stations = 4, .stores = 12, .cells = 2});
  const std::vector<SimulatedHost*>& stores = cluster.with(Role::store);
  for (SimulatedHost* gateway : cluster.with(Role::gateway)) gateway->shut_down();  // They only take time.
  const archive::Window first = archive::window_of(cluster.present()) + 1;
  ASSERT_TRUE(run_until([&] { return count_stores_with(cluster, first) > 0; }));
  ASSERT_TRUE(keep_only_summaries_of(first));
  const std::vector<site::Group> groups = even_groups(2, 2, 12);
  const archive::Window moved = archive::window_of(cluster.present() + 60) + 1;
  ASSERT_EQ(cluster.commit_all(*stores[0], {site::FoundGroup{1, groups[0]}, site::FoundGroup{2, groups[1]},
                                            site::KeepByGroup{archive::first_slot_of(moved)}}),
            Result::saved);
  const auto count_saying = [&](Role role, const char* claim) {
    return std::ranges::count_if(cluster.with(role),
                                 [&](const SimulatedHost* host) { return status_of(host)[claim] == true; });
  };
  ASSERT_TRUE(run_until([&] { return count_saying(Role::estimator, "needs_other_groups") == 0; }));
  ASSERT_EQ(cluster.commit(*stores[0], site::PartGroups{}), Result::saved);
  ASSERT_TRUE(run_until(
      [&] { return count_stores_with(cluster, moved - 1) + count_stores_with(cluster, moved) == 0; }));
  for (std::size_t pair = 0; pair < 3; ++pair) {
    for (std::size_t store = pair; store < stores.size(); store += 3) {  // Two of each shard at most.
      stores[store]->shut_down();
      auto image = stores[store]->disk().image();
      std::erase_if(image, [](const auto& file) { return file.first.starts_with("summaries"); });
      stores[store]->disk().restore(image);
      stores[store]->start();
    }
    ASSERT_TRUE(run_until([&] { return count_saying(Role::store, "caught_up") == 12; }));
  }

  cluster.site = cluster.changed_site();
  archive::ArchiveReader reader = cluster.reader();
  const archive::SlotRange range{archive::first_slot_of(first), archive::first_slot_of(moved + 1)};
  const archive::Trend trend = archive::read_trend(reader, {{range}, {1, 4}}, 1);
  EXPECT_EQ(trend.completeness.doubts, std::set<std::string>{});
  for (const archive::TrendSeries& series : trend.series)
    EXPECT_EQ(series.points.at(0).count, range.until - range.from);
}

// Two stores are down at the stated window, and hear of the groups only afterwards.
TEST_F(Groups, ARunningSiteMovesToThemAndLosesNothing) {
  Cluster& cluster = start({.frames_per_second = 60, .stations = 4, .stores = 14, .cells = 2});
  const std::vector<SimulatedHost*>& stores = cluster.with(Role::store);
  cluster.world.run_for(2s);
  const Slot from = cluster.present();
  const std::vector<site::Group> groups = even_groups(2, 2, 14);
  const Slot moves_at = archive::first_slot_of(archive::window_of(from + 60) + 1);
  for (const int store : {3, 11}) stores[store]->shut_down();
  ASSERT_EQ(cluster.commit_all(*stores[0], {site::FoundGroup{1, groups[0]}, site::FoundGroup{2, groups[1]},
                                            site::KeepByGroup{moves_at}}),
            Result::saved);
  const auto needs_others = [](const SimulatedHost* host) {
    return status_of(host)["needs_other_groups"] == true;
  };
  for (int step = 0; step < 40 && std::ranges::any_of(cluster.with(Role::estimator), needs_others); ++step)
    cluster.world.run_for(1s);
  ASSERT_TRUE(std::ranges::none_of(cluster.with(Role::estimator), needs_others));
  ASSERT_GT(cluster.present(), moves_at);
  for (const int store : {3, 11}) stores[store]->start();
  expect_three_copies(cluster);

  const std::size_t links = cluster.with(Role::estimator).front()->link_count();
  ASSERT_EQ(cluster.commit(*stores[0], site::PartGroups{}), Result::saved);
  cluster.world.run_for(3s);
  EXPECT_EQ(cluster.with(Role::estimator).front()->link_count(), links - 3);
  cluster.expect_no_skips(0, from);
  cluster.expect_archive_whole(from);  // As a reader that doesn't know of groups.
  cluster.site = cluster.changed_site();
  cluster.expect_archive_whole(from);

  for (const int store : {11, 12, 13}) stores[store]->cut_power();
  const auto is_whole = [&](archive::SlotRange range) {
    Slot count = 0;
    const auto visit = [&](Slot, std::uint32_t version, ByteView) { count += version == 1 ? 1 : 0; };
    return cluster.reader().read_estimates(range, visit, {1}).complete() && count == range.until - range.from;
  };
  EXPECT_TRUE(is_whole({moves_at, moves_at + 100}));
  EXPECT_FALSE(is_whole({moves_at - 50, moves_at + 50}));
}

}  // namespace
}  // namespace meridian::world
