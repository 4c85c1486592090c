#include "world/cluster/holds.hpp"

#include <fmt/format.h>

#include "store/segments/segment.hpp"

namespace meridian::world {
namespace {

using archive::Window;

constexpr Duration retention = 15s;
constexpr int rounds = 3;

class HoldTrial {
 public:
  HoldTrial(Cluster& cluster, Trial& trial)
      : cluster_(cluster), world_(cluster.world), random_(world_.random()), trial_(trial) {}

  void run() {
    // A new site deletes nothing until it has run for the retention time.
    world_.run_for(retention);
    for (int round = 0; round < rounds; ++round) hold_in_trouble();
    if (!promised_.empty() && random_.chance(0.3)) release(*promised_.begin());
    const Window until = archive::window_of(cluster_.present());
    // Time spent stopped puts a store's deletions off, by the retention time at most.
    world_.run_for(2 * retention + 5s);
    for (Window window = first_; window < until; ++window) check(window);
  }

 private:
  void tell(const std::string& line) {
    trial_.story.push_back(fmt::format("at {:.3f} s: {}", to_seconds(world_.now() - World::beginning), line));
  }

  std::vector<Fault> trouble_stores() {
    std::set<SimulatedHost*> chosen;
    std::vector<SimulatedHost*> stores;
    for (std::size_t count = random_.below(cluster_.layout.stores - 2) + 1; count > 0; --count) {
      SimulatedHost* store = random_.pick(cluster_.with(Role::store));
      if (chosen.insert(store).second) stores.push_back(store);
    }
    if (random_.chance(0.5)) return {cut_off(cluster_, stores)};
    std::vector<Fault> faults;
    faults.reserve(stores.size());
    for (SimulatedHost* store : stores)
      faults.push_back(inflict(cluster_, *store, static_cast<Trouble>(random_.below(trouble_count))));
    return faults;
  }

  void hold_in_trouble() {
    const Window window =
        archive::window_of(cluster_.site->settings.rate.nearest(world_.now() + 6s - retention));
    const Instant expiry = time_of_expiry(cluster_, window);
    world_.run_for(expiry - random_.between(0s, 6s) - world_.now());
    std::vector<Fault> faults = trouble_stores();
    for (const Fault& fault : faults) tell(fault.description);
    world_.run_for(random_.between(0s, random_.pick<Duration>({100ms, 3s})));
    asked_.insert(window);
    const auto result = cluster_.commit(*random_.pick(cluster_.with(Role::store)), hold_on(window));
    const bool saved = result == changes::Result::saved;
    tell(fmt::format("window {} expires at {:.3f} s, and its hold is {}", window - first_,
                     to_seconds(expiry - World::beginning), saved ? "saved" : "not confirmed"));
    const int holders = saved ? count_stores_with(cluster_, window) : 0;
    if (saved && world_.now() < expiry) promised_.insert(window);
    world_.run_for(std::max<Duration>(expiry - world_.now(), 0s) + random_.between(2s, 4s));
    // Surplus copies take longer than this to be given up.
    if (count_stores_with(cluster_, window) < holders)
      cluster_.audit.violation("a store deleted window {} after its hold was saved", window - first_);
    for (const Fault& fault : faults) fault.undo();
    if (saved && random_.chance(0.3)) restart_without_changes();
    cluster_.await_ready(40s);
  }

  void restart_without_changes() {
    SimulatedHost* store = random_.pick(cluster_.with(Role::store));
    tell(cluster_.name_of(*store) + " restarts alone, without its changes");
    store->kill();
    lose_change_files(*store);
    const Fault cut = cut_off(cluster_, {store});
    store->start();
    world_.run_for(2s);
    cut.undo();
  }

  void release(Window window) {
    const site::ReleaseHold action{hold_on(window).hold.name};
    if (cluster_.commit(*cluster_.with(Role::store).front(), action) != changes::Result::saved)
      cluster_.audit.violation("progress: a hold can't be released");
    tell(fmt::format("window {} is released", window - first_));
    asked_.erase(window);
    promised_.erase(window);
  }

