#include "agreement/timing.hpp"
#include "world/cluster/copies.hpp"
#include "world/cluster/faults.hpp"
#include "world/cluster/trial.hpp"

namespace meridian::world {
namespace {

constexpr std::size_t disks_lost_max = 2;
constexpr Duration resumption_max = 10s;
constexpr Duration storm_recovery_max = 40s;
constexpr Duration early_frame_max = 60s;  // Concentrators refuse for good what is stamped further ahead.

class Storm {
 public:
  Storm(Cluster& cluster, const Story& tell)
      : cluster_(cluster), world_(cluster.world), random_(world_.random()), tell_(tell) {}

  void run() {
    const Slot from = cluster_.present();
    choose_weather();
    for (const Instant end = world_.now() + random_.between(3s, 12s); world_.now() < end;) {
      random_.pick(blows_)();
      world_.run_for(random_.between(0ms, random_.pick<Duration>({20ms, 500ms, 1500ms})));
    }
    heal();
    expect_progress();
    if (!warps_time_) cluster_.expect_first_records_in_time(0, from);
  }

 private:
  // Each storm leaves some kinds of fault out, so that the others meet more often.
  void choose_weather() {
    world_.network.jitter = random_.pick<Duration>({100us, 2ms, 8ms});
    world_.network.stall_chance = random_.pick<double>({0, 0, 0.002, 0.02});
    world_.network.datagram_trouble = random_.pick<double>({0, 0.01, 0.1});
    for (SimulatedHost* station : cluster_.with(Role::station)) {
      if (random_.chance(0.25)) station->lag = random_.between(30ms, 400ms);
    }
    for (SimulatedHost* host : cluster_.nodes()) old_images_[host] = host->disk().image();
    // Lost estimator disks, an unreachable witness and a majority of false clocks, all at once, are more than
    // the restart rules cover.
    warps_time_ = random_.chance(0.1);
    if (warps_time_) world_.run_for(agreement::voting_window);  // So that some decided slots have expired.

    blows_.assign(3, [this] { trouble_one(); });
    const auto maybe = [&](double chance, const std::function<void()>& blow) {
      if (random_.chance(chance)) blows_.push_back(blow);
    };
    maybe(0.6, [this] { lose_disk(); });
    maybe(0.3, [this] { flip_bits(); });
    maybe(0.5, [this] { partition(); });
    maybe(0.5, [this] { break_link(); });
    maybe(0.3, [this] { cut_all_power(); });
    maybe(0.5, [this] { bounce_estimator(); });
    maybe(0.3, [this] { replace_frozen_estimator(); });
    maybe(0.3, [this] { move_tap(); });
    if (warps_time_) blows_.emplace_back([this] { warp_time(); });
  }

  [[nodiscard]] bool is_sheltered(const SimulatedHost* host) const {
    return host == cluster_.with(Role::gateway).front();
  }

  SimulatedHost& pick_machine() {
    return *random_.pick(random_.chance(0.4) ? cluster_.with(Role::estimator) : cluster_.nodes());
  }

  // A machine has one fault at a time, so that undoing one never undoes another.
  void keep_for_a_while(SimulatedHost* host, Fault fault) {
    tell_(fault.description);
    if (host != nullptr && host->peer().role == Role::store && !host->running()) stopped_stores_.insert(host);
    const int number = ++faults_so_far_;
    lasting_[number] = {host, std::move(fault)};
    world_.after(random_.between(1ms, random_.pick<Duration>({100ms, 2s, 8s})),
                 [this, number] { undo(number); });
  }

  void undo(int number) {
    if (auto entry = lasting_.extract(number)) {
      tell_("no longer: " + entry.mapped().second.description);
      entry.mapped().second.undo();
    }
  }

  [[nodiscard]] bool is_free(const SimulatedHost* host) const {
    return !is_sheltered(host) &&
           std::ranges::none_of(lasting_, [&](const auto& entry) { return entry.second.first == host; });
  }

