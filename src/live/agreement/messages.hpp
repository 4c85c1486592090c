#pragma once

// What estimators say to each other and to gateways.

#include <array>
#include <compare>

#include "base/codec.hpp"
#include "base/identity.hpp"
#include "base/time_limits.hpp"
#include "wire/pressure.hpp"

namespace meridian::agreement {

constexpr int replica_count = 5;
constexpr int majority = 3;

using Seat = int;  // A replica's position among the five, by increasing NodeId.
template <class T>
using BySeat = std::array<T, replica_count>;

// Round r of a slot belongs to the replica that sits r places after the slot's own.
using Round = std::int32_t;
constexpr Round no_round = -1;
constexpr Round round_max = 1 << 20;

constexpr std::uint32_t version_max = 32;

// One instance of single-decree Paxos.
struct Key {
  Slot slot = 0;
  std::uint32_t version = 1;
  MERIDIAN_FIELDS(slot, version)

  auto operator<=>(const Key&) const = default;
};

constexpr Seat seat_of(Slot slot, Round round = 0) {
  return static_cast<Seat>((slot + round) % replica_count);
}

inline void check_key(Key key, Round round = 0) {
  check_plausible(key.slot);
  if (key.version < 1 || key.version > version_max || round < 0 || round > round_max) {
    throw Malformed("version {} or round {} is out of range", key.version, round);
  }
}

struct Value {
  Digest digest{};
  SharedBytes record;  // Null where only the digest is known.
};

struct Prepare {
  static constexpr std::uint8_t kind = 0x60;
  Key key;
  Round round = 0;
  MERIDIAN_FIELDS(key, round)
};

struct Promise {
  static constexpr std::uint8_t kind = 0x61;
  Key key;
  Round round = 0;
  Round accepted_round = no_round;
  Digest digest{};
  ByteView record;
  MERIDIAN_FIELDS(key, round, accepted_round, digest, record)
};

// To acceptors. The proposer has accepted it already, so it is also the proposer's vote.
struct Propose {
  static constexpr std::uint8_t kind = 0x62;
  Key key;
  Round round = 0;
  Digest digest{};
  ByteView record;
  MERIDIAN_FIELDS(key, round, digest, record)
};

// To the other replicas and to gateways.
struct Vote {
  static constexpr std::uint8_t kind = 0x63;
  Key key;
  Round round = 0;
  Digest digest{};
  MERIDIAN_FIELDS(key, round, digest)
};

struct Refuse {
  static constexpr std::uint8_t kind = 0x64;
  Key key;
  Round promised = 0;
  MERIDIAN_FIELDS(key, promised)
};

// The answer to a Prepare or Propose that came after the decision.
struct Outcome {
  static constexpr std::uint8_t kind = 0x65;
  Key key;
  Digest digest{};
  MERIDIAN_FIELDS(key, digest)
};

// From a gateway that knows a decision and lacks its value. Ignored by a replica that lacks it too.
struct Fetch {
  static constexpr std::uint8_t kind = 0x66;
  Key key;
  Digest digest{};
  MERIDIAN_FIELDS(key, digest)
};

struct FetchSeveral {
  static constexpr std::uint8_t kind = 0x79;
  std::vector<Fetch> fetches;
  MERIDIAN_FIELDS(fetches)
};

// From a gateway, which until then gets them. It still hears which have been decided, and may fetch those.
struct WantCorrections {
  static constexpr std::uint8_t kind = 0x7A;
  bool wanted = true;
  MERIDIAN_FIELDS(wanted)
};

// The answer. A replica also sends it unasked, to the gateways whose relay it is.
struct Fetched {
  static constexpr std::uint8_t kind = 0x67;
  Key key;
  Digest digest{};
  ByteView record;
  MERIDIAN_FIELDS(key, digest, record)
};

// To a gateway: a correction, with the word that it is decided.
struct Decided : Fetched {
  static constexpr std::uint8_t kind = 0x77;
};

// To the replica whose round has outbid the sender's: a value that it may propose.
struct Offered : Fetched {
  static constexpr std::uint8_t kind = 0x78;
};

// To a gateway, from a replica that has started together with most others. The answer is a Fetched for each
// of the last decisions before this slot that the gateway hasn't heard to be saved.
struct AskReleased {
  static constexpr std::uint8_t kind = 0x7E;
  Slot before = 0;
  MERIDIAN_FIELDS(before)
};

// From a replica that never learnt what became of these votes of its own.
struct AskVotes {
  static constexpr std::uint8_t kind = 0x6E;
  std::vector<Key> keys;
  MERIDIAN_FIELDS(keys)
};

struct DeniedVotes {
  static constexpr std::uint8_t kind = 0x6F;
  std::vector<Key> denied;      // No life of this replica has voted for them, or ever will.
  std::vector<Key> not_denied;  // It voted, or can't know.
  MERIDIAN_FIELDS(denied, not_denied)
};

// What a replica knows of itself for a fact. Whether it is quick enough is for the others to say.
struct Health {
  Slot floor = 0;                   // It votes on slots from here
  Slot horizon = 0;                 // up to but not including here.
  bool voting = false;              // The present lies in that range, and it hears a majority.
  std::uint16_t concentrators = 0;  // How many it hears, or 0 until their links are back after a cut.
  // Not 0 if its slots are thin while another hears more of them.
  std::int64_t lacks_stations = 0;
  std::int64_t strained = 0;         // Not 0 if its first versions have no time to spare.
  std::int64_t eighths_to_shed = 0;  // Its wish.
  bool may_lack_reports = false;     // Of SCADA's, for a slot that is open or about to be.
  MERIDIAN_FIELDS(floor, horizon, voting, strained, eighths_to_shed, concentrators, lacks_stations,
                  may_lack_reports)

