#include "world/cluster/copies.hpp"

#include <nlohmann/json.hpp>

#include "store/segments/segment_store.hpp"
#include "store/write/write_log.hpp"

namespace meridian::world {
namespace {

constexpr Duration claimed_within = 90s;

std::set<Audit::FrameKey> frames_on(Cluster& cluster, SimulatedHost& host) {
  std::set<Audit::FrameKey> frames;
  const auto note = [&](const archive::Block& block) {
    for (std::size_t index = 0; index < block.size() && !archive::holds_estimates(block.key().stream);
         ++index) {
      const auto sent = cluster.audit.sent.find({block.frame(index).station, block[index].slot});
      if (sent != cluster.audit.sent.end() && std::ranges::equal(sent->second, block[index].body))
        frames.insert(sent->first);
    }
  };
  SimulatedDisk disk(cluster.world, cluster.world.random());
  disk.restore(host.disk().image());
  for (const auto& [key, block] : store::recover_log(disk).blocks) note(block);
  store::SegmentStore segment_store(disk, cluster.site->shard_map());
  segment_store.open();
  for (const archive::Window window : segment_store.windows(0, archive::window_end, 100'000)) {
    for (const archive::BlockInfo& info : segment_store.list(window).blocks) {
      if (!archive::holds_estimates(info.stream)) note(segment_store.load({window, info.stream}));
    }
  }
  return frames;
}

}  // namespace

void expect_three_copies(Cluster& cluster) {
  const std::set<Audit::FrameKey> acknowledged = cluster.audit.acknowledged;
  const auto claims = [](const SimulatedHost* store) {
    const nlohmann::json status = store->node().status(store->now());
    return status.at("caught_up").get<bool>() && status.at("three_copies").get<bool>();
  };
  for (const Instant end = cluster.world.now() + claimed_within;
       !std::ranges::all_of(cluster.with(Role::store), claims); cluster.world.run_for(250ms)) {
    if (cluster.world.now() > end)
      return cluster.audit.violation("progress: the stores don't claim three copies");
  }
  std::map<Audit::FrameKey, int> copies;
  for (SimulatedHost* store : cluster.with(Role::store)) {
    for (const Audit::FrameKey& frame : frames_on(cluster, *store)) ++copies[frame];
  }
  for (const Audit::FrameKey& frame : acknowledged) {
    if (copies[frame] < 3) {
      return cluster.audit.violation(
          "P2: the stores claim three copies, and have {} of station {}'s frame of {}", copies[frame],
          frame.first, cluster.audit.name_of(frame.second));
    }
  }
}

}  // namespace meridian::world
