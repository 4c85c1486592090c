#pragma once

#include <map>
#include <optional>

#include "base/identity.hpp"
#include "node/stations_time.hpp"

namespace meridian::node {

// The cluster's time: this machine's clock, unless three of the five estimators' clocks are provably all
// ahead of it or all behind it; then it goes as far as three do. Other clocks are remembered against the
// steady clock, so a step of this machine's own is seen through at once.
//
// Most estimators' clocks can step or slew together, and what is decided or skipped in a false future can't
// be taken back. So while the stations bear the cluster's time out, an estimator doesn't believe a machine
// clock that is far from it, and counts on by its steady clock. It believes it again once the stations are as
// far off on that side, as after a start with wrong clocks, or a suspension that the steady clock missed.
//
// An estimator that has just started has nothing to count on from, so its time is *tentative* until the
// stations or the other clocks bear it out. Meanwhile it inherits the time from any node that still knows it.
// Gateways, and estimators that know the time, don't heed a tentative clock. Concentrators must, so that the
// stations can be compared with it. Stations that are silent or late say nothing of a small error, so the
// time also stays tentative while most nodes' machines are behind it.
//
// A time that merely went unopposed has no vote against a proven one, and still inherits that.
class ClusterClock {
 public:
  // What speaks for a node's time. Only a proven one is inherited.
  enum class Standing : std::uint8_t { opposed, tentative, unopposed, proven };

  explicit ClusterClock(Role role = Role::concentrator) : role_(role) {}

  // An estimator read `its_clock` between two readings of our steady clock.
  void observe(NodeId estimator, Duration asked, Instant its_clock, Duration answered,
               Standing standing = Standing::unopposed, Instant machine_clock = {});
  // For an estimator that may inherit: the same for any node whose time is proven.
  void inherit(Duration asked, Instant its_clock, Duration answered, Instant machine_clock);
  // And for any node's machine clock.
  void note_machine(NodeId node, Duration asked, Instant its_clock, Duration answered);
  // For an estimator, a few times a second: the same for its own machine's clock.
  void observe_own(NodeId self, Duration before, Instant machine_clock, Duration after);
  void note(StationsTime stations);

  [[nodiscard]] Instant now(Instant machine_clock, Duration steady) const;
  // Estimators' clocks make the cluster's time, so each tells its own.
  [[nodiscard]] Instant to_tell(Instant machine_clock, Duration steady) const {
    return role_ == Role::estimator ? own(machine_clock, steady) : now(machine_clock, steady);
  }
  [[nodiscard]] Standing standing() const;
  [[nodiscard]] bool is_proven() const { return standing() == Standing::proven; }
  [[nodiscard]] bool is_tentative() const { return standing() <= Standing::tentative; }
  [[nodiscard]] bool has_witness() const { return has_witness_; }
  [[nodiscard]] bool may_inherit() const {
    return role_ == Role::estimator && (is_tentative() || !was_timely_);
  }
  // As in Host. A gateway's is if it has only its own clock, while the estimators are still trying theirs, or
  // have the same and find the stations against it.
  [[nodiscard]] bool is_in_doubt(Duration steady) const;

 private:
  // Where (its clock - our steady clock) must lie.
  struct Range {
    Duration low{}, high{};
    Duration as_of{};
    Standing standing{};

    [[nodiscard]] Range aged(Duration steady) const;
  };

  // What an estimator has made of other nodes' time since its start.
  enum class Legacy : std::uint8_t { awaited, taken, same_as_machine, given_up };

  // The machine's clock, if that can be believed.
  [[nodiscard]] Instant own(Instant machine_clock, Duration steady) const;
  [[nodiscard]] bool heeds_tentative_clocks() const;
  [[nodiscard]] bool is_against_the_proven(const Range& range) const;
  void narrow(NodeId estimator, const Range& fresh);
  void forget_the_silent();
  [[nodiscard]] bool most_machines_are_behind(Duration steady) const;

  Role role_;
  bool borne_out_ = false;
  bool has_witness_ = false;  // Some station has been near its time, or near the one that it inherited.
  bool was_timely_ = false;   // Most stations' frames have come in time since its start.
  Legacy legacy_ = Legacy::awaited;
  std::optional<Duration> first_unheeded_at_;
  std::map<NodeId, Duration> doubted_at_;  // By those whose clocks aren't heeded.
  std::map<NodeId, Range> ranges_;
  std::map<NodeId, Range> machines_;  // While an estimator's time is tentative.
  bool outvoted_ = false;             // Most of those are against it.
  // The cluster's time at which the steady clock read zero. While it counts on, that creeps no faster than a
  // crystal drifts, or a slew would carry it along.
  Instant zero_;
  Duration zero_as_of_{};
  StationsTime stations_;
  bool counts_on_ = false;  // It believes only a machine clock that lies between `zero_` and the stations.
  bool is_machine_early_ = false;       // It is a little ahead of `zero_`, and the stations came late by it.
  std::optional<Instant> former_zero_;  // Before the time last went back on the stations' word.
  bool returning_ = false;              // They now speak for that one.
};

}  // namespace meridian::node
