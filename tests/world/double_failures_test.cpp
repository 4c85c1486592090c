// Two ordinary failures at once, on five machines in three zones. These count the timestamps that they spoil.

#include <gtest/gtest.h>

#include "base/log.hpp"
#include "site/roster.hpp"
#include "world/cluster/cluster.hpp"

namespace meridian::world {
namespace {

constexpr int spoilt_max = 15;
constexpr int machine_count = 5;
constexpr std::array<int, machine_count> zone_of_machine{0, 0, 1, 1, 2};

// Each machine has one node of every role, and the stations' lists take every pair of zones.
class FiveMachines {
 public:
  static constexpr int stations = 16;

  explicit FiveMachines(std::uint64_t seed)
      : cluster(seed, {.frames_per_second = 60,
                       .between_zones = 2ms,
                       .stations = stations,
                       .concentrators = machine_count,
                       .gateways = 3,
                       .edit_model = list_concentrators,
                       .edit_site = place_nodes}) {
    log::configure("world", log::Level::silent);
    for (SimulatedHost* host : cluster.nodes()) host->zone = zone_of_machine.at(machine_of(*host));
    EXPECT_TRUE(cluster.await_ready(20s));
    world.run_for(world.random().between(3s, 4s));
  }

  [[nodiscard]] std::vector<SimulatedHost*> on(const std::set<int>& machines) const {
    std::vector<SimulatedHost*> hosts = cluster.nodes();
    std::erase_if(hosts, [&](const SimulatedHost* host) { return !machines.contains(machine_of(*host)); });
    return hosts;
  }

  void cut_off(const std::set<int>& machines) {
    const std::vector<SimulatedHost*> inside = on(machines);
    for (const SimulatedHost* host : inside) {
      for (const SimulatedHost& other : world.hosts()) {
        if (std::ranges::count(inside, &other) > 0) continue;
        world.cut(*host, other);
        world.cut(other, *host);
      }
    }
  }

  struct Spoilt {
    int skipped = 0;
    int thin = 0;  // It lacks a station,
    int dark = 0;  // or over a tenth of them.
    [[nodiscard]] int in_all() const { return skipped + thin + dark; }
  };
  // For a subscriber whose gateway is on none of these machines. Every station can reach a concentrator, so
  // every frame is owed.
  Spoilt run(Duration span, const std::set<int>& lost) {
    const Slot from = cluster.present() - 5;
    world.run_for(span);
    const auto& gateways = cluster.with(Role::gateway);
    const auto gateway = std::ranges::find_if(
        gateways, [&](const SimulatedHost* one) { return !lost.contains(machine_of(*one)); });
    const auto& records = cluster.watcher(gateway - gateways.begin()).first_records;
    Spoilt spoilt;
    for (Slot slot = from; slot < cluster.present() - 20; ++slot) {
      if (!records.contains(slot) || records.at(slot).skip_reason) {
        ++spoilt.skipped;
      } else if (const std::size_t absent = cluster.audit.estimates.at({slot, 1}).absent.size(); absent > 0) {
        ++(10 * absent > stations ? spoilt.dark : spoilt.thin);
      }
    }
    EXPECT_EQ(cluster.audit.violations, std::vector<std::string>{});
    if (std::getenv("MERIDIAN_VERBOSE") != nullptr)
      fmt::print("skipped {}, thin {}, dark {}\n", spoilt.skipped, spoilt.thin, spoilt.dark);
    return spoilt;
  }

  Cluster cluster;
  World& world = cluster.world;

 private:
  // Two in different zones, and then the rest in turn.
  static void list_concentrators(grid::Model& model) {
    std::vector<std::vector<int>> lists;
    for (int first = 0; first < machine_count; ++first) {
      for (int second = 0; second < machine_count; ++second) {
        if (zone_of_machine.at(first) == zone_of_machine.at(second)) continue;
        std::vector<int>& list = lists.emplace_back(std::vector{first, second});
        for (int step = 1; step < machine_count; ++step) {
          if (const int next = (first + step) % machine_count; next != second) list.push_back(next);
        }
      }
    }
    for (std::size_t index = 0; index < model.stations.size(); ++index) {
      for (const int machine : lists.at(index))
        model.stations[index].concentrators.push_back(site::node_name(Role::concentrator, machine + 1));
    }
  }

