#include "operations/setup/cell_layout.hpp"

#include <gtest/gtest.h>

#include "cells/cut.hpp"
#include "grid/generator.hpp"
#include "grid/placement.hpp"
#include "operations/setup/machines.hpp"
#include "site/cell_view.hpp"
#include "site/config_file.hpp"
#include "site/groups.hpp"

namespace meridian::operations {
namespace {

// Seven cells in two groups, on twelve machines in three zones.
site::Site laid_out_by_cell(int concentrators, int buses = 700) {
  std::vector<Machine> machines(12);
  for (int i = 0; i < std::ssize(machines); ++i)
    machines[i] = {fmt::format("m{}", i), fmt::format("10.0.0.{}", i), std::to_string(i % 3)};
  site::Site site{.nodes = place_nodes(
                      machines, {.concentrators = concentrators, .stores = 10, .cells = 7, .gateways = 10})};
  grid::Model model = grid::place_stations(grid::generate_network(buses, 1));
  cells::cut_into_cells(model.network, 7);
  site.grouping.groups = group_cells(model.network, usual_group_count(7));
  deal_stores(site);
  for (const auto& [id, group] : deal_gateways(site, 2)) site.nodes[id - 1].group = group;
  assign_paths(model, site);
  site.models = {{0, grid::seal(std::move(model))}};
  site.station_shards = shards_by_region(*site.models.front().model, site);
  return site;
}

TEST(CellLayout, ACellOwnsItsConcentratorsAndAGroupItsStoresAndGateways) {
  const site::Site site = laid_out_by_cell(37);
  const grid::Model& model = *site.models.front().model;
  EXPECT_EQ(site::fault_in_layout(site), std::nullopt);
  EXPECT_EQ(layout_warnings(site), std::vector<std::string>{});

  const std::vector<CellId> homes = home_cells(model);
  std::map<std::string, CellId> owners;
  std::map<NodeId, site::GroupId> groups;
  std::map<std::string, std::set<std::string>> partners;
  for (std::size_t i = 0; i < homes.size(); ++i) {
    const std::vector<std::string>& list = model.stations[i].concentrators;
    std::set<std::string> machines;
    for (const std::string& name : list) {
      EXPECT_EQ(owners.emplace(name, homes[i]).first->second, homes[i]);
      machines.insert(site.find_node(name)->machine);
    }
    EXPECT_GE(machines.size(), 3U);
    EXPECT_NE(site.find_node(list[0])->zone, site.find_node(list[1])->zone);
    partners[list[0]].insert(list[1]);
    partners[list[1]].insert(list[0]);
    const site::GroupId group = site.grouping.group_of(homes[i]);
    for (const NodeId store : site.shards[site.shard_of(model.stations[i].id)].stores)
      EXPECT_EQ(groups.emplace(store, group).first->second, group);
  }
  EXPECT_EQ(owners.size(), 37U);
  for (const auto& [name, others] : partners) EXPECT_GE(others.size(), 3U) << name;

  std::map<site::GroupId, std::set<std::string>> zones;
  for (const NodeId id : site.nodes_with(Role::gateway))
    zones[site.find_node(id)->group].insert(site.find_node(id)->zone);
  for (const site::GroupId group : {0, 1, 2}) EXPECT_EQ(zones[group].size(), 3U);

  const site::Site read = site::parse_config(site::format_config(site), "meridian.toml");
  EXPECT_EQ(read.grouping, site.grouping);
  EXPECT_EQ(site::format_config(read), site::format_config(site));
}

TEST(CellLayout, OnlyTheConcentratorsOfACellsBorderFeedOtherCells) {
  const site::Site site = laid_out_by_cell(7 * 24, 7000);
  const auto feeds_one = [](const auto& entry) { return entry.second.cells.size() == 1; };
  EXPECT_GE(std::ranges::count_if(site::find_outlets(site), feeds_one), 6 * concentrators_per_cell_least);
  std::set<std::string> machines;
  for (const auto& entry : site::find_outlets(site)) {
    if (feeds_one(entry)) machines.insert(site.find_node(entry.first)->machine);
  }
  EXPECT_EQ(machines.size(), 12U);
}

TEST(CellLayout, TooFewConcentratorsAreSharedByAllCells) {
  const site::Site site = laid_out_by_cell(9);
  EXPECT_EQ(site::fault_in(*site.models.front().model, site), std::nullopt);
  for (const grid::Station& station : site.models.front().model->stations)
    EXPECT_EQ(station.concentrators.size(), 4U);
}

}  // namespace
}  // namespace meridian::operations
