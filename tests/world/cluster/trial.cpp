#include "world/cluster/trial.hpp"

namespace meridian::world {
namespace {

Layout choose_layout(Random& random, bool drill, int cells, int groups) {
  Layout layout;
  layout.frames_per_second = drill ? 60 : random.pick<int>({10, 10, 10, 12, 25});
  layout.wait = random.pick<Duration>({20ms, 20ms, 80ms});
  layout.between_zones = random.pick<Duration>({100us, 4ms, 8ms});
  layout.solve_time = random.pick<Duration>({1ms, 4ms, 8ms});
  layout.cells = cells;
  layout.groups = groups;
  layout.stations = cells == 1 ? 4 : 14 * cells;
  layout.paths = drill || random.chance(0.7) ? 2 : 1;
  layout.stores = random.pick<int>({5, 5, 5, 6});
  return layout;
}

}  // namespace

Trial run_trial(std::uint64_t seed, int cells, int groups) {
  const bool drill = seed % 3 == 0;
  Random random(~seed);
  Cluster cluster(seed, choose_layout(random, drill, cells, groups));
  Trial trial;
  const Story tell = [&](const std::string& line) {
    trial.story.push_back(
        fmt::format("at {:.3f} s: {}", to_seconds(cluster.world.now() - World::beginning), line));
  };
  const Layout& layout = cluster.layout;
  tell(fmt::format("a {}: {} frames/s, W {} ms, zones {} ms apart, solves {} ms, {} paths, {} stores",
                   drill ? "drill" : "storm", layout.frames_per_second, to_milliseconds(layout.wait),
                   to_milliseconds(layout.between_zones), to_milliseconds(layout.solve_time), layout.paths,
                   layout.stores));
  if (cluster.await_ready(10s)) {
    cluster.world.run_for(random.between(1s, 1500ms));
    drill ? run_drill(cluster, tell) : run_storm(cluster, tell);
  }

  // No line ever changes here, and an incident names only lines that estimates have named.
  for (const auto& [key, estimate] : cluster.audit.estimates) {
    if (estimate.names_a_branch)
      cluster.audit.violation("P3: {} names a branch that never changed", cluster.audit.name_of(key.slot));
  }
  trial.violations = cluster.audit.violations;
  trial.simulated = cluster.world.now() - World::beginning;
  trial.estimates = cluster.audit.estimates.size();
  trial.acknowledged = cluster.audit.acknowledged.size();
  Bytes history;
  Writer write(history);
  for (const auto& [key, estimate] : cluster.audit.estimates) write(key, estimate.digest, estimate.age);
  for (const auto& [station, slot] : cluster.audit.acknowledged) write(station, slot);
  trial.history = sha256(history);
  return trial;
}

}  // namespace meridian::world
