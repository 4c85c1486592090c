#include "changes/quorum.hpp"

#include <gtest/gtest.h>

#include <random>

#include "site/roster.hpp"

namespace meridian::changes {
namespace {

TEST(Quorum, WhoeverIsInTouchHasHeardAHolderOfEverySavedChange) {
  std::mt19937 random(1);
  int cases = 0;
  for (int trial = 0; trial < 20'000; ++trial) {
    const site::Site site{.nodes = site::make_nodes({.stores = 5 + trial % 3, .cells = 1 + trial % 4})};
    std::set<NodeId> holders;
    std::set<node::Peer> heard;  // All the others.
    for (const site::NodeSpec& node : site.nodes) {
      if (random() % 2 == 0) {
        holders.insert(node.id);
      } else {
        heard.insert({node.role, node.id});
      }
    }
    if (shortfall_of(site, holders, {})) continue;
    ++cases;
    EXPECT_FALSE(includes_a_holder(site, *site.find_node("gateway-1"), heard));
  }
  EXPECT_GT(cases, 1'000);
}

// The sixth store is on the first one's machine.
site::Site with_two_stores_on_a_machine() {
  site::Site site{.nodes = site::make_nodes({.stores = 6})};
  for (site::NodeSpec& node : site.nodes) {
    if (node.name == "store-6") node.machine = site.find_node("store-1")->machine;
  }
  return site;
}

std::set<node::Peer> stores_numbered(const site::Site& site, std::initializer_list<int> numbers) {
  std::set<node::Peer> stores;
  for (const int number : numbers)
    stores.insert({Role::store, site.find_node(site::node_name(Role::store, number))->id});
  return stores;
}

TEST(Quorum, TwoStoresOfOneMachineAreOneLoss) {
  const site::Site site = with_two_stores_on_a_machine();
  const site::NodeSpec& self = *site.find_node("estimator-2");
  EXPECT_TRUE(includes_a_holder(site, self, stores_numbered(site, {2, 3, 4})));
  EXPECT_FALSE(includes_a_holder(site, self, stores_numbered(site, {1, 2, 3})));
  EXPECT_TRUE(founders_among(site, stores_numbered(site, {1, 5, 6})).empty());
  EXPECT_EQ(founders_among(site, stores_numbered(site, {1, 4, 5})).size(), 3);
}

TEST(Quorum, AChangeWaitsForEveryCellThatCanBeReached) {
  const site::Site site{.nodes = site::make_nodes({.cells = 2})};
  const std::set<NodeId> holders{1, 2, 3, 6, 7, 11, 12, 13};
  std::set<node::Peer> reached{{Role::estimator, 6}, {Role::estimator, 7}};
  EXPECT_EQ(shortfall_of(site, holders, reached), std::nullopt);
  reached.insert({Role::estimator, 8});
  EXPECT_EQ(shortfall_of(site, holders, reached), "only 3 stores and 2 estimators of cell 2 have saved it");
}

}  // namespace
}  // namespace meridian::changes
