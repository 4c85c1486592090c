#pragma once

#include "agreement/given_up.hpp"
#include "agreement/voter.hpp"

namespace meridian::agreement {

// A replica's whole part in agreement: its fence, its votes, its heartbeats, and the line. The estimator node
// feeds it events and offers it values.
class Member {
 public:
  struct Events {
    Voter::OnDecided on_decided;
    std::function<void(Key)> on_saved_elsewhere;
    Voter::OnVoteExpired on_vote_expired = [](Key) {};
  };

  Member(node::Host& host, const site::Site& site, Events events);

  // Call it first in every event.
  void advance(Instant now);
  void start() { fence_.start(); }
  void on_site(const site::Site& site);
  void on_link_up(node::Peer peer);
  void on_link_down(node::Peer peer);
  void on_message(node::Peer from, ByteView message);
  void on_wake();

  void set_concentrators_heard(int count, bool lacks_stations = false) {
    health_.concentrators = static_cast<std::uint16_t>(count);
    health_.lacks_stations = lacks_stations;
    update_health();
  }
  void set_may_lack_reports(bool may_lack) {
    if (std::exchange(health_.may_lack_reports, may_lack) != may_lack) update_health();
  }
  void set_load(bool strained, wire::Shed wish);
  // Our first version of this slot was decided.
  void note_win(Slot slot);
  void announce_saved(Key key) { saved_.push_back(key); }

  [[nodiscard]] Instant now() const { return watch_.clock(); }
  [[nodiscard]] Slot slot_at(Duration from_now) const { return rate_.at_or_before(now() + from_now); }
  void wake_by(Instant time) const { host_.wake_by(time); }

  [[nodiscard]] Voter& voter() { return voter_; }
  [[nodiscard]] const Voter& voter() const { return voter_; }
  [[nodiscard]] const Peers& peers() const { return peers_; }
  [[nodiscard]] const Line& line() const { return line_; }
  [[nodiscard]] const GivenUp& given_up() const { return given_up_; }
  [[nodiscard]] wire::Pressure pressure() const;
  [[nodiscard]] const Fence& fence() const { return fence_; }
  [[nodiscard]] const Seats& seats() const { return seats_; }
  [[nodiscard]] const Stopwatch& watch() const { return watch_; }
  // After a restore, any station or concentrator may be one that was removed. So nothing is proposed.
  [[nodiscard]] bool is_suspended() const { return is_suspended_; }
  [[nodiscard]] const Health& health() const { return health_; }

 private:
  void on_heartbeat(Seat from, const Heartbeat& heartbeat);
  void on_declaration(node::Peer from, const DeclareDead& declaration);
  void update_health();
  void tell_gateways(Heartbeat beat);
  [[nodiscard]] Heartbeat heartbeat() const;

  node::Host& host_;
  SlotRate rate_;
  Events events_;
  Seats seats_;
  Stopwatch watch_;
  Peers peers_;
  Line line_;
  GivenUp given_up_;
  Relays relays_;
  Fence fence_;
  Voter voter_;

  Health health_;
  bool is_suspended_ = false;
  Duration next_heartbeat_at_{};
  std::vector<Outcome> decided_;  // For the next heartbeat.
  std::vector<Key> saved_;
  Heartbeat untold_;  // The last, with what the gateways have yet to hear.
};

}  // namespace meridian::agreement
