#pragma once

#include "base/codec.hpp"
#include "node/reports_seal.hpp"

namespace meridian::changes {

constexpr bool is_change_message(std::uint8_t kind) { return kind >> 4 == 0x1 || kind >> 4 == 0xA; }

constexpr std::size_t piece_bytes_max = 64 << 10;  // Small, since estimates share the link.

// In a concentrator's status: the serial numbers of the certificates that its stations' links were made with.
constexpr const char* station_serials_key = "station_serials";

// First on every link between nodes. Equal digests save listing.
struct Summary {
  static constexpr std::uint8_t kind = 0x10;
  Digest of_all_ids{};
  MERIDIAN_FIELDS(of_all_ids)
};

struct ListRequest {
  static constexpr std::uint8_t kind = 0x11;
  MERIDIAN_FIELDS()
};

// An answer to ListRequest, or news.
struct Holdings {
  static constexpr std::uint8_t kind = 0x12;
  bool complete = false;
  // With `complete`: the sender knows of every saved change. Without it: the list is whole, but the sender is
  // blank (see exchange.hpp).
  bool current = false;
  std::vector<Digest> saved;    // On the sender's disk.
  std::vector<Digest> unsaved;  // So far only in its memory.
  MERIDIAN_FIELDS(complete, current, saved, unsaved)
};

struct PieceRequest {
  static constexpr std::uint8_t kind = 0x13;
  Digest id{};
  std::uint32_t offset = 0;
  MERIDIAN_FIELDS(id, offset)
};

struct Piece {
  static constexpr std::uint8_t kind = 0x14;
  Digest id{};
  std::uint32_t offset = 0;
  bool last = false;
  ByteView bytes;
  MERIDIAN_FIELDS(id, offset, last, bytes)
};

// From the change's signer to a store, estimator or gateway, which answers with an Outcome. A
// concentrator that is out of touch takes revocations this way, once they are saved.
struct Submit {
  static constexpr std::uint8_t kind = 0x15;
  ByteView record;
  MERIDIAN_FIELDS(record)
};

// A Submit from the change's author, with what the change rests on.
struct SubmitInFull {
  static constexpr std::uint8_t kind = 0x1D;
  ByteView record;
  // From a gateway that signs for a user: that of the credential shown, as site::is_in_force takes it.
  std::string serial;
  std::vector<Digest> basis;  // As site::basis_of gave it to the author.
  MERIDIAN_FIELDS(record, serial, basis)
};

enum class Result : std::uint8_t {
  saved,        // Three stores and three estimators have it on disk.
  refused,      // No node would take it.
  unavailable,  // This node didn't take it, but another may.
  unconfirmed,  // It is in force and spreading, but too few disks have it yet.
  overtaken,    // Refused, as a rival came first. Only in answer to SubmitInFull, like the next.
  in_doubt,     // A stranded change must be overruled first. The reason is for site::overruling.
};

struct Outcome {
  static constexpr std::uint8_t kind = 0x16;
  Digest id{};
  Result result = Result::unavailable;
  std::string reason;
  MERIDIAN_FIELDS(id, result, reason)
};

// From an administrator. The only answer is that the link closes.
struct RestartRequest {
  static constexpr std::uint8_t kind = 0x17;
  MERIDIAN_FIELDS()
};

// From an administrator, to a node that has been removed or replaced: the others close their links to it
// before it can fetch the change that says so.
struct RetireRequest {
  static constexpr std::uint8_t kind = 0x1A;
  MERIDIAN_FIELDS()
};

// Between stores. Only one that is sure to have forgotten no change
// answers. It has by then told of all that it holds, on the same link.
struct LeaveRequest {
  static constexpr std::uint8_t kind = 0x1B;
  Duration asked_at{};   // The store's steady time.
  Duration retention{};  // Its setting. A store that keeps frames for longer doesn't answer.
  MERIDIAN_FIELDS(asked_at, retention)
};

struct LeaveGrant {
  static constexpr std::uint8_t kind = 0x1C;
  Duration asked_at{};  // As in the request.
  MERIDIAN_FIELDS(asked_at)
};

// From a store that gets too few grants.
struct LeaveShareRequest {
  static constexpr std::uint8_t kind = 0xA6;
  Duration asked_at{};  // The store's steady time.
  MERIDIAN_FIELDS(asked_at)
};

// Only from a store that has a leave of its own.
struct LeaveShare {
  static constexpr std::uint8_t kind = 0xA7;
  Duration asked_at{};  // As in the request.
  Duration left{};      // Of the sender's leave.
  Digest terms{};       // Of the holds and retention times with which it took that.
  MERIDIAN_FIELDS(asked_at, left, terms)
};

// Between stores and estimators: see recall.hpp. The sender has by then
// told of all that it holds, on the same link.
struct RecallNotice {
  static constexpr std::uint8_t kind = 0xA0;
  bool is_sure = false;
  bool began_blank = false;
  MERIDIAN_FIELDS(is_sure, began_blank)
};

// An estimator sends it to the stores, and one that agrees sends it back:
// see confirmation.hpp.
struct ModelCheck {
  static constexpr std::uint8_t kind = 0xA1;
  Slot slot = 0;
  Digest lineage{};             // Of the model at that slot.
  node::ReportsSeal reports{};  // The store fills it in.
  MERIDIAN_FIELDS(slot, lineage, reports)
};

// Between stores, and between them and a gateway that judges, on a site of several groups: see canvass.hpp.
struct GroupsHolding {
  static constexpr std::uint8_t kind = 0xAF;
  std::uint64_t round = 0;  // Random.
  Digest id{};
  std::vector<std::uint16_t> groups;  // That have saved the change, as far as the sender knows.
  MERIDIAN_FIELDS(round, id, groups)
};

// What a RollCall wants of a store: see floor.hpp.
enum class FloorWish : std::uint8_t { none, take, keep };

// From a node that is to judge a change. Whoever answers has by then told
// of all that it holds, on the same link.
struct RollCall {
  static constexpr std::uint8_t kind = 0x1E;
  Duration asked_at{};  // The sender's steady time.
  FloorWish floor = FloorWish::none;
  std::optional<Digest> intent;  // For a store that gives it the lease to note: see intents.hpp.
  MERIDIAN_FIELDS(asked_at, floor, intent)
};

struct RollAnswer {
  static constexpr std::uint8_t kind = 0x1F;
  Duration asked_at{};   // As in the call.
  Duration floor_for{};  // For how long this store gives the lease to no other node.
  std::vector<Digest> intents;
  bool are_saved = false;  // Those intents.
  MERIDIAN_FIELDS(asked_at, floor_for, intents, are_saved)
};

// From an operator or administrator.
struct DiskProbe {
  static constexpr std::uint8_t kind = 0x18;
  MERIDIAN_FIELDS()
};

struct DiskReport {
  static constexpr std::uint8_t kind = 0x19;
  std::uint64_t free_bytes = 0;
  Duration sync_time{};
  std::string failure;
  MERIDIAN_FIELDS(free_bytes, sync_time, failure)
};

}  // namespace meridian::changes