  [[nodiscard]] wire::Shed wish() const {
    return {static_cast<std::uint8_t>(std::clamp<std::int64_t>(eighths_to_shed, 0, wire::Shed::most))};
  }
};

// From a replica that has had to take slots over: this one goes to the end of their lines. It names slots, so
// that all five change the line at the same one.
struct Demotion {
  static constexpr std::uint8_t kind = 0x6D;
  Seat seat = 0;
  Slot from = 0;
  Slot until = 0;
  MERIDIAN_FIELDS(seat, from, until)
};

// To a gateway whose link has come up: these were decided, and the sender no longer holds
// their values. So the gateway can tell its subscribers exactly what it has missed.
struct Bygones {
  static constexpr std::uint8_t kind = 0x70;
  std::vector<Key> decided;
  MERIDIAN_FIELDS(decided)
};

// To the other replicas and to gateways.
struct Heartbeat {
  static constexpr std::uint8_t kind = 0x68;
  Instant clock;
  Duration stamp{};              // The sender's steady time.
  std::vector<Duration> echoes;  // By seat: that replica's last stamp, plus how long it was held.
  Health health;
  std::vector<Outcome> decided;  // Since the last heartbeat. The sender holds their values.
  std::vector<Key> saved;        // Since the last heartbeat, it has had these acknowledged by the stores.
  MERIDIAN_FIELDS(clock, stamp, echoes, health, decided, saved)
};

// The latest start of a replica, and the highest horizon that any of its starts has claimed.
struct Life {
  std::uint64_t boot = 0;
  Slot horizon = 0;
  MERIDIAN_FIELDS(boot, horizon)

  bool operator==(const Life&) const = default;
};

// One seat's claims, as one witness has had them from the seat itself.
struct LivesHeard {
  Life latest{};
  Life before{};  // With the horizon of the last one that had any.
  MERIDIAN_FIELDS(latest, before)

  // Returns whether that was news.
  bool note(Life life) {
    if (life.boot == latest.boot && life.horizon <= latest.horizon) return false;
    if (life.boot != latest.boot)
      before = {latest.boot, latest.horizon > 0 ? latest.horizon : before.horizon};
    latest = life;
    return true;
  }
};

struct Ledger {
  BySeat<Life> lives;
  MERIDIAN_FIELDS(lives[0], lives[1], lives[2], lives[3], lives[4])

  bool operator==(const Ledger&) const = default;
};

// Registers a start (horizon 0), or asks for leave to vote below a horizon.
struct Claim {
  static constexpr std::uint8_t kind = 0x69;
  Life life;
  MERIDIAN_FIELDS(life)
};

// The claim is on the sender's disk.
struct Witnessed {
  static constexpr std::uint8_t kind = 0x6A;
  Life claim;
  std::uint64_t boot = 0;  // The witness's own.
  bool settled = false;    // The witness has finished its own start, so its ledger has no gaps.
  Ledger ledger;
  MERIDIAN_FIELDS(claim, boot, settled, ledger)
};

// For when the replicas' disks have stalled. As a Claim, but also answered at once:
struct HurriedClaim : Claim {
  static constexpr std::uint8_t kind = 0x71;
};

// the claim is in the sender's memory.
struct Noted : Witnessed {
  static constexpr std::uint8_t kind = 0x72;
};

// To a store, which then syncs the horizon in the replicas' stead. A start asks with 0, to read what it has.
struct StoreClaim {
  static constexpr std::uint8_t kind = 0x73;
  Seat seat = 0;
  Slot horizon = 0;
  MERIDIAN_FIELDS(seat, horizon)
};

// The claimed horizon is on the store's disk, and the ledger has all that it knows of the cell's.
struct StoreWitnessed {
  static constexpr std::uint8_t kind = 0x74;
  Slot horizon = 0;
  Ledger ledger;
  MERIDIAN_FIELDS(horizon, ledger)
};

// To the other replicas: what the sender is making this version from. A record doesn't show
// that, and a concentrator may have given each replica other frames.
struct Basis {
  static constexpr std::uint8_t kind = 0x75;
  Key key;
  std::vector<std::int32_t>
      lacked;       // Stations with no usable frame, by the cell's model, in increasing order.
  Digest digest{};  // Of all that the others' frames say.
  MERIDIAN_FIELDS(key, lacked, digest)

  bool operator==(const Basis&) const = default;
};

// From an operator: these two replicas are dead, so don't wait for them to answer a start.
struct DeclareDead {
  static constexpr std::uint8_t kind = 0x6B;
  std::vector<NodeId> replicas;
  MERIDIAN_FIELDS(replicas)
};

struct DeclarationHeard {
  static constexpr std::uint8_t kind = 0x6C;
  bool was_waiting = false;
  MERIDIAN_FIELDS(was_waiting)
};

}  // namespace meridian::agreement
