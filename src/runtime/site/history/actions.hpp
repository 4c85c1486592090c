#pragma once

// What a change can do. These are stored for ever: a kind's number and fields never change.

#include <variant>

#include "base/codec.hpp"
#include "site/site.hpp"

namespace meridian::site {

// By bus numbers, which outlast a model. The circuit may be empty if a single branch joins the two.
struct BranchName {
  std::int32_t bus = 0;
  std::int32_t to_bus = 0;
  std::string circuit;
  MERIDIAN_FIELDS(bus, to_bus, circuit)
};

// A switch or tap stays as it was set, through later models too, until it is set to nothing: that gives the
// say back to the model.
struct SetSwitch {
  static constexpr std::uint8_t kind = 1;
  Slot from_slot = 0;
  BranchName branch;
  std::optional<bool> closed;
  MERIDIAN_FIELDS(from_slot, branch, closed)
};

struct SetTap {
  static constexpr std::uint8_t kind = 2;
  Slot from_slot = 0;
  BranchName branch;
  std::optional<double> tap;  // On the model's from side.
  std::optional<double> shift_rad;
  MERIDIAN_FIELDS(from_slot, branch, tap, shift_rad)
};

// Hands a model to every node, without using it.
struct StageModel {
  static constexpr std::uint8_t kind = 3;
  std::string name;
  Digest hash{};
  ByteView packed;  // From pack_model.
  MERIDIAN_FIELDS(name, hash, packed)
};

struct ActivateModel {
  static constexpr std::uint8_t kind = 4;
  Slot from_slot = 0;
  Digest hash{};  // Of a staged model, or of the site's first.
  MERIDIAN_FIELDS(from_slot, hash)
};

// Adds a node, or moves the one with this id, name and role to another machine.
struct PutNode {
  static constexpr std::uint8_t kind = 5;
  NodeSpec node;
  MERIDIAN_FIELDS(node.id, node.name, node.role, node.machine, node.zone, node.host, node.link_port,
                  node.http_port, node.c37118_port)
};

struct RemoveNode {
  static constexpr std::uint8_t kind = 6;
  std::string name;
  MERIDIAN_FIELDS(name)
};

// At most one of the stores may be new to the shard, which costs it no more than losing a machine.
struct SetShard {
  static constexpr std::uint8_t kind = 7;
  std::uint32_t shard = 0;
  std::vector<NodeId> stores;
  MERIDIAN_FIELDS(shard, stores)
};

struct SetDraining {
  static constexpr std::uint8_t kind = 8;
  std::string concentrator;
  bool draining = true;
  MERIDIAN_FIELDS(concentrator, draining)
};

struct SetBanned {
  static constexpr std::uint8_t kind = 9;
  std::string concentrator;
  bool banned = true;
  MERIDIAN_FIELDS(concentrator, banned)
};

struct AddStationKey {
  static constexpr std::uint8_t kind = 10;
  StationKey key;
  MERIDIAN_FIELDS(key.station, key.key_id, key.public_key, key.from_slot)
};

// It can only shorten a key's life.
struct EndStationKey {
  static constexpr std::uint8_t kind = 11;
  StationId station = 0;
  std::uint16_t key_id = 0;
  Slot until_slot = 0;
  MERIDIAN_FIELDS(station, key_id, until_slot)
};

// Puts a new certificate on record, so that it can later be revoked by name.
struct NoteCertificate {
  static constexpr std::uint8_t kind = 12;
  Identity holder;
  Instant expires;
  MERIDIAN_FIELDS(holder.role, holder.name, holder.serial, expires)
};

struct RevokeCertificate {
  static constexpr std::uint8_t kind = 13;
  Identity holder;
  MERIDIAN_FIELDS(holder.role, holder.name, holder.serial)
};

// A token stands in for a viewer's or operator's certificate at a gateway's HTTP port. To grant the same one
// again renews it.
struct GrantToken {
  static constexpr std::uint8_t kind = 14;
  std::string name;
  Role role{};
  Digest digest{};  // SHA-256 of the token's text.
  MERIDIAN_FIELDS(name, role, digest)
};

struct RevokeToken {
  static constexpr std::uint8_t kind = 15;
  std::string name;
  MERIDIAN_FIELDS(name)
};

struct AcknowledgeIncident {
  static constexpr std::uint8_t kind = 16;
  std::string incident;
  MERIDIAN_FIELDS(incident)
};

struct SetHold {
  static constexpr std::uint8_t kind = 17;
  Hold hold;
  MERIDIAN_FIELDS(hold.name, hold.from_slot, hold.until_slot)
};

// Every span of that name, even one that its author didn't know of. ReleaseSpan has taken its place.
struct ReleaseHold {
  static constexpr std::uint8_t kind = 18;
  std::string name;
  MERIDIAN_FIELDS(name)
};

// Only a record: the request itself goes to the node.
struct NoteRestart {
  static constexpr std::uint8_t kind = 19;
  std::string node;
  MERIDIAN_FIELDS(node)
};

// Only a record: the secret itself travels in bundles.
struct NoteMacSecret {
  static constexpr std::uint8_t kind = 20;
  std::uint8_t generation = 0;
  MERIDIAN_FIELDS(generation)
};

// Only a record, like the last. Certificates noted after a new authority are that one's.
struct NoteAuthority {
  static constexpr std::uint8_t kind = 21;
  bool is_new = true;  // Otherwise all but the newest are retired.
  MERIDIAN_FIELDS(is_new)
};

// With the PutNode that adds an estimator, and after it: the new cell that it is of.
struct JoinCell {
  static constexpr std::uint8_t kind = 22;
  NodeId estimator = 0;
  CellId cell = 0;
  MERIDIAN_FIELDS(estimator, cell)
};

// Raises Site::release to that of `version`, which every node must run.
struct FinishUpgrade {
  static constexpr std::uint8_t kind = 23;
  std::string version;
  MERIDIAN_FIELDS(version)
};

// The kinds from here on came with release 0.4. Subscribers and tools of earlier releases read a site's
// changes too, and can fetch none once one has a kind that they don't know. So these are stored inside the
// acknowledgement of an incident that can't exist, and must fit in 124 bytes.
constexpr std::uint8_t first_wrapped_kind = 24;

// Undoes the activation or the edit of the model that a change made. Only commands read it: the
// ActivateModel steps beside it tell the nodes what follows.
struct EndModelChange {
  static constexpr std::uint8_t kind = 24;
  Digest change{};
  Slot from_slot = 0;
  MERIDIAN_FIELDS(change, from_slot)
};

// Voids every certificate and token of a holder, but for those whose change knew of this removal.
struct RemoveHolder {
  static constexpr std::uint8_t kind = 25;
  std::string holder;  // As holder_name gives it.
  MERIDIAN_FIELDS(holder)
};

// Beside a new certificate or token: how many RemoveHolder of that name its author knew of.
struct NoteRemovals {
  static constexpr std::uint8_t kind = 26;
  std::string holder;
  std::uint32_t count = 0;
  MERIDIAN_FIELDS(holder, count)
};

struct ReleaseSpan {
  static constexpr std::uint8_t kind = 27;
  std::string name;
  Digest change{};  // That set the hold.
  MERIDIAN_FIELDS(name, change)
};

// See retention.hpp.
struct SetRetention {
  static constexpr std::uint8_t kind = 28;
  Duration retention{};  // 0: nothing is ever deleted.
  Duration in_file{};    // The `retention_s` of meridian.toml that it overrules.
  MERIDIAN_FIELDS(retention, in_file)
};

struct SetKindRetention {
  static constexpr std::uint8_t kind = 50;
  bool is_of_summaries = false;       // Or else of estimates.
  std::optional<Duration> retention;  // 0: for ever. Nothing: as long as frames.
  MERIDIAN_FIELDS(is_of_summaries, retention)
};

// A site with no groups gets them in one change: a FoundGroup for each, and then KeepByGroup. One that
// names the last group again adds to it, as a wrapped action is small.
struct FoundGroup {
  static constexpr std::uint8_t kind = 40;
  GroupId id = 0;
  Group group;
  MERIDIAN_FIELDS(id, group.cells, group.shards)
};

struct KeepByGroup {
  static constexpr std::uint8_t kind = 41;
  Slot from_slot = 0;  // The first of one of the archive's windows.
  MERIDIAN_FIELDS(from_slot)
};

// Ends the links between groups, for good.
struct PartGroups {
  static constexpr std::uint8_t kind = 42;
  MERIDIAN_FIELDS()
};

// With the PutNode that adds a gateway, and after it.
struct JoinGroup {
  static constexpr std::uint8_t kind = 43;
  NodeId gateway = 0;
  GroupId group = 0;
  MERIDIAN_FIELDS(gateway, group)
};

// See orders.hpp. Programs of earlier releases pass over them, and so have the models that estimates name.
struct OrderSwitch : SetSwitch {
  static constexpr std::uint8_t kind = 60;
};

struct OrderTap : SetTap {
  static constexpr std::uint8_t kind = 61;
};

// For one of the equipment's switches. It holds in every model that has the mRID.
struct OrderDevice {
  static constexpr std::uint8_t kind = 62;
  static constexpr std::size_t text_bytes_max = 104;
  Slot from_slot = 0;
  std::string id;
  std::string name;  // Only for the audit record.
  std::optional<bool> closed;
  MERIDIAN_FIELDS(from_slot, id, name, closed)
};

// Beside the grant of a viewer's token: it may also report switches, as SCADA does.
struct AllowReports {
  static constexpr std::uint8_t kind = 63;
  Digest token{};
  MERIDIAN_FIELDS(token)
};

// The first change of a restored site: see epoch.hpp. Only a restore makes one.
struct BeginEpoch {
  static constexpr std::uint8_t kind = 80;
  Instant backed_up;
  MERIDIAN_FIELDS(backed_up)
};

// Beside it, as many of these two as it takes to list all that the backup had.
struct KeepChanges {
  static constexpr std::uint8_t kind = 81;
  static constexpr std::size_t prints_max = 14;
  std::vector<std::uint64_t> prints;
  MERIDIAN_FIELDS(prints)
};

struct KeepCertificates : KeepChanges {
  static constexpr std::uint8_t kind = 82;
};

// Beside BeginEpoch too, at least once: the users' certificates, which count only after a Readmit. So do
// tokens, and the frames of stations and concentrators.
struct SuspendCertificates : KeepChanges {
  static constexpr std::uint8_t kind = 83;
};

struct Readmit {
  static constexpr std::uint8_t kind = 84;
  MERIDIAN_FIELDS()
};

// It is stored as a run of actions, each with one part of the table, which a Change joins again.
struct LongAction {
  static constexpr std::size_t part_bytes = 119, bytes_max = 900 << 10;
  std::string table;
  MERIDIAN_FIELDS(table)
};

// alarms.csv, in place of the table before.
struct SetLimits : LongAction {
  static constexpr std::uint8_t kind = 70;
};

// Its table is an encoded SignalEdit: see signals.hpp.
struct EditSignals : LongAction {
  static constexpr std::uint8_t kind = 71;
};

using Action =
    std::variant<SetSwitch, SetTap, StageModel, ActivateModel, PutNode, RemoveNode, SetShard, SetDraining,
                 SetBanned, AddStationKey, EndStationKey, NoteCertificate, RevokeCertificate, GrantToken,
                 RevokeToken, AcknowledgeIncident, SetHold, ReleaseHold, NoteRestart, NoteMacSecret,
                 NoteAuthority, JoinCell, FinishUpgrade, EndModelChange, RemoveHolder, NoteRemovals,
                 ReleaseSpan, SetRetention, SetKindRetention, FoundGroup, KeepByGroup, PartGroups, JoinGroup,
                 OrderSwitch, OrderTap, OrderDevice, AllowReports, BeginEpoch, KeepChanges, KeepCertificates,
                 SuspendCertificates, Readmit, SetLimits, EditSignals>;

// The name of a holder's file, as Site::credential_of takes it.
inline std::string holder_name(const Identity& identity) {
  return identity.role == Role::station ? "station-" + identity.name : identity.name;
}

Bytes encode_action(const Action& action);
Action decode_action(ByteView bytes, Role signer);  // Throws Malformed.

// Operator or administrator.
Role role_needed(const Action& action);

// Nodes of an earlier one would take the action, and ignore it.
Release release_needed(const Action& action);

// Nothing unless the action changes the model, or is an order.
std::optional<Slot> effective_slot(const Action& action);

// For the audit record: "open 7-9 circuit 1 from 2027-01-05T12:00:00.000000Z". Empty for a mere list.
std::string describe(const Action& action, SlotRate rate);

// The first twelve digits, as users see a model's hash or a change's id.
inline std::string abbreviate(const Digest& digest) { return to_hex(digest).substr(0, 12); }

}  // namespace meridian::site
