#pragma once

#include <random>

#include "station/path.hpp"
#include "station/roll_call.hpp"
#include "station/sender.hpp"

namespace meridian::station {

using PathSet = std::uint16_t;  // One bit for each place in Paths::all().

// Decides which of a station's concentrators to dial, and which get its live frames.
class Paths {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual void on_greeted(const Path& path) = 0;  // The hello has just been sent.
    virtual void on_connection_lost(const Path& path) = 0;
    virtual void on_path_removed(const Path& path) = 0;
    // The only live path may have passed nothing on for a while.
    virtual void on_lone_path_cut_off() = 0;
  };

  Paths(Links& links, Owner& owner, const SenderOptions& options)
      : links_(links),
        owner_(owner),
        datagrams_(options.datagrams),
        random_(options.seed * 2'654'435'761 + 1) {}

  void set_route(Route route);
  void renew_connections(Duration spread);
  void on_tick(Instant now);
  void on_dial_queued(NodeId concentrator);
  void on_connected(NodeId concentrator);
  void on_disconnected(NodeId concentrator);
  void on_receipt(Instant now, Path& path, wire::ConcentratorState state);
  void on_echo(Instant now, Path& path);
  void on_standby(Instant now, Path& path, wire::ConcentratorState state);
  // Before each live frame, as ticks are too far apart for it.
  void call_the_roll_if_due(Instant now) {
    if (roll_call_.is_due(fine_clock(now))) call_the_roll(now);
  }

  void prefetch(Depth depth) const;
  Path* find(NodeId concentrator);
  std::vector<Path>& all() { return paths_; }
  [[nodiscard]] std::vector<NodeId> live_paths() const;
  [[nodiscard]] PathSet bit_of(const Path& path) const {
    return static_cast<PathSet>(1U << (&path - paths_.data()));
  }
  [[nodiscard]] PathSet good() const { return good_paths_; }
  [[nodiscard]] int required() const { return required_; }
  [[nodiscard]] bool has_several() const { return order_.size() > 1; }
  [[nodiscard]] StationId station() const { return station_; }
  // For frames that the only live path has failed to save. The next good one stays connected for a while.
  void want_a_spare();
  [[nodiscard]] Duration clock() const { return clock_; }  // Never steps.
  // The same, but it also moves between ticks.
  [[nodiscard]] Duration fine_clock(Instant now) const {
    return clock_ + std::clamp<Duration>(now - last_tick_.value_or(now), 0ms, 2 * Sender::tick_interval);
  }

 private:
  void enter(Path& path, Path::Phase phase) const;
  void greet(Path& path);
  void ask_to_stand_by(Path& path);
  void call_the_roll(Instant now);
  [[nodiscard]] Path* best_of(PathSet candidates, PathSet beside, bool is_spare = false);
  void forget_connection(Path& path);
  void hang_up(Path& path);
  void back_off(Path& path);
  void probe(Path& path);
  void watch(Path& path);
  void shun_slow_path();
  void note_failure(Path& path);
  void shun(Path& path);
  [[nodiscard]] bool is_shunned(const Path& path) const { return clock_ < path.record.shunned_until; }
  void renew_one_path();
  void choose_live_paths();
  void dial_wanted_paths();
  void dial_if_due(Path& path);
  void tend_spares(PathSet unused);

  Links& links_;
  Owner& owner_;
  bool datagrams_;
  std::minstd_rand random_;
  double patience_factor_ = 1 + static_cast<double>(random_() % 1000) / 500;

  std::vector<Path> paths_;
  std::vector<std::size_t> order_;  // Places in paths_, best first.
  int required_ = 1;
  StationId station_ = 0;
  Duration spare_wanted_until_{};
  std::optional<Duration> spare_delay_;  // If it keeps one ready: how long after its paths have become good.
  Duration well_for_{};  // In all, since its live paths last changed. An outage leaves a debt.
  Duration spares_tended_at_{};
  bool has_been_well_ = false;
  RollCall roll_call_;
  PathSet good_paths_ = 0;
  PathSet live_paths_ = 0;
  Duration clock_{};
  Duration thrived_at_{};
  std::optional<Duration> renew_at_;
  Duration shared_trouble_at_{};
  std::optional<Instant> last_tick_;
};

}  // namespace meridian::station