  void trouble_one() {
    SimulatedHost& host = pick_machine();
    const auto trouble = static_cast<Trouble>(random_.below(trouble_count));
    if (!is_free(&host)) return;
    if (trouble == Trouble::clock_stepped && host.peer().role == Role::estimator) {
      if (false_clocks_.size() == 2 && !false_clocks_.contains(&host)) return;
      false_clocks_.insert(&host);
    }
    keep_for_a_while(&host, inflict(cluster_, host, trouble));
  }

  // Too slightly to matter to the readings, but it is a new model.
  void move_tap() {
    SimulatedHost& host = *random_.pick(cluster_.with(random_.chance(0.5) ? Role::store : Role::estimator));
    const Slot first = cluster_.site->settings.rate.nearest(world_.now() + random_.between(0s, 3s));
    tell_(fmt::format("{} is given a tap change for {}", cluster_.name_of(host),
                      cluster_.audit.name_of(first)));
    cluster_.change_site(host,
                         site::SetTap{first, {1, 2}, 1 + 1e-7 * static_cast<double>(1 + random_.below(100))});
  }

  void break_link() {
    SimulatedHost& host = pick_machine();
    if (is_sheltered(&host)) return;
    tell_(cluster_.name_of(host) + " has a link reset");
    world_.break_a_link(host);
  }

  // The window in which a replica that forgot its votes could do harm is a few milliseconds wide.
  void bounce_estimator() {
    SimulatedHost& host = *random_.pick(cluster_.with(Role::estimator));
    if (!is_free(&host)) return;
    tell_(cluster_.name_of(host) + " restarts at once");
    host.kill();
    host.start();
  }

  bool may_harm_disk(SimulatedHost& host) {
    const Role role = host.peer().role;
    if (!is_free(&host) || (role == Role::estimator && warps_time_)) return false;
    std::set<const SimulatedHost*>& harmed = harmed_disks_[role];
    if (harmed.size() == disks_lost_max && !harmed.contains(&host)) return false;
    harmed.insert(&host);
    return true;
  }

  void lose_disk() {
    SimulatedHost& host = *random_.pick(cluster_.with(random_.chance(0.6) ? Role::store : Role::estimator));
    if (!may_harm_disk(host)) return;
    const bool old = random_.chance(0.5);
    Fault fault = inflict(cluster_, host, Trouble::unpowered);
    host.disk().restore(old ? old_images_[&host] : SimulatedDisk::Image{});
    fault.description += old ? ", and gets an old disk" : ", and its disk";
    keep_for_a_while(&host, std::move(fault));
  }

  void flip_bits() {
    SimulatedHost& host = *random_.pick(cluster_.with(random_.chance(0.8) ? Role::store : Role::estimator));
    if (!may_harm_disk(host)) return;
    tell_(cluster_.name_of(host) + " has bits flipped");
    has_unseen_rot_ |= host.peer().role == Role::store;
    for (std::size_t flips = 1 + random_.below(4); flips > 0; --flips) host.disk().flip_bit();
  }

  void partition() {
    std::vector<SimulatedHost*> here;
    std::vector<SimulatedHost*> there;
    std::string names;
    for (SimulatedHost* host : cluster_.nodes()) {
      const bool is_here = random_.chance(0.45);
      (is_here ? here : there).push_back(host);
      if (is_here) names += " " + cluster_.name_of(*host);
    }
    const bool both_ways = random_.chance(0.6);
    const auto for_each_way = [=, this](auto change) {
      for (const SimulatedHost* from : here) {
        for (const SimulatedHost* to : there) {
          (world_.*change)(*from, *to);
          if (both_ways) (world_.*change)(*to, *from);
        }
      }
    };
    for_each_way(&World::cut);
    keep_for_a_while(nullptr, {(both_ways ? "cut off:" : "cut off outward:") + names,
                               [for_each_way] { for_each_way(&World::mend); }});
  }

  void cut_all_power() {
    for (SimulatedHost* host : cluster_.nodes()) {
      if (is_free(host)) keep_for_a_while(host, inflict(cluster_, *host, Trouble::unpowered));
    }
  }