  void check(Window window) {
    const WindowRead read = read_window(cluster_, window);
    const char* fault = nullptr;
    if (promised_.contains(window) && !read.is_whole()) fault = "is held, and doesn't read whole";
    if (read.missing > 0 && !read.says_deleted()) fault = "lacks frames, and doesn't read as deleted";
    if (!asked_.contains(window) && count_stores_with(cluster_, window) > 0) fault = "is kept without a hold";
    if (fault == nullptr) return;
    cluster_.audit.violation("window {} {}: {} of {} frames are missing; {}", window - first_, fault,
                             read.missing, read.acknowledged, fmt::join(read.doubts, "; "));
  }

  Cluster& cluster_;
  World& world_;
  Random& random_;
  Trial& trial_;
  const Window first_ = archive::window_of(cluster_.present());
  std::set<Window> asked_;
  std::set<Window> promised_;
};

}  // namespace

site::SetHold hold_on(Window window) {
  return {
      {fmt::format("window-{}", window), archive::first_slot_of(window), archive::first_slot_of(window + 1)}};
}

Instant time_of_expiry(const Cluster& cluster, Window window) {
  return cluster.site->settings.rate.time_of(archive::first_slot_of(window + 1)) + cluster.layout.retention;
}

int count_stores_with(const Cluster& cluster, Window window) {
  const auto is_of_window = [&](const std::string& name) {
    const auto id = store::SegmentId::parse(name);
    return id && id->window == window;
  };
  return static_cast<int>(std::ranges::count_if(cluster.with(Role::store), [&](SimulatedHost* store) {
    return std::ranges::any_of(store->disk().list(), is_of_window);
  }));
}

WindowRead read_window(Cluster& cluster, Window window) {
  std::set<Audit::FrameKey> unread = cluster.audit.acknowledged;
  std::erase_if(unread, [&](const Audit::FrameKey& key) { return archive::window_of(key.second) != window; });
  const std::size_t acknowledged = unread.size();
  const archive::Completeness completeness =
      cluster.reader().read_frames({archive::first_slot_of(window), archive::first_slot_of(window + 1)}, {},
                                   [&](std::span<const archive::Block> blocks) {
                                     for (const archive::Block& block : blocks) {
                                       for (std::size_t i = 0; i < block.size(); ++i)
                                         unread.erase({block.key().stream, block.slot_at(i)});
                                     }
                                   });
  return {acknowledged, unread.size(), completeness.doubts};
}

Fault cut_off(Cluster& cluster, const std::vector<SimulatedHost*>& stores) {
  const auto for_each_way = [&cluster, stores](auto change) {
    for (SimulatedHost* other : cluster.nodes()) {
      if (std::ranges::count(stores, other) > 0) continue;
      for (const SimulatedHost* store : stores) {
        (cluster.world.*change)(*store, *other);
        (cluster.world.*change)(*other, *store);
      }
    }
  };
  for_each_way(&World::cut);
  std::string description = "cut off:";
  for (const SimulatedHost* store : stores) description += " " + cluster.name_of(*store);
  return {description, [for_each_way] { for_each_way(&World::mend); }};
}

void lose_change_files(SimulatedHost& stopped_host) {
  for (const std::string& name : stopped_host.disk().list()) {
    if (name.starts_with("change-")) stopped_host.disk().remove(name);
  }
}

Trial run_hold_trial(std::uint64_t seed) {
  Cluster cluster(seed, {.frames_per_second = 60,
                         .stations = 4,
                         .stores = Random(~seed).pick<int>({5, 6}),
                         .retention = retention});
  Trial trial;
  if (cluster.await_ready(10s)) HoldTrial(cluster, trial).run();
  trial.violations = cluster.audit.violations;
  trial.simulated = cluster.world.now() - World::beginning;
  trial.estimates = cluster.audit.estimates.size();
  trial.acknowledged = cluster.audit.acknowledged.size();
  return trial;
}

}  // namespace meridian::world
