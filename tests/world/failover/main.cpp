// world_failover prints what each fault of one estimator costs a subscriber, in simulated time: 60 frames/s,
// W = 20 ms, and 2 to 4 ms for each solve and each job of signatures. Its arguments are the number of seeds,
// and another time in place of the 4 ms.

#include "base/log.hpp"
#include "world/cluster/faults.hpp"

namespace {

using namespace meridian;
using world::Trouble;

struct Cost {
  Duration usual{};  // The worst age in the second before the fault.
  Duration worst{};
  std::size_t delayed = 0;  // The most timestamps that were 5 ms older than `usual`, in any one run.
  std::size_t skipped = 0;
};

// A second victim is the first one's backup, so some slots lose both their holders.
void measure(Cost& cost, std::uint64_t seed, const world::Layout& layout, Trouble trouble, int victims) {
  world::Cluster cluster(seed, layout);
  MERIDIAN_CHECK(cluster.await_ready(10s));
  cluster.world.run_for(cluster.world.random().between(2s, 2100ms));
  const Slot fault_slot = cluster.present();
  for (int victim = 0; victim < victims; ++victim) {
    inflict(cluster, *cluster.with(Role::estimator)[(seed + 3 * victim) % agreement::replica_count], trouble);
  }
  cluster.world.run_for(3s);

  Duration usual{};
  std::size_t delayed = 0;
  for (const auto& [slot, record] : cluster.watcher(0).first_records) {
    if (slot < fault_slot - 65) continue;
    if (slot < fault_slot - 5) usual = std::max(usual, record.age);
    cost.skipped += record.skip_reason.has_value();
    cost.worst = std::max(cost.worst, record.age);
    delayed += record.age > usual + 5ms;
  }
  cost.usual = std::max(cost.usual, usual);
  cost.delayed = std::max(cost.delayed, delayed);
}

}  // namespace

int main(int count, char** arguments) {
  const int seeds = count > 1 ? std::stoi(arguments[1]) : 20;
  const Duration solve_time = count > 2 ? std::stoi(arguments[2]) * 1ms : 4ms;
  log::configure("world", log::Level::silent);
  const std::vector<std::tuple<const char*, Trouble, int>> faults{
      {"killed", Trouble::killed, 1},         {"frozen", Trouble::frozen, 1},
      {"slow cores", Trouble::slow_cores, 1}, {"slow links", Trouble::slow_links, 1},
      {"slow disk", Trouble::slow_disk, 1},   {"can't send", Trouble::mute, 1},
      {"can't hear", Trouble::deaf, 1},       {"clock stepped", Trouble::clock_stepped, 1},
      {"throttled", Trouble::throttled, 1},   {"one slow core", Trouble::short_of_cores, 1},
      {"pausing", Trouble::pausing, 1},       {"two destroyed", Trouble::unpowered, 2},
      {"two slow", Trouble::slow_cores, 2}};
  fmt::print("{:14} {:>8} {:>9} {:>9} {:>8} {:>8}\n", "fault", "zones ms", "usual ms", "worst ms", "delayed",
             "skipped");
  for (const Duration between_zones : {Duration{100us}, Duration{8ms}}) {
    for (const auto& [name, trouble, victims] : faults) {
      Cost cost;
      for (int seed = 1; seed <= seeds; ++seed)
        measure(cost, seed,
                {.frames_per_second = 60, .between_zones = between_zones, .solve_time = solve_time}, trouble,
                victims);
      fmt::print("{:14} {:8} {:9.0f} {:9.0f} {:8} {:8}\n", name, to_milliseconds(between_zones),
                 to_milliseconds(cost.usual), to_milliseconds(cost.worst), cost.delayed, cost.skipped);
    }
  }
}
