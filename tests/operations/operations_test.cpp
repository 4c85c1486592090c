#include <gtest/gtest.h>

#include "grid/generator.hpp"
#include "grid/placement.hpp"
#include "operations/doctor.hpp"
#include "operations/models/model_difference.hpp"
#include "operations/roster/rebalance.hpp"
#include "operations/setup/machines.hpp"
#include "site/config_file.hpp"
#include "site/small_site.hpp"
#include "support/files.hpp"

namespace meridian::operations {
namespace {

using namespace meridian::testing;

site::Site laid_out(int machine_count, const site::NodeCounts& counts) {
  std::vector<Machine> machines;
  machines.reserve(machine_count);
  for (int i = 0; i < machine_count; ++i)
    machines.push_back({fmt::format("m{}", i), fmt::format("10.0.0.{}", i), std::to_string(i % 3)});
  site::Site site{.nodes = place_nodes(machines, counts)};
  site.shards = site::make_shards(site.nodes);
  return site;
}

TEST(Machines, AnyFiveOrMoreInThreeZonesSurviveTheLossOfAZone) {
  for (const int machines : {5, 6, 7, 12, 54, 60}) {
    const site::Site site = laid_out(machines, {.concentrators = 40, .gateways = 4});
    EXPECT_EQ(site::fault_in_layout(site), std::nullopt);
    EXPECT_EQ(layout_warnings(site), std::vector<std::string>{});
    std::set<std::string> used;
    for (const site::NodeSpec& node : site.nodes) used.insert(node.machine);
    EXPECT_EQ(used.size(), std::min(machines, 54));
    grid::Model model = grid::place_stations(grid::generate_network(400, 1));
    assign_paths(model, site);
    EXPECT_EQ(site::fault_in(model, site), std::nullopt);
  }
}

TEST(Machines, RolesAreReadAsPeopleWriteThem) {
  const ScratchFolder folder;
  write_file(folder.path() / "m.csv",
             "Name;Host;Roles\na;A.example;Store, Concentrators * 2\nb;b.example;none\nc;c.example;\n");
  const std::vector<Machine> machines = read_machines(folder.path() / "m.csv");
  EXPECT_EQ(machines[0].roles, (std::vector{Role::store, Role::concentrator, Role::concentrator}));
  EXPECT_EQ(machines[1].roles, std::vector<Role>{});
  EXPECT_EQ(machines[2].roles, std::nullopt);
}

TEST(Rebalance, ANewStoreGetsWorkAndDisplacesNoHolder) {
  site::Site site = small_site();
  const site::NodeSpec store{99, "store-6", Role::store, "new", "main", "127.0.0.1", 1, 2};
  site.nodes.push_back(store);
  const auto changes = shards_with(site, store);
  EXPECT_EQ(changes.size(), 2);
  for (const auto& [shard, stores] : changes) {
    EXPECT_EQ(site::fault_in(site::Shard{stores}, site), std::nullopt);
    EXPECT_EQ(std::ranges::count(std::span(stores).first(3), store.id), 1);
    for (const NodeId holder : std::span(site.shards[shard].stores).first(3))
      EXPECT_EQ(std::ranges::count(stores, holder), 1);
  }
}

void move_shards(site::Site& site, const std::vector<site::SetShard>& moves) {
  for (const auto& [shard, stores] : moves) {
    const auto is_new = [&, shard = shard](NodeId id) {
      return std::ranges::count(site.shards[shard].stores, id) == 0;
    };
    EXPECT_LE(std::ranges::count_if(stores, is_new), 1);
    site.shards[shard].stores = stores;
  }
}

TEST(Rebalance, StoresJoinAndLeaveWithoutMakingAZoneIndispensable) {
  for (const int count : {5, 6, 7, 9, 12}) {
    const site::Site first = laid_out(count, {.stores = count, .gateways = 3});
    for (const char* zone : {"0", "1", "2"}) {
      site::Site site = first;
      site.nodes.push_back({999, "store-99", Role::store, "new", zone, "10.0.1.1", 1, 2});
      const auto moves = shards_with(site, site.nodes.back());
      EXPECT_FALSE(moves.empty());
      move_shards(site, moves);
      EXPECT_EQ(site::fault_in_layout(site), std::nullopt);
      EXPECT_EQ(layout_warnings(site), std::vector<std::string>{}) << count << " stores, and one in " << zone;
    }
    for (const NodeId leaving : count > 5 ? first.nodes_with(Role::store) : std::vector<NodeId>{}) {
      site::Site site = first;
      move_shards(site, shards_without(site, *site.find_node(leaving)));
      std::erase_if(site.nodes, [&](const site::NodeSpec& node) { return node.id == leaving; });
      EXPECT_EQ(site::fault_in_layout(site), std::nullopt);
      EXPECT_EQ(layout_warnings(site), std::vector<std::string>{}) << count << " stores, without " << leaving;
    }
  }
}

TEST(Rebalance, ShardsThatCrowdAZoneAreSpreadAgain) {
  site::Site site = laid_out(12, {.stores = 12, .gateways = 3});
  EXPECT_TRUE(shards_spread(site).empty());
  std::vector<NodeId> by_zone = site.nodes_with(Role::store);
  std::ranges::stable_sort(by_zone, {}, [&](NodeId id) { return site.find_node(id)->zone; });
  for (int shard = 0; shard < 8; ++shard)
    site.shards[shard].stores.assign(by_zone.begin() + shard, by_zone.begin() + shard + 5);
  for (int step = 0; step < 2; ++step) {
    EXPECT_NE(layout_warnings(site), std::vector<std::string>{});
    move_shards(site, shards_spread(site));
  }
  EXPECT_TRUE(shards_spread(site).empty());
  EXPECT_EQ(site::fault_in_layout(site), std::nullopt);
  EXPECT_EQ(layout_warnings(site), std::vector<std::string>{});
}

TEST(Rebalance, ANewConcentratorTakesItsShareAndOldPathsStayListed) {
  site::Site site = small_site();
  const site::NodeSpec added{99, "concentrator-4", Role::concentrator, "new"};
  site.nodes.push_back(added);
  const grid::Model& before = *site.models.front().model;
  grid::Model after = before;
  add_to_paths(after, site, added);
  std::size_t paths = 0;
  for (std::size_t i = 0; i < after.stations.size(); ++i) {
    const auto& list = after.stations[i].concentrators;
    paths += std::ranges::count(std::span(list).first(2), added.name);
    for (const std::string& old : std::span(before.stations[i].concentrators).first(2))
      EXPECT_EQ(std::ranges::count(list, old), 1);
  }
  EXPECT_EQ(paths, 2 * after.stations.size() / 4);
  EXPECT_EQ(site::fault_in(after, site), std::nullopt);
}

TEST(Rebalance, NoConcentratorLeavesAListWhileItIsInTheSite) {
  site::Site site = laid_out(9, {.concentrators = 4, .gateways = 3});
  grid::Model model = grid::place_stations(grid::generate_network(400, 1));
  assign_paths(model, site);
  const auto expect_kept = [&](const grid::Model& before) {
    for (std::size_t i = 0; i < model.stations.size(); ++i) {
      for (const std::string& name : before.stations[i].concentrators)
        ASSERT_EQ(std::ranges::count(model.stations[i].concentrators, name), 1) << name << ", station " << i;
    }
    EXPECT_EQ(site::fault_in(model, site), std::nullopt);
  };
  for (int number = 5; number < 9; ++number) {
    site.nodes.push_back({static_cast<NodeId>(100 + number), site::node_name(Role::concentrator, number),
                          Role::concentrator, fmt::format("new{}", number),
                          number == 8 ? "far" : site.nodes.front().zone});
    const grid::Model before = model;
    add_to_paths(model, site, site.nodes.back());
    expect_kept(before);
  }
  std::erase_if(site.nodes, [](const site::NodeSpec& node) { return node.name == "concentrator-2"; });
  for (grid::Station& station : model.stations) std::erase(station.concentrators, "concentrator-2");
  const grid::Model before = model;
  assign_paths(model, site, true);
  expect_kept(before);
}

TEST(Rebalance, ANewConcentratorPutsNoStationsPathsIntoOneZone) {
  site::Site site = laid_out(6, {.concentrators = 6, .gateways = 3});
  grid::Model model = grid::place_stations(grid::generate_network(600, 1));
  assign_paths(model, site);
  site.nodes.push_back({99, "concentrator-7", Role::concentrator, "new", site.nodes.front().zone});
  add_to_paths(model, site, site.nodes.back());
  std::size_t taken = 0;
  for (const grid::Station& station : model.stations) {
    const std::vector<std::string>& list = station.concentrators;
    ASSERT_NE(site.find_node(list[0])->zone, site.find_node(list[1])->zone) << station.id;
    taken += std::ranges::count(list, "concentrator-7");
  }
  EXPECT_EQ(taken, 2 * model.stations.size() / 7);
}

TEST(Paths, EveryStationsConcentratorsOutliveTwoMachines) {
  const grid::Model bare = grid::place_stations(grid::generate_network(400, 1));
  for (int count = 5; count <= 16; ++count) {
    site::Site site = laid_out(5, {.concentrators = count, .gateways = 3});
    grid::Model model = bare;
    for (grid::Station& station : model.stations) station.paths = 1 + station.id % 2;
    const auto expect_three_machines = [&] {
      for (const grid::Station& station : model.stations) {
        std::set<std::string> machines;
        for (const std::string& name : station.concentrators) machines.insert(site.find_node(name)->machine);
        ASSERT_GE(machines.size(), 3) << count << " concentrators, station " << station.id;
      }
    };
    assign_paths(model, site);
    expect_three_machines();
    std::erase_if(site.nodes, [](const site::NodeSpec& node) { return node.name == "concentrator-2"; });
    for (grid::Station& station : model.stations) std::erase(station.concentrators, "concentrator-2");
    assign_paths(model, site, true);
    expect_three_machines();
  }
}

TEST(ModelDifference, NamesWhatChanged) {
  const grid::ModelPtr before = small_site().models.front().model;
  grid::Model after = *before;
  EXPECT_TRUE(model_difference(*before, after).empty());
  after.network.buses[0].load_pu += 1;
  after.stations[0].paths = 1;
  after.channels[0].name = "renamed";
  EXPECT_EQ(model_difference(*before, after),
            (std::vector<std::string>{
                "~ bus 1 (Ashbank 1, 138 kV): load MVA 0+0j -> 100+0j", "~ station 1 (Ashbank): paths 2 -> 1",
                fmt::format("- channel {} of station 1 (Ashbank)", before->channels[0].name),
                "+ channel renamed of station 1 (Ashbank)"}));
}

TEST(Paths, AreEvenAndOutliveAZoneWhenMachinesHoldManyConcentrators) {
  for (const auto& [machine_count, zones] : {std::pair{2, 1}, {9, 3}, {10, 3}}) {
    std::vector<Machine> machines;
    machines.reserve(machine_count);
    for (int i = 0; i < machine_count; ++i) {
      machines.push_back({fmt::format("m{}", i), fmt::format("host{}", i),
                          fmt::format("z{}", i * zones / machine_count),
                          std::vector<Role>((40 + i) / machine_count, Role::concentrator)});
    }
    const site::Site site{.nodes = place_nodes(machines, {})};
    grid::Model model = grid::place_stations(grid::generate_network(3000, 1), {});
    assign_paths(model, site);
    std::map<std::string, std::size_t> second_paths;
    for (const grid::Station& station : model.stations) {
      const site::NodeSpec& first = *site.find_node(station.concentrators[0]);
      const site::NodeSpec& second = *site.find_node(station.concentrators[1]);
      EXPECT_NE(first.machine, second.machine);
      EXPECT_EQ(first.zone != second.zone, zones > 1);
      ++second_paths[second.name];
    }
    for (const auto& [name, count] : second_paths) EXPECT_LT(count, 2 * model.stations.size() / 40) << name;
  }
}

Examination healthy(const site::Site& site) {
  Examination examination{.authority_expires = test_time + 9000h, .began = test_time, .ended = test_time};
  std::set<std::string> names;
  for (const site::NodeSpec& node : site.nodes) names.insert(node.name);
  for (const site::NodeSpec& node : site.nodes) {
    examination.answers.push_back({{"ready", true},
                                   {"caught_up", true},
                                   {"stations", site.models.front().model->stations.size()},
                                   {"three_copies", true},
                                   {"links", names},
                                   {"machine_id", node.name},
                                   {"clock", format_time(test_time)},
                                   {"cluster_clock", format_time(test_time)},
                                   {"version", "0.6.0"},
                                   {"site",
                                    {{"first_model", site::abbreviate(site.models.front().model->hash)},
                                     {"settings", site::abbreviate(site::digest_of(site.settings))}}}});
    examination.disks[node.id] = {100'000'000'000, 1ms, ""};
    examination.certificates.push_back({{node.role, node.name, node.name}, test_time + 9000h});
  }
  return examination;
}

TEST(Doctor, FindsEachFaultAndNothingElse) {
  site::Site layout = small_site();
  layout.trial = false;
  EXPECT_EQ(layout_warnings(layout).size(), 1);  // Of its two gateways.
  layout.nodes.push_back({99, "gateway-3", Role::gateway, "gateway-3", "main", "127.0.0.1", 1, 2});
  const site::SitePtr site = with_history(layout);
  const NodeId store = site->nodes_with(Role::store).front();
  const std::size_t row = store - 1;
  const std::vector<std::pair<std::string, std::function<void(Examination&)>>> faults{
      {"", [](Examination&) {}},
      {"reachability", [&](Examination& e) { e.answers[row] = {{"error", "no answer"}}; }},
      {"links", [&](Examination& e) { e.answers[row]["links"] = nlohmann::json::array(); }},
      {"clocks", [&](Examination& e) { e.answers[row]["clock"] = format_time(test_time - 2s); }},
      {"certificates", [&](Examination& e) { e.certificates[row].expires = test_time + 24h; }},
      {"configuration", [&](Examination& e) { e.answers[row]["site"]["first_model"] = "other"; }},
      {"disks", [&](Examination& e) { e.disks[store].sync_time = 1s; }},
      {"disks", [&](Examination& e) { e.disks[store].free_bytes = 1'000'000; }},
      {"machines", [&](Examination& e) { e.answers[row]["machine_id"] = "store-2"; }},
      {"archive", [&](Examination& e) { e.answers[row]["three_copies"] = false; }}};
  for (const auto& [check, spoil] : faults) {
    Examination examination = healthy(*site);
    spoil(examination);
    std::string raised;
    for (const Diagnosis& diagnosis : diagnose(*site, examination)) {
      if (diagnosis.severity == Severity::good) continue;
      raised += diagnosis.check;
      EXPECT_NE(diagnosis.finding.find("store-1"), std::string::npos) << diagnosis.finding;
    }
    EXPECT_EQ(raised, check);
  }
  Examination unheard = healthy(*site);
  for (nlohmann::json& answer : unheard.answers) answer["stations"] = 0;
  for (const Diagnosis& diagnosis : diagnose(*site, unheard))
    EXPECT_EQ(diagnosis.severity != Severity::good, diagnosis.check == "stations");
  for (const nlohmann::json& in_use :
       {nlohmann::json{{"usable", 4}, {"of", 6}}, {{"usable", 6}, {"of", 6}, {"disputed_share", 0.3}}}) {
    Examination unused = healthy(*site);
    for (nlohmann::json& answer : unused.answers) answer["stations_in_use"] = in_use;
    for (const Diagnosis& diagnosis : diagnose(*site, unused))
      EXPECT_EQ(diagnosis.severity != Severity::good, diagnosis.check == "stations");
  }
}

}  // namespace
}  // namespace meridian::operations
