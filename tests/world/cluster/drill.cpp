#include <nlohmann/json.hpp>

#include "world/cluster/faults.hpp"
#include "world/cluster/trial.hpp"

namespace meridian::world {
namespace {

constexpr Duration recovery_max = 20s;
// A frame is acknowledged well within this even while a station or concentrator turns elsewhere.
constexpr Duration acknowledgement_max = 4s;

class Drill {
 public:
  Drill(Cluster& cluster, const Story& tell)
      : cluster_(cluster), world_(cluster.world), random_(world_.random()), tell_(tell) {}

  void run() {
    const Slot from = cluster_.present();
    if (random_.chance(0.2)) {
      tell_("station 1 sends a forgery before each frame");
      cluster_.station(0).forges_first = true;
    }
    for (int round = 0; round < 2 && cluster_.audit.violations.empty(); ++round) {
      const std::size_t choice = random_.below(12);
      choice == 0 ? restart_estimators_in_turn() : choice < 3 ? destroy_two() : trouble_one();
      cluster_.await_ready(recovery_max);
      world_.run_for(random_.between(1s, 1500ms));
    }
    // The first gateway is never troubled: a subscriber's failover is the client library's business.
    cluster_.expect_no_skips(0, from);
    if (random_.chance(0.15)) lose_a_disk_unnoticed();
    cluster_.expect_archive_whole(from);
  }

 private:
  SimulatedHost& pick_machine() {
    while (true) {
      SimulatedHost* host =
          random_.pick(random_.chance(0.5) ? cluster_.with(Role::estimator) : cluster_.nodes());
      if (host != cluster_.with(Role::gateway).front()) return *host;
    }
  }

  void endure(Duration span) {
    const Slot from = cluster_.present();
    world_.run_for(span);
    const Slot until = cluster_.site->settings.rate.nearest(world_.now() - acknowledgement_max);
    for (const SimulatedHost* station : cluster_.with(Role::station)) {
      for (Slot slot = from; slot < until; ++slot) {
        if (cluster_.audit.acknowledged.contains({station->self(), slot})) continue;
        return cluster_.audit.violation("station {} has no acknowledgement for {}", station->self(),
                                        cluster_.audit.name_of(slot));
      }
    }
  }

  Duration pick_span() { return random_.between(20ms, random_.pick<Duration>({300ms, 2s, 6s})); }

  void trouble_one() {
    const Fault fault = inflict(cluster_, pick_machine(), static_cast<Trouble>(random_.below(trouble_count)));
    tell_(fault.description);
    endure(pick_span());
    tell_("that is over");
    fault.undo();
  }

  void destroy_two() {
    SimulatedHost& first = pick_machine();
    SimulatedHost* second = &first;
    // A station's two paths are its protection against one lost concentrator only.
    while (second == &first ||
           (first.peer().role == Role::concentrator && second->peer().role == first.peer().role)) {
      second = &pick_machine();
    }
    tell_(fmt::format("{} and {} are destroyed", cluster_.name_of(first), cluster_.name_of(*second)));
    for (SimulatedHost* host : {&first, second}) {
      host->cut_power();
      host->disk().restore({});
    }
    endure(pick_span());
    tell_("they are replaced");
    for (SimulatedHost* host : {&first, second}) host->start();
  }

  // A store answers, loses its disk and catches up, before the writers hear of that or reach two others.
  // Those are then destroyed, before any repair.
  void lose_a_disk_unnoticed() {
    std::vector<SimulatedHost*> others = cluster_.with(Role::store);
    const auto take_one = [&] {
      SimulatedHost* store = random_.pick(others);
      std::erase(others, store);
      return store;
    };
    SimulatedHost& victim = *take_one();
    tell_(cluster_.name_of(victim) + " loses its disk behind the writers' backs");
    for (const SimulatedHost* writer : cluster_.with(Role::concentrator)) {
      for (const SimulatedHost* store : others) world_.cut(*writer, *store);
    }
    world_.run_for(150ms);
    for (const SimulatedHost* writer : cluster_.with(Role::concentrator)) world_.cut(victim, *writer);
    victim.cut_power();
    victim.disk().restore({});
    victim.start();
    const auto caught_up = [&] { return victim.node().status(victim.now())["caught_up"] == true; };
    for (int step = 0; step < 40 && !caught_up(); ++step) world_.run_for(10ms);
    const std::array reached{take_one(), take_one()};
    for (const SimulatedHost* writer : cluster_.with(Role::concentrator)) {
      for (const SimulatedHost* store : reached) world_.mend(*writer, *store);
    }
    world_.run_for(1300ms);  // The other links break, and lose what they held.
    world_.mend_all();
    if (!caught_up()) return;
    for (SimulatedHost* store : reached) {
      tell_(cluster_.name_of(*store) + " is destroyed");
      store->cut_power();
    }
    world_.run_for(3s);
  }

  void restart_estimators_in_turn() {
    for (SimulatedHost* host : cluster_.with(Role::estimator)) {
      tell_(cluster_.name_of(*host) + " restarts");
      host->kill();
      world_.run_for(random_.between(0ms, 300ms));
      host->start();
      cluster_.await_ready(recovery_max);
    }
  }

  Cluster& cluster_;
  World& world_;
  Random& random_;
  const Story& tell_;
};

}  // namespace

void run_drill(Cluster& cluster, const Story& tell) { Drill(cluster, tell).run(); }

}  // namespace meridian::world
