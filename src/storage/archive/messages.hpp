#pragma once

// What stores are told and asked, and their answers.

#include "archive/block.hpp"
#include "archive/writer/replicator.hpp"
#include "wire/station_link.hpp"

namespace meridian::archive {

// Writes, from concentrators and estimators.

// Of each station, a store keeps the last few that a concentrator has sent or named: as many as a station can
// itself switch between without sending them again.
constexpr std::size_t configurations_kept = wire::link_configurations_kept;

struct StationConfiguration {
  StationId station = 0;
  ByteView bytes;  // Only its ConfigTag, if it is kept. No configuration is so short.
  MERIDIAN_FIELDS(station, bytes)
};

enum class Content : std::uint8_t {
  frames,          // Frame records, one after another.
  estimate,        // One Item.
  estimate_query,  // One Item without its body: "have you got this?"
  packed_frames,   // Packed, without tags: each frame has the last configuration sent for its station.
  frame_query,     // One FrameQuery.
  gap,             // One Item, as gaps.hpp has it.
  analogs,         // One Item, as analog_blocks.hpp has it.
};

// "Have you got these, from their stations' other path?" The answer has a Holding.
struct FrameQuery {
  struct Entry {
    StationId station = 0;
    std::int16_t offset = 0;  // Of its slot.
    MERIDIAN_FIELDS(station, offset)
  };
  Slot base_slot = 0;
  std::vector<Entry> entries;
  MERIDIAN_FIELDS(base_slot, entries)
};

// Items of one shard, which are answered together.
struct Parcel {
  std::uint64_t id = 0;
  Content content{};
  std::uint32_t shard = 0;
  // Each replaces the last one sent for its station on this link, before the frames are read.
  std::vector<StationConfiguration> configurations;
  ByteView items;
  MERIDIAN_FIELDS(id, content, shard, configurations, items)
};

struct Write {
  static constexpr std::uint8_t kind = 0x40;
  std::vector<Parcel> parcels;
  MERIDIAN_FIELDS(parcels)
};

enum class Answer : std::uint8_t {
  synced,       // All but the refused items are durable here.
  unavailable,  // The disk is full or failing, or this store isn't in that shard: turn to another.
  busy,         // Too much backfill is waiting: ask again shortly.
  wanted,       // To a query: send the estimate.
};

struct Refusal {
  std::uint32_t index = 0;  // In the parcel.
  Outcome outcome{};
  MERIDIAN_FIELDS(index, outcome)
};

struct ParcelAnswer {
  std::uint64_t id = 0;
  Answer answer{};
  std::vector<Refusal> refusals;
  MERIDIAN_FIELDS(id, answer, refusals)
};

struct Written {
  static constexpr std::uint8_t kind = 0x41;
  std::vector<ParcelAnswer> answers;
  MERIDIAN_FIELDS(answers)
};

// Which frames of a packed or queried parcel the store already had. A `synced` answer vouches for them.
struct Holding {
  std::uint64_t id = 0;
  std::vector<std::uint8_t> had;  // 0 or 1 for each frame.
  // To a query: over the frames that it had. Whoever delivered those may have lied, so they count as the
  // asker's own only if its frames give the same digest.
  Digest digest{};
  MERIDIAN_FIELDS(id, had, digest)
};

// A Holding's digest is the SHA-256 of these, end to end. Stores vouch only for prompt copies, and
// those must not pass for one with the only verdict that outranks them.
inline void append_identity(Bytes& out, wire::FrameRecord record) {
  if (record.delay_ms != wire::code_of_early_stamp) record.delay_ms = 0;
  wire::append(out, record);
}

// In place of Written, where there are holdings.
struct WrittenWithHoldings {
  static constexpr std::uint8_t kind = 0x5F;
  Written written;
  std::vector<Holding> holdings;
  MERIDIAN_FIELDS(written, holdings)
};

// Reads, from users, gateways and other stores. Each request gets one reply with the same id: its own
// kind, or Unable.

// First on a user's link, and never answered. A program of an earlier release would misread the archive, so
// without this every request gets Unable. That, and the kind and id of each first request, must not change.
struct ReaderGreeting {
  static constexpr std::uint8_t kind = 0x4C;
  site::Release release = site::Release::current;
  MERIDIAN_FIELDS(release)
};

struct Unable {
  static constexpr std::uint8_t kind = 0x42;
  std::uint64_t id = 0;
  std::string reason;
  MERIDIAN_FIELDS(id, reason)
};

struct ListBlocks {
  static constexpr std::uint8_t kind = 0x43;
  std::uint64_t id = 0;
  SlotRange range;
  bool frames = false;
  bool estimates = false;
  bool sealed_only = false;
  std::vector<StationId> stations;  // Increasing. None means all.
  MERIDIAN_FIELDS(id, range.from, range.until, frames, estimates, sealed_only, stations)