  static void place_nodes(site::Site& site) {
    std::map<Role, int> placed;
    for (site::NodeSpec& node : site.nodes) {
      const int machine = placed[node.role]++ * (node.role == Role::gateway ? 2 : 1);
      node.machine = std::to_string(machine);
      node.zone = std::to_string(zone_of_machine.at(machine));
    }
  }

  [[nodiscard]] int machine_of(const SimulatedHost& host) const {
    return std::stoi(cluster.site->find_node(host.self())->machine);
  }
};

TEST(DoubleFailures, AnyTwoMachinesFreezeOrLosePower) {
  const char* first_seed = std::getenv("MERIDIAN_FIRST_SEED");
  std::uint64_t seed = first_seed != nullptr ? std::stoull(first_seed) : 0;
  for (int first = 0; first < machine_count; ++first) {
    for (int second = first + 1; second < machine_count; ++second) {
      SCOPED_TRACE(fmt::format("machines {} and {}", first, second));
      FiveMachines site(++seed);
      for (SimulatedHost* host : site.on({first, second})) seed % 2 == 0 ? host->freeze() : host->cut_power();
      EXPECT_LE(site.run(3s, {first, second}).in_all(), spoilt_max);
    }
  }
}

// The machine that has flapped is shunned, and the next on many lists is in the zone of the other path.
TEST(DoubleFailures, AZoneIsLostAfterAMachineElsewhereHasFlapped) {
  for (const auto& [flapping, zone] : {std::pair{2, std::set{0, 1}}, {4, {2, 3}}}) {
    SCOPED_TRACE(flapping);
    FiveMachines site(flapping);
    for (int flap = 0; flap < 2; ++flap) {
      site.cut_off({flapping});
      site.world.run_for(1s);
      site.world.mend_all();
      site.world.run_for(4s);
    }
    for (int station = 0; station < FiveMachines::stations; ++station) {
      std::set<std::string> zones;
      for (const NodeId id : site.cluster.station(station).live_paths())
        zones.insert(site.cluster.site->find_node(id)->zone);
      EXPECT_EQ(zones.size(), 2U) << "station " << station + 1;
    }
    site.cut_off(zone);
    EXPECT_LE(site.run(3s, zone).in_all(), spoilt_max);
  }
}

TEST(DoubleFailures, OneDiskStallsWhileAZoneIsDown) {
  for (const int stalled : {2, 4}) {
    FiveMachines site(stalled);
    for (SimulatedHost* host : site.on({0, 1})) host->kill();
    site.world.run_for(1s);
    for (SimulatedHost* host : site.on({stalled})) host->disk().sync_time = 100s;
    EXPECT_EQ(site.run(8s, {0, 1}).in_all(), 0) << stalled;
  }
}

TEST(DoubleFailures, ThreeDisksStall) {
  FiveMachines site(1);
  for (SimulatedHost* host : site.on({0, 2, 4})) host->disk().sync_time = 100s;
  EXPECT_EQ(site.run(8s, {}).in_all(), 0);
}

TEST(DoubleFailures, WhenAllDisksStallEachSkipSaysSo) {
  FiveMachines site(1);
  const Slot from = site.cluster.present();
  for (SimulatedHost* host : site.cluster.nodes()) host->disk().sync_time = 100s;
  EXPECT_GT(site.run(22s, {}).skipped, 0);
  const auto& records = site.cluster.watcher(0).first_records;
  for (auto record = records.lower_bound(from); record != records.end(); ++record) {
    if (!record->second.skip_reason) continue;
    ASSERT_EQ(record->second.skip_reason, "the estimators' disks have stalled");
  }
}

}  // namespace
}  // namespace meridian::world
