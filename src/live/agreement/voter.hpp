#pragma once

#include <deque>
#include <map>
#include <set>

#include "agreement/fence.hpp"
#include "agreement/past_votes.hpp"
#include "agreement/relays.hpp"
#include "agreement/tally.hpp"

namespace meridian::agreement {

// Single-decree Paxos for every (slot, version) inside the fence: acceptor, proposer and learner.
class Voter {
 public:
  // Called once, when both the decision and its value are known here.
  using OnDecided = std::function<void(Key, const Value&)>;
  // Voting has closed on a vote of ours whose outcome is unknown. A gateway may have counted it.
  using OnVoteExpired = std::function<void(Key)>;

  Voter(node::Host& host, const Seats& seats, const Peers& peers, const Fence& fence, const Relays& relays,
        const Stopwatch& watch, OnDecided on_decided, OnVoteExpired on_vote_expired);

  // Gathers promises ahead of time, so that a later offer needs only one crossing.
  void prepare(Key key);
  // The same, where others have had their chance. It voids their round, unless one has just begun.
  void take_over(Key key);
  // Proposes `value` unless something else is decided first: at once if it is our turn, and otherwise after
  // giving the proposals of the `rank` replicas ahead of us the time to come. Keeps trying until the slot
  // expires.
  void offer(Key key, const Value& value, int rank);

  // Decided, or some replica's proposal has been accepted here and will be seen through.
  [[nodiscard]] bool is_proposed(Key key) const;

  // How long a value of ours waits for the proposal of each replica ahead.
  [[nodiscard]] Duration patience() const;

  void on_message(Seat from, ByteView message);
  void on_fetch(node::Peer gateway, const Fetch& fetch);
  void learn(const Outcome& outcome);
  void on_wake();

  void add_gateway(node::Peer gateway) {
    gateways_.insert(gateway);
    without_corrections_.erase(gateway);
  }
  void remove_gateway(node::Peer gateway) {
    gateways_.erase(gateway);
    without_corrections_.erase(gateway);
  }
  void pass_on_corrections(node::Peer gateway, bool wanted);
  // On the control connections.
  void tell_replicas(ByteView message);
  void tell_gateways(ByteView message);
  // Every decision whose value can still be fetched.
  [[nodiscard]] std::vector<Outcome> recent_outcomes() const;
  // And every other that is still known.
  [[nodiscard]] Bygones bygones() const;
  // A gateway may have counted these, and released the estimate.
  [[nodiscard]] std::vector<Key> undecided_votes() const;
  [[nodiscard]] bool never_votes_for(Key key) const {
    return fence_.has_closed(key.slot) && !past_votes_.may_include(key);
  }
  [[nodiscard]] LastVotes last_votes(Slot slots) const;  // Only once it will vote no more.

 private:
  // Our latest round for an instance.
  struct Attempt {
    Round round = no_round;
    std::bitset<replica_count> promises;
    Round best_round = no_round;  // The highest that any of those had accepted,
    Value best;                   // and its value.
    bool proposed = false;
    Duration sent_at{};                 // Its Prepare or Propose.
    std::bitset<replica_count> unsent;  // Acceptors whose links have had no room for the Propose.
  };

  struct Instance {
    Round promised = no_round;
    Round accepted_round = no_round;
    Value accepted;

    Value candidate;  // Our own.
    Attempt attempt;
    int attempts = 0;
    Round highest_refusal = no_round;
    Duration due_at{};         // When to start a round, if it is in `unfinished_`.
    Duration rival_seen_at{};  // Another proposer was last at work.

    Tally tally;
    bool reported = false;
  };

  Instance* open(Key key);
  void on_prepare(Seat from, const Prepare& prepare);
  void on_promise(Seat from, const Promise& promise);
  void on_propose(Seat from, const Propose& propose);
  bool pass_to_leader(Key key, const Instance& instance);
  void on_offered(const Offered& offered);
  bool turn_away(Seat from, Key key, Round round, const Instance& instance);

  void accept(Key key, Instance& instance, Round round, const Value& value);
  void begin_round(Key key, Instance& instance);
  void propose_if_ready(Key key, Instance& instance);
  void schedule(Key key, Instance& instance, Duration delay);
  void conclude(Key key, Instance& instance);
  void send_proposal(Key key, Instance& instance);
  void hold(Key key, Instance& instance, const Value& value, Seat proposer);
  void relay_decided(Key key, const Value& value);
  void forget_old();

  // While all five are well, a gateway hears of a correction only once it is decided, and from one replica.
  [[nodiscard]] bool gateways_count_votes(Key key) const {
    return key.version == 1 || !peers_.all_hear_all();
  }
  [[nodiscard]] bool takes_value(node::Peer gateway, Key key) const;
  [[nodiscard]] Duration next_round_at(const Instance& instance) const;
  [[nodiscard]] bool another_leads(Key key, const Instance& instance) const;
  [[nodiscard]] static bool holds_round(const Instance& instance);

  node::Host& host_;
  const Seats& seats_;
  const Peers& peers_;
  const Fence& fence_;
  const Relays& relays_;
  const Stopwatch& watch_;
  OnDecided on_decided_;
  OnVoteExpired on_vote_expired_;
  std::set<node::Peer> gateways_, without_corrections_;

  std::map<Key, Instance> instances_;              // Bounded by the fence and version_max.
  std::set<Key> unfinished_;                       // Undecided, and we have a value to propose.
  std::deque<std::pair<Duration, Key>> retained_;  // Decided values, oldest first.
  PastVotes past_votes_;

  Duration majority_missed_at_{};
  std::size_t value_bytes_ = 0;  // Of the latest.
  node::Metric& proposals_;
  node::Metric& takeovers_;
};

}  // namespace meridian::agreement
