#pragma once

#include <bitset>
#include <map>

#include "agreement/ledger_file.hpp"
#include "agreement/peers.hpp"

namespace meridian::agreement {

// Votes live in memory, so a replica must never vote on a slot that an earlier life of it could have voted
// on. The fence gives each life a range of slots, [floor, horizon), that overlaps no other life's:
//
// 1. A horizon counts once it is synced on three disks. A start reads three of the other four replicas,
//    one of which has it, and sets its floor there.
// 2. That same exchange registers the new life's boot id. From then on those three show it to any older
//    life, which so can't raise its horizon again; and no answer from a superseded life is counted.
// 3. The floor never falls, so votes that were forgotten are never cast again.
//
// models/agreement.pml checks the three together. They rest on what the three witnesses remember, and the
// disks serve only when most replicas start together. So while disks stall, three witnesses' memories will
// do, beside the disks of two replicas or of three stores. Such a start reads four replicas' disks, and the
// stores too. models/power_cut.pml checks that two are enough.
class Fence {
 public:
  Fence(node::Host& host, const Seats& seats, const Peers& peers, const Stopwatch& watch, SlotRate rate);

  void start();
  // Each shard's five, so that any three that are read include one of any three that were written.
  void set_stores(std::vector<std::vector<NodeId>> shards);
  void on_link_up(Seat seat);
  void on_claim(Seat from, const Claim& claim);
  void on_witnessed(Seat from, const Witnessed& answer);
  void on_hurried_claim(Seat from, const Claim& claim);
  void on_noted(Seat from, const Witnessed& answer);
  void on_store_witnessed(node::Peer store, const StoreWitnessed& answer);
  // The operator's word. It holds until this start has settled.
  void declare_dead(std::bitset<replica_count> dead);
  void on_wake();

  [[nodiscard]] bool settled() const { return settled_; }
  // It has heard all that it will of earlier lives, and lacks only a time that can be believed.
  [[nodiscard]] bool awaits_the_time() const { return !settled_ && roll_call_; }
  // It is settled, or lacks only a station to bear out its time. History can be accounted for without one.
  [[nodiscard]] bool knows_its_past() const { return settled_ || began_together_; }
  [[nodiscard]] bool began_together() const { return began_together_; }
  [[nodiscard]] Slot floor() const { return floor_; }
  [[nodiscard]] Slot stored_horizon() const { return stored_horizon_; }  // Of its previous life.
  [[nodiscard]] Slot horizon() const { return horizon_; }
  [[nodiscard]] bool covers(Slot slot) const { return slot >= floor_ && slot < horizon_; }
  // The slot was this life's alone, and voting on it is over.
  [[nodiscard]] bool has_closed(Slot slot) const {
    return settled_ && slot >= first_floor_ && slot < std::min(floor_, horizon_);
  }
  // From here to the horizon, every slot is this life's alone.
  [[nodiscard]] Slot own_from() const { return settled_ ? first_floor_ : horizon_; }
  [[nodiscard]] bool takes_new_values(Slot slot) const {
    return slot >= std::max(first_proposable_, allowed_from_);
  }
  void allow_new_values_from(Slot slot) { allowed_from_ = slot; }
  // Once it knows its past: no earlier life has voted from here on. It may move until it has settled.
  [[nodiscard]] Slot first_floor() const { return first_floor_; }
  [[nodiscard]] Life claim() const { return claim_; }
  [[nodiscard]] const BySeat<LivesHeard>& lives_heard() const { return lives_heard_; }  // By this process.
  [[nodiscard]] bool are_most_stores(const std::function<bool(node::Peer)>& counts) const;  // Of each shard.
  [[nodiscard]] int answers() const;  // From the others, to this life.

 private:
  using Answers = BySeat<std::optional<Witnessed>>;

  void begin_life();
  void send_claims();
  void save_and_answer();
  bool take_in(const Witnessed& answer);  // False unless it answers this life.
  [[nodiscard]] bool counts(Seat seat, const Answers& answers) const;
  [[nodiscard]] Slot horizon_by(const Answers& answers, int witnesses = majority) const;
  bool disks_have_stalled();
  void ask_stores(Slot horizon);
  bool cover_what_disks_may_lack();  // False if it can't yet.
  void try_to_settle();
  void raise_horizon();

  node::Host& host_;
  const Seats& seats_;
  const Peers& peers_;
  const Stopwatch& watch_;
  SlotRate rate_;
  node::Worker& disk_worker_;
  LedgerFile file_;  // Used only on the disk worker.

  // As a witness.
  bool loaded_ = false;
  bool saving_ = false;
  Ledger ledger_;
  Ledger durable_;
  BySeat<std::optional<Life>> unanswered_;
  BySeat<LivesHeard> lives_heard_;

  // As a claimant.
  Life claim_;
  Answers answers_;
  Answers notes_;
  std::vector<std::vector<NodeId>> shards_;
  std::vector<NodeId> stores_;            // Of them all.
  std::map<node::Peer, Slot> on_stores_;  // Our horizon that each has synced.
  Ledger stores_ledger_;                  // All that they have shown.
  Slot synced_horizon_ = 0;               // On the replicas' disks.
  Duration began_at_{};
  Duration synced_at_{};
  std::bitset<replica_count> declared_dead_;
  std::optional<Duration> three_answered_at_;
  // When a start of most replicas had its answers, by Host::steady_time, and what they showed.
  std::optional<std::pair<Duration, Ledger>> roll_call_;
  Duration next_claim_at_{};
  bool settled_ = false;
  Slot floor_ = 0;
  Slot horizon_ = 0;
  Slot first_proposable_ = 0;
  Slot allowed_from_ = 0;
  Slot stored_horizon_ = 0;      // Its own, as the disk had it at the start.
  bool began_together_ = false;  // Once the time of the roll call is believed.
  Slot first_floor_ = 0;
};

}  // namespace meridian::agreement