  // The old life wakes up beside its replacement, and some peers still talk to it.
  void replace_frozen_estimator() {
    SimulatedHost& host = *random_.pick(cluster_.with(Role::estimator));
    if (twin_ || !may_harm_disk(host)) return;
    twin_ = &cluster_.add_machine(*cluster_.site->find_node(host.self()));
    Fault fault = inflict(cluster_, host, Trouble::frozen);
    fault.description += ", and a replacement starts";
    twin_->start();
    keep_for_a_while(&host, std::move(fault));
  }

  // Back only: after a step forward, nothing is voted on until true time has caught up.
  void warp_time() {
    const Duration step = random_.between(100ms, 2 * agreement::voting_window);
    for (SimulatedHost* host : cluster_.with(Role::estimator)) host->step_clock(-step);
    greatest_warp_ = std::max(greatest_warp_, warp_ += step);
    keep_for_a_while(nullptr,
                     {fmt::format("every estimator's clock is {} s slow", to_seconds(step)), [this, step] {
                        warp_ -= step;
                        for (SimulatedHost* host : cluster_.with(Role::estimator)) host->step_clock(step);
                      }});
  }

  void heal() {
    while (!lasting_.empty()) undo(lasting_.begin()->first);
    if (twin_) twin_->kill();
    world_.mend_all();
    world_.network = {.between_zones = cluster_.layout.between_zones};
    for (SimulatedHost* station : cluster_.with(Role::station)) station->lag = 1ms;
    tell_("all is healed");
  }

  void expect_progress() {
    const Slot healed = cluster_.present();
    const auto& estimates = cluster_.audit.estimates;
    const auto resumed = [&] { return !estimates.empty() && estimates.rbegin()->first.slot > healed; };
    if (!world_.run_until(resumed, resumption_max)) cluster_.audit.violation("progress: no estimate in 10 s");
    if (!cluster_.await_ready(storm_recovery_max)) return;

    // Every frame is acknowledged in the end, unless a false cluster time put it too far in the future.
    const bool refusals = greatest_warp_ >= early_frame_max;
    const auto all_acknowledged = [&, until = cluster_.present()] {
      return std::ranges::all_of(cluster_.audit.sent, [&](const auto& sent) {
        return sent.first.second > until ||
               (refusals && sent.first.second <= healed + cluster_.layout.frames_per_second) ||
               cluster_.audit.acknowledged.contains(sent.first);
      });
    };
    for (const Instant end = world_.now() + storm_recovery_max; !all_acknowledged(); world_.run_for(250ms)) {
      if (world_.now() > end) return cluster_.audit.violation("progress: frames are still unacknowledged");
    }
    world_.run_for(1s);
    const Slot calm = cluster_.present();
    world_.run_for(1500ms);
    cluster_.expect_no_skips(0, calm);
    cluster_.expect_archive_whole(calm, stopped_stores_.size() >= 3);
    if (!has_unseen_rot_) expect_three_copies(cluster_);
  }

  Cluster& cluster_;
  World& world_;
  Random& random_;
  const Story& tell_;

  std::vector<std::function<void()>> blows_;
  bool warps_time_ = false;
  std::set<const SimulatedHost*> stopped_stores_;  // At any time.
  bool has_unseen_rot_ = false;                    // No store can know of it until the scrubber has come by.
  Duration warp_{};
  Duration greatest_warp_{};
  int faults_so_far_ = 0;
  std::map<int, std::pair<SimulatedHost*, Fault>> lasting_;
  std::map<const SimulatedHost*, SimulatedDisk::Image> old_images_;
  std::map<Role, std::set<const SimulatedHost*>> harmed_disks_;
  std::set<const SimulatedHost*> false_clocks_;
  SimulatedHost* twin_ = nullptr;
};

}  // namespace

void run_storm(Cluster& cluster, const Story& tell) { Storm(cluster, tell).run(); }

}  // namespace meridian::world