  // A reader that asks for neither frames nor estimates gets the stations' sightings.
  [[nodiscard]] bool is_for_sightings() const { return !frames && !estimates && !sealed_only; }
};

struct BlockInfo {
  Stream stream = 0;
  Fingerprint fingerprint;  // All zero while the block is open: it has items that aren't sealed yet.
  std::uint32_t bytes = 0;  // Encoded; for an open block a guess.
  MERIDIAN_FIELDS(stream, fingerprint, bytes)

  [[nodiscard]] bool open() const { return fingerprint == Fingerprint{}; }
};

struct WindowListing {
  Window window = 0;
  bool damaged = false;           // This store has lost something in it, and not yet got it back.
  std::vector<BlockInfo> blocks;  // By stream.
  MERIDIAN_FIELDS(window, damaged, blocks)
};

struct Listing {
  static constexpr std::uint8_t kind = 0x44;
  std::uint64_t id = 0;
  std::vector<std::uint8_t> caught_up;  // By shard.
  std::vector<WindowListing> windows;   // Increasing.
  Window next = window_end;             // The listing covers the windows before this one.
  bool expired = false;                 // Retention has deleted some of the range.
  MERIDIAN_FIELDS(id, caught_up, windows, next, expired)
};

struct FetchBlocks {
  static constexpr std::uint8_t kind = 0x45;
  std::uint64_t id = 0;
  bool sealed_only = false;
  std::vector<BlockKey> keys;
  MERIDIAN_FIELDS(id, sealed_only, keys)
};

struct EncodedBlock {
  BlockKey key;
  Fingerprint fingerprint;
  Bytes bytes;           // Empty if there is no sound block.
  bool damaged = false;  // The store may once have held more of it than this.
  MERIDIAN_FIELDS(key, fingerprint, bytes, damaged)
};

// The first one or more of the keys: as many as fit in about `fetch_reply_bytes`.
struct Blocks {
  static constexpr std::uint8_t kind = 0x46;
  std::uint64_t id = 0;
  std::vector<EncodedBlock> blocks;
  MERIDIAN_FIELDS(id, blocks)
};

constexpr std::size_t fetch_keys_max = 1024;
constexpr std::size_t fetch_reply_bytes = 1 << 20;

// Between stores: one fingerprint for all that is sealed of each shard in each window.
struct Survey {
  static constexpr std::uint8_t kind = 0x47;
  std::uint64_t id = 0;
  Window from = 0;
  Window until = 0;
  bool seal_first = false;  // So that the answer covers everything acknowledged so far.
  MERIDIAN_FIELDS(id, from, until, seal_first)
};

struct WindowSummary {
  Window window = 0;
  bool damaged = false;
  std::vector<Fingerprint> shards;  // All zero where there is nothing.
  MERIDIAN_FIELDS(window, damaged, shards)
};

struct ShardStanding {
  bool caught_up = false;
  // If its last pass of repair left it nothing to copy: the members that took part, as bits by their
  // place in the shard. Otherwise zero.
  std::uint32_t whole_among = 0;
  MERIDIAN_FIELDS(caught_up, whole_among)
};

struct SurveyReply {
  static constexpr std::uint8_t kind = 0x48;
  std::uint64_t id = 0;
  bool accepting = false;
  std::vector<ShardStanding> shards;
  Duration unsealed_for{};             // All that came earlier than this long ago is sealed.
  std::vector<WindowSummary> windows;  // Increasing.
  Window next = window_end;            // The reply covers the windows before this one.
  MERIDIAN_FIELDS(id, accepting, shards, unsealed_for, windows, next)
};

inline std::uint64_t request_id_of(ByteView message) {
  Reader reader(message);
  reader.raw(1);
  return reader.read<std::uint64_t>();
}

}  // namespace meridian::archive
